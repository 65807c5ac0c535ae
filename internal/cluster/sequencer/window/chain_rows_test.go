package window

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// generateMember returns an append or a tombstone, with a guard and one for tombstones per item. The counts are often exact, or off by one.
func (g workload) generateMember(m *model) protocol.CommitRequest {
	tags, eventType := g.generateNames(hasher.HashTag, g.tagCount, 1+g.IntN(3)), hasher.HashType("Sold")
	request := protocol.CommitRequest{
		Writer: protocol.Writer{Chain: 1}, Partitions: []protocol.PartitionID{0}, Key: g.generateNames(hasher.HashKey, 100_000, 1)[0], KeyChecked: g.generatePosition(m),
		Events: []protocol.EventSummary{{Type: eventType, Tags: tags[:len(tags)-g.IntN(2)], Quantity: g.Int64N(7) - 3}},
	}
	request.Key.Low = g.Uint64() & g.lowMask
	for range g.IntN(3) {
		start := g.IntN(len(tags))
		guard := protocol.Guard{Item: protocol.Item{Types: []protocol.Fingerprint{eventType}, Tags: tags[start:min(start+1+g.IntN(2), len(tags))]}, Checked: g.generatePosition(m)}
		if m.start <= guard.Checked && guard.Checked <= m.getHead() {
			guard.Checked = m.getHead() - (m.getHead()-guard.Checked)>>g.IntN(6)
			total, _, _ := m.evaluateGuard(guard)
			guard.MaxCount = []uint64{total.Count, total.Count, total.Count, total.Count + 1, max(total.Count, 1) - 1, 5}[g.IntN(6)]
		}
		request.Guards = append(request.Guards, guard, protocol.Guard{
			Item: protocol.Item{Types: []protocol.Fingerprint{eventType.DeriveErasureType()}, Tags: []protocol.Fingerprint{tags[start].DeriveErasureTag()}}, Checked: guard.Checked,
		})
	}
	if g.IntN(20*g.typeChangePeriod) == 0 {
		request.Events[0] = protocol.EventSummary{Type: eventType.DeriveErasureType(), Tags: []protocol.Fingerprint{tags[0].DeriveErasureTag()}}
	}
	return request
}

func TestChainRowsAgreeWithModel(t *testing.T) {
	var committedCount, longCount, uncertainCount int
	rapid.Check(t, func(t *rapid.T) {
		w, _, expected, generator := drawWindow(t)
		var reader protocol.RequestReader
		for range rapid.SampledFrom([]int{30, 1500}).Draw(t, "requestCount") {
			// The first request is the context of the second, and the others make the list long enough for a chain row.
			request := generator.generateMember(expected)
			reader.Reset(protocol.EncodeRequests(slices.Repeat([]protocol.CommitRequest{request}, 12)...))
			reader.ReadRequest()
			rows := reader.ReadChainRows(func(rows *protocol.ChainRows, row *protocol.ChainRow, key protocol.Fingerprint) {
				w.PrefetchChainRow(rows, row, key, rows.GetEventTags(row))
			})
			w.PrefetchChainGuards(0, rows, rows.Rows)
			w.PrefetchQueue.Flush()
			verdict := expected.decideRequest(&request, true)
			if rows.GetShape(&rows.Rows[0]).IsAppend && generator.IntN(10) > 0 && w.CheckChainRow(rows, 0) {
				w.CommitChainRow(rows, 0)
				require.Equal(t, verdict, protocol.Verdict{Position: w.Head()})
				if committedCount++; len(request.Guards) > 0 && request.Guards[0].MaxCount > 2*maxWalkedCount {
					longCount++
				}
			} else {
				require.Equal(t, verdict, w.Decide(reader.ExpandChainRow(0), true))
				uncertainCount++
			}
			expected.start, expected.events = w.Start(), expected.events[w.Start()-expected.start:]
		}
	})
	require.Greater(t, min(committedCount, longCount, uncertainCount), 100, "rows must commit, also with long histories, and be left to Check")
}
