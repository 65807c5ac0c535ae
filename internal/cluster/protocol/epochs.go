package protocol

import "slices"

// Epoch orders the processes that have joined Raft as Node. A later one has a higher Number.
type Epoch struct {
	Node   NodeID
	Number uint64
	// Nonce identifies the process that has claimed Number.
	Nonce uint64
}

// Epochs has the highest known epoch of each member. Messages share it, so it is never changed in place.
type Epochs []Epoch

// FindEpoch returns the epoch of node, or the zero value.
func (e Epochs) FindEpoch(node NodeID) Epoch {
	if index := slices.IndexFunc(e, func(epoch Epoch) bool { return epoch.Node == node }); index >= 0 {
		return e[index]
	}
	return Epoch{}
}

// Code implements Codable.
func (e *Epochs) Code(c *Codec) {
	CodeSlice(c, e, func(epoch *Epoch, c *Codec) {
		epoch.Node.Code(c)
		c.Uvarint(&epoch.Number)
		c.Fixed64(&epoch.Nonce)
	})
}
