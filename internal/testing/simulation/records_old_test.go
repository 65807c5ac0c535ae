//go:build !columnar

package simulation

import (
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

var (
	isPrepare  = hasType[*protocol.PrepareBatch]
	isTransfer = hasType[*protocol.TransferReply]
	hasLookups = hasType[*protocol.LookupBatch]
)

func hasRecords(message protocol.Message) bool {
	return len(message.(*protocol.PrepareBatch).Records) > 0
}

func (s scenario) holdsEvents(n *node, committed *attempt) bool {
	return s.holdsRecord(n, committed.record.GetWhole())
}

// countStoredBytes sums the committed records and key entries that a partition of n stores.
func (s scenario) countStoredBytes(n *node) (byteCount int) {
	hosted := s.listHosted(n)
	for _, commit := range s.observer.listCommits() {
		lengths := map[protocol.RecordKind]int{}
		for _, id := range commit.partitions {
			if record := commit.getRecord(id); slices.Contains(hosted, id) {
				lengths[record.GetKind()] = len(record)
			}
		}
		for _, length := range lengths {
			byteCount += length
		}
	}
	return byteCount
}

// countTransferredBytes sums the records that peers send to n from now on.
func (s scenario) countTransferredBytes(n *node) *int {
	byteCount := 0
	interceptMessages(s, func(to protocol.NodeID, reply *protocol.TransferReply) bool {
		for index := 0; index < len(reply.Records) && to == n.info.ID; index++ {
			byteCount += len(reply.Records[index].Record)
		}
		return false
	})
	return &byteCount
}
