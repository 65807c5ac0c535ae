package dcb

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newRequestAtLimits() *AppendRequest {
	name := strings.Repeat("n", MaxNameBytes)
	request := &AppendRequest{
		Events: slices.Repeat([]Event{{Type: name}}, MaxAppendEvents),
		Condition: &AppendCondition{
			FailIfEventsMatch: Query{Items: slices.Repeat([]QueryItem{{Tags: []string{name}}}, MaxQueryItems)},
			Chain:             &ChainLink{ID: 1, Index: MaxChainDistance, DependsOn: []uint64{1}},
		},
		Limits:         []Limit{{Item: QueryItem{Types: []string{name}}, MaxQuantity: new(int64(0))}},
		IdempotencyKey: name,
	}
	request.Events[0].Tags = slices.Repeat([]string{name}, MaxEventTags)
	request.Events[0].Data = make([]byte, MaxEventDataBytes)
	return request
}

func TestValidRequestIsAcceptedWithoutAllocation(t *testing.T) {
	request := newRequestAtLimits()
	require.NoError(t, request.Validate())
	require.Zero(t, testing.AllocsPerRun(5, func() { _ = request.Validate() }))
}

func TestInvalidRequestNamesTheField(t *testing.T) {
	mutations := map[string]func(*AppendRequest){
		"events has 4097 entries": func(r *AppendRequest) { r.Events = append(r.Events, r.Events[1]) },
		"bytes; the maximum is 9437184": func(r *AppendRequest) {
			r.Events = slices.Repeat([]Event{{Type: "T", Tags: r.Events[0].Tags}}, 600)
		},
		"events[0].metadata has 257 entries": func(r *AppendRequest) {
			r.Events[0].Metadata = map[string]string{}
			for index := range MaxMetadataEntries + 1 {
				r.Events[0].Metadata[strconv.Itoa(index)] = ""
			}
		},
		"failIfEventsMatch.items has 1025 entries": func(r *AppendRequest) {
			r.Condition.FailIfEventsMatch.Items = make([]QueryItem, MaxQueryItems+1)
		},
		"failIfEventsMatch.items has 1060800 bytes; the maximum is 1048576": func(r *AppendRequest) {
			r.Condition.FailIfEventsMatch.Items = slices.Repeat([]QueryItem{{Tags: r.Events[0].Tags}}, 65)
		},
		"limits has 1025 entries": func(r *AppendRequest) { r.Limits = slices.Repeat(r.Limits, MaxQueryItems+1) },
		"events[*].data has 8388609 bytes; the maximum is 8388608": func(r *AppendRequest) {
			r.Events = append(slices.Repeat(r.Events[:1], 8), Event{Type: "T", Data: []byte{0}})
		},
		`events[1].type is ""`:              func(r *AppendRequest) { r.Events[1].Type = "" },
		"events[0].tags has 65 entries":     func(r *AppendRequest) { r.Events[0].Tags = append(r.Events[0].Tags, "a") },
		`events[0].tags[2] ("\xff") is not`: func(r *AppendRequest) { r.Events[0].Tags[2] = "\xff" },
		"events[0].data has 1048577 bytes":  func(r *AppendRequest) { r.Events[0].Data = append(r.Events[0].Data, 0) },
		"events[0].metadata has 65537 bytes": func(r *AppendRequest) {
			r.Events[0].Metadata = map[string]string{"k": strings.Repeat("v", MaxMetadataBytes)}
		},
		`idempotencyKey ("nnn`:                   func(r *AppendRequest) { r.IdempotencyKey += "n" },
		"failIfEventsMatch.items[3] has neither": func(r *AppendRequest) { r.Condition.FailIfEventsMatch.Items[3].Tags = nil },
		"condition.itemAfter has 1 entries":      func(r *AppendRequest) { r.Condition.ItemAfter = []uint64{1} },
		"condition.chain.seenCounts has 1":       func(r *AppendRequest) { r.Condition.Chain.SeenCounts = []uint64{1} },
		"condition.chain.dependsOn[0] is 1":      func(r *AppendRequest) { r.Condition.Chain.Index++ },
		"condition.chain has id 0":               func(r *AppendRequest) { r.Condition.Chain.ID = 0 },
		"limits[0].minQuantity is 1":             func(r *AppendRequest) { r.Limits[0].MinQuantity = new(int64(1)) },
		"limits[0].item.types has 257 entries":   func(r *AppendRequest) { r.Limits[0].Item.Types = make([]string, MaxItemTypes+1) },
	}
	for expected, mutate := range mutations {
		request := newRequestAtLimits()
		mutate(request)
		err := request.Validate()
		assert.Equal(t, CodeInvalidArgument, GetCode(err))
		assert.ErrorContains(t, err, expected)
	}
}

func TestInvalidLockCallsNameTheField(t *testing.T) {
	show := LockName{Tag: "show"}
	for expected, call := range map[string]interface{ Validate() error }{
		"chainId is 0":        &LockRequest{Name: show},
		"exactly one of them": &LockRequest{ChainID: 1, Name: LockName{Tag: "show", Type: "Sold"}},
		"valid only with tag": &LockRequest{ChainID: 1, Name: LockName{Type: "Sold"}, Types: []string{"Sold"}},
		"types[0] is":         &LockRequest{ChainID: 1, Name: show, Types: []string{""}},
		"note has":            &LockRelease{ChainID: 1, Name: show, Note: make([]byte, MaxLockNoteBytes+1)},
	} {
		require.ErrorContains(t, call.Validate(), expected)
	}
}

func TestNameWithAnInvalidByteAtAnyOffsetIsRefused(t *testing.T) {
	for length := 1; length <= 33; length++ {
		for offset := range length {
			name := []byte(strings.Repeat("a", length))
			name[offset] = 0x80
			require.ErrorContains(t, (&KeyRequest{IdempotencyKey: string(name)}).Validate(), "is not valid UTF-8")
		}
	}
}
