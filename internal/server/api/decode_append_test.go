package api

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func encodeChainedAppend(t testing.TB) []byte {
	types, tags := []string{"Sold", "Refunded"}, []string{"show:1", "customer:2"}
	encoded, err := (&tagstorev1.PipelineCall{Id: 300, Append: tagstorev1.FromAppendRequest(&dcb.AppendRequest{
		Events: []dcb.Event{{Type: "Sold", Tags: tags, Data: []byte("data"), Quantity: new(int64(-2))}, {Type: "Paid", Tags: tags, Metadata: map[string]string{"a": "1", "b": ""}}},
		Condition: &dcb.AppendCondition{
			FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{{Types: types, Tags: tags[:1]}, {Types: types, Tags: tags}, {}}},
			ClusterID:         "current", After: 7, ItemAfter: []uint64{1000, 0, 9},
			Chain: &dcb.ChainLink{ID: 5, Index: 6, DependsOn: []uint64{4, 5}, SeenCounts: []uint64{3, 0, 1}},
		},
		Limits: []dcb.Limit{
			{Item: dcb.QueryItem{Tags: tags[:1]}, MinQuantity: new(int64(-1)), MaxQuantity: new(int64(9))},
			{Item: dcb.QueryItem{Types: types[:1]}, After: 3, ClusterID: "earlier", MaxCount: new(uint64(0)), MinCount: new(uint64(2))},
		},
		IdempotencyKey: "key", ReturnMissedEvents: true, CallID: 8, CallScope: 1 << 40, IsProvisional: true,
	})}).MarshalVT()
	require.NoError(t, err)
	return encoded
}

// compareDecoders reports whether decodeSmallAppend accepts encoded.
func compareDecoders(t *testing.T, encoded []byte) bool {
	input := bytes.Clone(encoded)
	var decoded pipelineCall
	actual := decodeSmallAppend(input, &decoded)
	if actual == nil {
		return false
	}
	clear(input)
	var call tagstorev1.PipelineCall
	require.NoError(t, call.UnmarshalVT(encoded))
	expected, err := call.Append.ToDCB()
	require.NoError(t, err)
	require.True(t, call.Id == decoded.result.Id && call.DeadlineMs == decoded.deadlineMilliseconds && call.Read == nil && call.Count == nil)
	require.Equal(t, expected, actual)
	return true
}

func TestSmallAppendDecoderMatchesGeneratedDecoder(t *testing.T) {
	encoded := encodeChainedAppend(t)
	require.True(t, compareDecoders(t, encoded))
	require.True(t, compareDecoders(t, appendVarintField(bytes.Clone(encoded), 8, 2)), "the reserved field of released clients")
	for offset := range encoded {
		compareDecoders(t, encoded[:offset])
		mutated := bytes.Clone(encoded)
		for range 255 {
			mutated[offset]++
			compareDecoders(t, mutated)
		}
	}
}

func FuzzSmallAppendDecoder(f *testing.F) {
	f.Add(encodeChainedAppend(f))
	f.Fuzz(func(t *testing.T, encoded []byte) { compareDecoders(t, encoded) })
}

func TestSmallCheckDecoderMatchesGeneratedDecoder(t *testing.T) {
	var appended tagstorev1.PipelineCall
	require.NoError(t, appended.UnmarshalVT(encodeChainedAppend(t)))
	encoded, err := (&tagstorev1.CheckRequest{Condition: appended.Append.Condition, Limits: appended.Append.Limits, IdempotencyKey: "key", CallId: 8, CallScope: 9}).MarshalVT()
	require.NoError(t, err)
	// The memory is reused, so nothing of one call may remain for the next.
	var memory smallAppend
	var actual dcb.CheckRequest
	require.True(t, memory.decodeCheck(encoded, &actual))
	for offset := range encoded {
		mutated := bytes.Clone(encoded)
		for range 256 {
			if mutated[offset]++; memory.decodeCheck(mutated, &actual) {
				var message tagstorev1.CheckRequest
				require.NoError(t, message.UnmarshalVT(mutated))
				expected, err := message.ToDCB()
				require.NoError(t, err)
				require.Equal(t, expected, &actual)
			}
		}
	}
}

// BenchmarkAdmitBatchedCall times the decoding and the validation of a purchase.
func BenchmarkAdmitBatchedCall(b *testing.B) {
	types, show, customer := []string{"TicketsPurchased"}, "show:12wy7z-123456", "customer:12wy7z-12345678"
	encoded, err := (&tagstorev1.PipelineCall{Id: 1 << 20, Append: tagstorev1.FromAppendRequest(&dcb.AppendRequest{
		IdempotencyKey: "12wy7z000000123456", FenceToken: dcb.FenceToken{Position: 1 << 20, LogIndex: 1 << 15}, CallID: 1 << 20, CallScope: 1 << 30,
		Events: []dcb.Event{{Type: types[0], Tags: []string{show, customer}, Data: make([]byte, 200), Quantity: new(int64(2))}},
		Limits: []dcb.Limit{
			{Item: dcb.QueryItem{Types: types, Tags: []string{show}}, MaxQuantity: new(int64(1 << 30))},
			{Item: dcb.QueryItem{Types: types, Tags: []string{customer, show}}, MaxQuantity: new(int64(6))},
		},
	})}).MarshalVT()
	require.NoError(b, err)
	server := New(Config{Lanes: make([]backend.Backend, 1), GetClusterID: func() string { return "cluster" }})
	filter := Filter{Types: []string{"ShowCreated", "TicketsPurchased", "TicketsRefunded"}, TagPrefixes: []string{"customer:", "show:"}}
	for name, scope := range map[string]*Scope{"unscoped": nil, "scoped": {Read: filter, Append: filter}, "namespace": {Read: filter, Append: filter, Namespace: "sales"}} {
		b.Run(name, func(b *testing.B) {
			p := &pipeline{server: server, caller: &Token{Rights: RightRead | RightAppend, Scope: scope}, namedClusterID: "cluster"}
			for b.Loop() {
				if _, _, isAdmitted := p.admitBatchedCall(encoded); !isAdmitted {
					b.Fatal("the call is not admitted")
				}
			}
		})
	}
}
