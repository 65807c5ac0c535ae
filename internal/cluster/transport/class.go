package transport

import "github.com/wildgate/tagstore/internal/cluster/protocol"

// trafficClass selects one of the connections to a peer, so that small urgent
// messages never queue behind large ones.
type trafficClass uint8

const (
	// classControl carries Raft, heartbeats, commits and every small message.
	classControl trafficClass = iota
	// classPayload carries large prepares and read results.
	classPayload
	// classBulk carries replica copies and sequencer snapshots.
	classBulk
	// classSeed carries discovery requests to a configured seed. No other class reaches a node under an alias.
	classSeed
)

// payloadThresholdBytes is the size from which a message is worth a frame
// of its own. Smaller ones share the control connection's frames.
const payloadThresholdBytes = 256 << 10

// classifyMessage runs on the sending machine's goroutine, so it estimates
// size from slice lengths and does not encode.
func classifyMessage(message protocol.Message) (class trafficClass, size int) {
	size = protocol.EstimateBytes(message)
	switch message.(type) {
	case *protocol.SpanReply, *protocol.SnapshotChunk:
		return classBulk, size
	case *protocol.EpochRequest, *protocol.EventReply:
		// A long read has many replies in transit, however small each is.
		if reply, isReply := message.(*protocol.EventReply); size >= payloadThresholdBytes || isReply && reply.IsLongRead {
			return classPayload, size
		}
	}
	return classControl, size
}
