package protocol

// PeerProcesses is what a node knows about the order of the processes that have run as Node.
type PeerProcesses struct {
	Node NodeID
	// LatestNonce identifies the latest one, and LatestRank orders it by its start.
	LatestNonce, LatestRank uint64
	// SupersededNonces identify earlier ones, which are refused.
	SupersededNonces []uint64
}

// PeerProcessList has at most one element per node.
type PeerProcessList []PeerProcesses

// Code implements Codable.
func (l *PeerProcessList) Code(c *Codec) {
	CodeSlice(c, l, func(peer *PeerProcesses, c *Codec) {
		peer.Node.Code(c)
		c.Fixed64(&peer.LatestNonce)
		c.Uvarint(&peer.LatestRank)
		CodeSlice(c, &peer.SupersededNonces, func(nonce *uint64, c *Codec) { c.Fixed64(nonce) })
	})
}
