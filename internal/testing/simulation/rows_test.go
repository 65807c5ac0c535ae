package simulation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/testing/history"
)

var (
	isPrepare  = hasType[*protocol.EpochRequest]
	isTransfer = hasType[*protocol.SpanReply]
)

func hasLookups(message protocol.Message) bool {
	request, isEpoch := message.(*protocol.EpochRequest)
	return isEpoch && len(request.Keys)+len(request.Totals) > 0 || hasType[*protocol.EventRequest](message)
}

func hasRecords(message protocol.Message) bool {
	return len(message.(*protocol.EpochRequest).Block) > 0
}

func (s scenario) holdsEvents(n *node, committed *attempt) bool {
	return s.holdsDurably(n, committed, committed.eventRow.home)
}

// countRowBytes measures the content of row, which is independent of its block.
func countRowBytes(row *storedRow) int {
	byteCount := len(row.header) + format.FingerprintBytes
	for _, payload := range row.payloads {
		byteCount += len(payload)
	}
	return byteCount
}

// countStoredBytes sums the committed rows that a partition of n stores.
func (s scenario) countStoredBytes(n *node) (byteCount int) {
	hosted := s.listHosted(n)
	for _, commit := range s.observer.listCommits() {
		if slices.Contains(hosted, commit.eventRow.home) {
			byteCount += countRowBytes(commit.eventRow)
		} else if slices.ContainsFunc(hosted, commit.eventPartitions.Contains) {
			byteCount += countRowBytes(commit.eventRow) - len(commit.eventRow.header)
		} else if slices.Contains(hosted, commit.keyPartition) {
			byteCount += format.FingerprintBytes
		}
	}
	return byteCount
}

// countTransferredBytes sums the rows that peers send to n from now on.
func (s scenario) countTransferredBytes(n *node) *int {
	byteCount := 0
	interceptMessages(s, func(to protocol.NodeID, reply *protocol.SpanReply) bool {
		for index := 0; index < len(reply.Blocks) && to == n.info.ID; index++ {
			s.NoError(visitRows(s.observer.latestMap.Hasher, reply.Blocks[index], func(_ protocol.AttemptID, row *storedRow) { byteCount += countRowBytes(row) }))
		}
		return false
	})
	return &byteCount
}

func TestErasedRowCountsOnlyForAPersonWithTombstones(t *testing.T) {
	const prefixBytes = 2 // The count, and a length below 128.
	const tagPartition, home = 1, 2
	payload := protocol.AppendEvents(nil, []dcb.Event{{Type: history.ErasableType, Tags: []string{"account:1"}, Data: []byte("secret")}})[prefixBytes:]
	row := &storedRow{home: home, payloads: [][]byte{payload, payload}}
	committed := &attempt{attemptContent: attemptContent{keyRow: row, eventRow: row}}
	committed.eventPartitions.Add(tagPartition)
	owner, c := new(person), new(cluster)
	c.clients.persons = map[string]*person{"account:1": owner}
	require.True(t, c.isStoredBy(committed, row, tagPartition))
	require.False(t, c.isStoredBy(committed, row.eraseEvents(), tagPartition))
	owner.hasTombstones = true
	require.True(t, c.isStoredBy(committed, row.eraseEvents(), tagPartition))
}
