package transport

import (
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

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

const (
	// payloadThresholdBytes is the size from which a message is worth a frame
	// of its own. Smaller ones share the control connection's frames.
	payloadThresholdBytes = 256 << 10
	// messageBytes and elementBytes approximate the memory of a message, and of
	// one request, lookup or result in it, without payloads.
	messageBytes = 512
	elementBytes = 128
)

// classifyMessage runs on the sending machine's goroutine, so it estimates
// size from slice lengths and does not encode.
func classifyMessage(message protocol.Message) (class trafficClass, size int) {
	size = messageBytes + estimateContentBytes(message)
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

func estimateContentBytes(message protocol.Message) int {
	switch message := message.(type) {
	case *protocol.EpochRequest:
		return len(message.Block) + format.FingerprintBytes*(len(message.Keys)+len(message.Totals)+len(message.Names))
	case *protocol.EventReply:
		return sumSizes(message.Chunks, func(chunk *format.Chunk) int { return len(*chunk) })
	case *protocol.SpanReply:
		return sumSizes(message.Blocks, func(block *format.Block) int { return len(*block) })
	case *protocol.FeedFrame:
		return sumSizes(message.Partitions, func(feed *protocol.PartitionFeed) int { return elementBytes + len(feed.Commits.Records) })
	case *protocol.CommitBatch:
		return len(message.Requests.Encoded)
	case *protocol.VerdictBatch:
		return elementBytes * message.Verdicts.Len()
	case *protocol.RelayRequests:
		return sumSizes(message.Messages, estimateRelayedBytes)
	case *protocol.RelayReplies:
		return sumSizes(message.Messages, estimateRelayedBytes)
	case *protocol.RaftMessage:
		return len(message.Payload)
	case *protocol.SnapshotChunk:
		return len(message.Data)
	}
	return 0
}

func estimateRelayedBytes(relayed *protocol.RelayedMessage) int {
	return elementBytes + estimateContentBytes(relayed.Message)
}

func sumSizes[Element any](elements []Element, getSize func(*Element) int) (total int) {
	for index := range elements {
		total += getSize(&elements[index])
	}
	return total
}
