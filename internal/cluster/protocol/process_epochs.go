package protocol

import "slices"

// ProcessEpoch orders the processes that have joined Raft as Node. A later one has a higher Number.
// It is unrelated to a lane's epochs (EpochRequest).
type ProcessEpoch struct {
	Node   NodeID
	Number uint64
	// Nonce identifies the process that has claimed Number.
	Nonce uint64
}

// ProcessEpochs has the highest known epoch of each member. Messages share it, so it is never changed in place.
type ProcessEpochs []ProcessEpoch

// FindEpoch returns the epoch of node, or the zero value.
func (e ProcessEpochs) FindEpoch(node NodeID) ProcessEpoch {
	if index := slices.IndexFunc(e, func(epoch ProcessEpoch) bool { return epoch.Node == node }); index >= 0 {
		return e[index]
	}
	return ProcessEpoch{}
}

// Code implements Codable.
func (e *ProcessEpochs) Code(c *Codec) {
	CodeSlice(c, e, func(epoch *ProcessEpoch, c *Codec) {
		epoch.Node.Code(c)
		c.Uvarint(&epoch.Number)
		c.Fixed64(&epoch.Nonce)
	})
}
