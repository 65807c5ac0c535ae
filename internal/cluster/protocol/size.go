package protocol

import "github.com/wildgate/tagstore/internal/storage/format"

// messageBytes and elementBytes approximate the memory of a message, and of
// one request, lookup or result in it, without payloads.
const (
	messageBytes = 512
	elementBytes = 128
)

// EstimateBytes approximates the memory of message from the lengths of its slices, without encoding it.
func EstimateBytes(message Message) int { return messageBytes + estimateContentBytes(message) }

func estimateContentBytes(message Message) int {
	switch message := message.(type) {
	case *EpochRequest:
		return len(message.Block) + format.FingerprintBytes*(len(message.Keys)+len(message.Totals)+len(message.Names))
	case *EventReply:
		return sumSizes(message.Chunks, func(chunk *format.Chunk) int { return len(*chunk) })
	case *SpanReply:
		return sumSizes(message.Blocks, func(block *format.Block) int { return len(*block) })
	case *FeedFrame:
		return sumSizes(message.Partitions, func(feed *PartitionFeed) int { return elementBytes + len(feed.Commits.Records) })
	case *CommitBatch:
		return len(message.Requests.Encoded)
	case *VerdictBatch:
		return elementBytes * message.Verdicts.Len()
	case *Envelope:
		return sumSizes(message.Parts, func(part *Part) int { return elementBytes + estimateContentBytes(part.Message) })
	case *RaftMessage:
		return len(message.Payload)
	case *SnapshotChunk:
		return len(message.Data)
	}
	return 0
}

func sumSizes[Element any](elements []Element, getSize func(*Element) int) (total int) {
	for index := range elements {
		total += getSize(&elements[index])
	}
	return total
}
