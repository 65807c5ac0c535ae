package gateway

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// BenchmarkChainedAppend measures the gateway's work for one member of a dense
// chain, with 200 bytes of data, two tags and two condition items.
func BenchmarkChainedAppend(b *testing.B) {
	const maxBatchLength = 128
	h := newHarness(b)
	committedCount, calls := 0, make([]backend.AppendCall, maxBatchLength)
	for index := range calls {
		tags, types := []string{"show:abcdefgh-1", "customer:abcdefgh-" + strconv.Itoa(index)}, []string{"TicketsPurchased"}
		calls[index].Request = &dcb.AppendRequest{
			Events:         []dcb.Event{{Type: types[0], Tags: tags, Data: make([]byte, 200)}},
			IdempotencyKey: "abcdefghijklmnopq" + strconv.Itoa(index) + h.generateKey(initialHead),
			Condition: &dcb.AppendCondition{
				FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{{Types: types, Tags: tags[:1]}, {Types: types, Tags: []string{tags[1], tags[0]}}}},
				After:             initialHead, Chain: &dcb.ChainLink{ID: 1},
			},
		}
		calls[index].Done = func(_ dcb.AppendResult, err error) {
			if err == nil {
				committedCount++
			}
		}
	}
	// The head stays constant, so that the conflict window covers every condition and key without a lookup.
	verdicts := slices.Repeat([]protocol.Verdict{{Position: initialHead}}, maxBatchLength)
	b.ReportAllocs()
	b.ResetTimer()
	for sentCount := 0; sentCount < b.N; {
		batch := calls[:min(1+h.env.Random().IntN(maxBatchLength), b.N-sentCount)]
		for _, call := range batch {
			link := call.Request.Condition.Chain
			if sentCount++; sentCount > 1 {
				link.DependsOn = append(link.DependsOn[:0], uint64(sentCount-1))
			}
			link.Index = uint64(sentCount)
		}
		h.backend.SubmitAppends(batch)
		h.gateway.Flush()
		h.acknowledgePrepares("a", "b", "c")
		h.decideBatch(decodedBatch{CommitBatch: h.takeCommitBatches()[0].Message}, verdicts[:len(batch)]...)
	}
	require.Equal(b, b.N, committedCount)
}
