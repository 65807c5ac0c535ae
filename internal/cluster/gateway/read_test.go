package gateway

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

func TestReadDoesNotShareEarlierHeadRequest(t *testing.T) {
	h := newHarness(t)
	first := h.submitRead(dcb.ReadRequest{After: 1001})
	second := h.submitRead(dcb.ReadRequest{After: 1002})
	h.answerHeads(1001)
	require.Equal(t, uint64(1001), first.result.Position)
	require.False(t, second.done)
	h.answerHeads(1002)
	require.Equal(t, uint64(1002), second.result.Position)
}

func TestPositionsBeyondTheHeadAreRefused(t *testing.T) {
	query := dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"x"}}}}
	for _, request := range []dcb.ReadRequest{
		{After: 1002}, {After: 1002, Backwards: true}, {After: 1002, Head: 5}, {Head: 1002}, {Query: query, ItemAfter: []uint64{1002}},
	} {
		h := newHarness(t)
		result := h.submitRead(request)
		require.False(t, result.done, "only a fresh head justifies a refusal")
		h.answerHeads(1001)
		require.ErrorContains(t, result.err, "position 1002 is beyond the head, 1001")
	}
	h, count := newHarness(t), new(outcome[dcb.CountResult])
	h.backend.SubmitCounts([]backend.CountCall{{Request: &dcb.CountRequest{Items: query.Items, After: 1002}, Done: count.recordResult}})
	h.gateway.Flush()
	h.answerHeads(1001)
	require.ErrorContains(t, count.err, "invalid_argument: after: position 1002 is beyond the head, 1001")
}

func TestItemWithSeveralTagsMovesToRareTag(t *testing.T) {
	h := newHarness(t)
	common := h.clusterMap.Hasher.HashTag("common")
	answer := func(lookup protocol.Lookup) protocol.LookupResult {
		if lookup.Item.Tags[0] == common {
			return protocol.LookupResult{Status: protocol.LookupTooCommon, PostingCount: 900}
		}
		return findNothing(lookup)
	}
	for _, expectedLookupCount := range []int{2, 1} {
		result := h.submitRead(dcb.ReadRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"common", "rare"}}}}})
		h.answerHeads(initialHead)
		require.Equal(t, expectedLookupCount, h.answerLookups(answer)+h.answerLookups(answer))
		require.True(t, result.done)
	}
}

func encodeEvent(t *testing.T, dataBytes int) protocol.EncodedEvent {
	reader, err := protocol.EncodeRecord("k", []dcb.Event{{Type: "T", Data: make([]byte, dataBytes)}}).Open()
	require.NoError(t, err)
	event, _, err := reader.ReadEvent()
	require.NoError(t, err)
	return event
}

// In the modelled log, tag "n" is on every position that n divides.
func TestPagesConcatenateToModelRead(t *testing.T) {
	const head = 120
	events := []protocol.EncodedEvent{encodeEvent(t, 10), encodeEvent(t, 300_000)}
	rapid.Check(t, func(property *rapid.T) {
		h := newHarness(t)
		event := events[rapid.IntRange(0, 1).Draw(property, "size")]
		divisors := rapid.SliceOfN(rapid.Uint64Range(1, 20), 1, 5).Draw(property, "divisors")
		request := dcb.ReadRequest{
			After:     rapid.Uint64Range(0, head).Draw(property, "after"),
			Before:    rapid.Uint64Range(0, head+5).Draw(property, "before"),
			Limit:     rapid.Uint64Range(0, 40).Draw(property, "limit"),
			Backwards: rapid.Bool().Draw(property, "backwards"),
		}
		divisorOfTag := map[protocol.Fingerprint]uint64{}
		for _, divisor := range divisors {
			request.Query.Items = append(request.Query.Items, dcb.QueryItem{Tags: []string{fmt.Sprint(divisor)}})
			divisorOfTag[h.clusterMap.Hasher.HashTag(fmt.Sprint(divisor))] = divisor
		}
		through := min(head, request.Before-1)
		expected := listMultiples(request.After, through, request.Backwards, divisors...)
		if request.Limit > 0 {
			expected = expected[:min(int(request.Limit), len(expected))]
		}

		answer := func(lookup protocol.Lookup) protocol.LookupResult {
			result := protocol.LookupResult{Covered: lookup.Through}
			workBound := rapid.IntRange(1, 30).Draw(property, "workBound")
			for _, position := range listMultiples(lookup.After, lookup.Through, request.Backwards, divisorOfTag[lookup.Item.Tags[0]]) {
				if lookup.StrictMaxBytes && (len(result.Events)+1)*len(event) > int(lookup.MaxBytes) {
					result.Status, result.Covered, result.NextEventBytes = protocol.LookupPartial, position-1, uint32(len(event))
					if request.Backwards {
						result.Covered = position + 1
					}
					break
				}
				result.Events = append(result.Events, protocol.StoredEvent{Position: position, Event: event})
				if count := len(result.Events); count == workBound || count == int(lookup.MaxEvents) || count*len(event) >= int(lookup.MaxBytes) {
					result.Status, result.Covered = protocol.LookupPartial, position
					break
				}
			}
			return result
		}
		var actual []uint64
		for next := request; ; {
			page, maxBytes := &outcome[dcb.ReadPage]{}, rapid.SampledFrom([]int{0, 0, 500, 700_000}).Draw(property, "maxBytes")
			h.backend.SubmitReads([]backend.ReadCall{{Request: new(next), Done: page.recordResult, MaxResultBytes: maxBytes}})
			h.gateway.Flush()
			h.answerHeads(head)
			for !page.done {
				require.NotZero(property, h.answerLookups(answer))
			}
			require.NoError(property, page.err)
			require.LessOrEqual(property, (len(page.result.Events)-1)*len(event), pageBytes)
			if maxBytes != 0 {
				require.LessOrEqual(property, len(page.result.Events)*len(event), maxBytes)
			}
			if page.result.HasMore && len(event) <= maxBytes {
				require.NotEmpty(property, page.result.Events, "the first event fits")
			}
			for _, read := range page.result.Events {
				actual = append(actual, read.Position)
			}
			if !page.result.HasMore {
				break
			}
			next = next.ContinueAfter(&page.result)
		}
		require.Equal(property, expected, actual)
	})
}

func listMultiples(after, through uint64, backwards bool, divisors ...uint64) (positions []uint64) {
	for position := after + 1; position <= through; position++ {
		if slices.ContainsFunc(divisors, func(divisor uint64) bool { return position%divisor == 0 }) {
			positions = append(positions, position)
		}
	}
	if backwards {
		slices.Reverse(positions)
	}
	return positions
}

func TestPageOfManyItemsFetchesFewLargeEvents(t *testing.T) {
	h, event, fetchedCount := newHarness(t), encodeEvent(t, dcb.MaxEventDataBytes), 0
	var request dcb.ReadRequest
	positions := map[protocol.Fingerprint]uint64{}
	for index := range uint64(200) {
		request.Query.Items = append(request.Query.Items, dcb.QueryItem{Tags: []string{fmt.Sprint(index)}})
		positions[h.clusterMap.Hasher.HashTag(fmt.Sprint(index))] = 200 - index
	}
	page := h.submitRead(request)
	for h.answerHeads(initialHead); !page.done; {
		require.NotZero(t, h.answerLookups(func(lookup protocol.Lookup) protocol.LookupResult {
			position := positions[lookup.Item.Tags[0]]
			if int(lookup.MaxBytes) < len(event) {
				return protocol.LookupResult{Status: protocol.LookupPartial, Covered: position - 1, NextEventBytes: uint32(len(event))}
			}
			fetchedCount++
			return protocol.LookupResult{Covered: lookup.Through, Events: []protocol.StoredEvent{{Position: position, Event: event}}}
		}))
	}
	require.Len(t, page.result.Events, 2)
	require.EqualValues(t, 2, page.result.Position)
	require.Equal(t, 2, fetchedCount)
}

// Every item's only posting is the same large event, which matches all of them or none.
func TestPagePassesLargeEventThatManyItemsShare(t *testing.T) {
	const position = 500
	event := encodeEvent(t, dcb.MaxEventDataBytes)
	for _, test := range []struct{ isMatch, backwards bool }{{true, false}, {true, true}, {false, false}, {false, true}} {
		h, fetchedCount := newHarness(t), 0
		request := dcb.ReadRequest{After: position - 1, Before: position + 1, Backwards: test.backwards}
		for index := range dcb.MaxEventTags {
			request.Query.Items = append(request.Query.Items, dcb.QueryItem{Tags: []string{fmt.Sprint(index), "other"}})
		}
		page := h.submitRead(request)
		for h.answerHeads(initialHead); !page.done; {
			require.NotZero(t, h.answerLookups(func(lookup protocol.Lookup) protocol.LookupResult {
				result := protocol.LookupResult{Covered: position}
				if int(lookup.MaxBytes) < len(event) {
					result = protocol.LookupResult{Status: protocol.LookupPartial, Covered: position - 1, NextEventBytes: uint32(len(event))}
					if test.backwards {
						result.Covered = position + 1
					}
				} else if test.isMatch {
					fetchedCount++
					result.Events = []protocol.StoredEvent{{Position: position, Event: event}}
				}
				return result
			}))
		}
		require.False(t, page.result.HasMore, "%+v", test)
		require.Equal(t, test.isMatch, len(page.result.Events) == 1)
		require.LessOrEqual(t, fetchedCount, 2)
	}
}

func TestLargestCountIsSentInSmallParts(t *testing.T) {
	h := newHarness(t)
	var item dcb.QueryItem
	for index := range dcb.MaxItemTypes {
		item.Types = append(item.Types, fmt.Sprint(index))
	}
	request := &dcb.CountRequest{Items: slices.Repeat([]dcb.QueryItem{item}, dcb.MaxQueryItems)}
	var count outcome[dcb.CountResult]
	h.backend.SubmitCounts([]backend.CountCall{{Request: request, Done: count.recordResult}})
	h.gateway.Flush()
	h.answerHeads(initialHead)
	lookupCount := 0
	for !count.done {
		partCount := h.answerLookups(findNothing)
		require.True(t, partCount > 0 && partCount < 100, "%d lookups were outstanding", partCount)
		lookupCount += partCount
	}
	require.Equal(t, dcb.MaxQueryItems, lookupCount)
	require.Empty(t, h.gateway.lookups.largeOperations)
}

func TestLookupsWithManyNamesAreSplitIntoMessages(t *testing.T) {
	env := machinetest.NewEnvironment(protocol.Address{}, 1)
	lookup := protocol.Lookup{Item: protocol.Item{Types: make([]protocol.Fingerprint, dcb.MaxItemTypes)}}
	sendLookups(env, protocol.Address{}, slices.Repeat([]protocol.Lookup{lookup}, dcb.MaxQueryItems))
	lookupCount := 0
	for _, sent := range machinetest.TakeMessages[*protocol.LookupBatch](env) {
		require.Less(t, len(protocol.AppendMessage(nil, sent.Message)), 2<<20)
		lookupCount += len(sent.Message.Lookups)
	}
	require.Equal(t, dcb.MaxQueryItems, lookupCount)
}

func TestLongCountIsSplitIntoDisjointRanges(t *testing.T) {
	const maxCoveredCount = 7
	h := newHarness(t)
	var count outcome[dcb.CountResult]
	h.backend.SubmitCounts([]backend.CountCall{{Request: &dcb.CountRequest{Items: []dcb.QueryItem{{Tags: []string{"a", "b"}}}}, Done: count.recordResult}})
	h.gateway.Flush()
	h.answerHeads(initialHead)
	var lookupCounts []int
	for !count.done {
		lookupCounts = append(lookupCounts, h.answerLookups(func(lookup protocol.Lookup) protocol.LookupResult {
			result := protocol.LookupResult{Covered: min(lookup.Through, lookup.After+maxCoveredCount)}
			if result.Covered < lookup.Through {
				result.Status = protocol.LookupPartial
			}
			for position := lookup.After + 1; position <= result.Covered; position++ {
				result.Total = result.Total.Add(protocol.NewTotal(int64(position)))
			}
			return result
		}))
		require.NotContains(t, lookupCounts, 0)
	}
	require.Equal(t, []dcb.Total{{Count: initialHead, Quantity: initialHead * (initialHead + 1) / 2}}, count.result.Totals)
	require.Equal(t, maxSplitCountScans, slices.Max(lookupCounts))
}

func TestBulkReadIsHedgedLate(t *testing.T) {
	h := newHarness(t)
	read := h.submitRead(dcb.ReadRequest{})
	h.answerHeads(initialHead + 1024)
	require.NotEmpty(t, machinetest.TakeMessages[*protocol.LookupBatch](h.env))
	h.advanceTime(minHedgeDelays[longClass] / 2)
	require.Zero(t, h.answerLookups(findNothing))
	h.advanceTime(minHedgeDelays[longClass] / 2)
	require.NotZero(t, h.answerLookups(findNothing))
	require.True(t, read.done)
}

func TestPageOfRecordsFetchesFewLargeRecords(t *testing.T) {
	const partitionCount = 64
	h, fetchedCount := newHarness(t), 0
	clusterMap := *h.clusterMap
	clusterMap.Version, clusterMap.Hasher.PartitionCount, clusterMap.Partitions = 2, partitionCount, slices.Repeat(clusterMap.Partitions, partitionCount)
	h.deliverMessage("a", &protocol.View{Map: &clusterMap, Leader: "a"})
	record := protocol.EncodeRecord("", []dcb.Event{{Type: "T", Data: make([]byte, dcb.MaxEventDataBytes)}})
	page := &outcome[backend.RecordPage]{}
	call := backend.RecordReadCall{Request: backend.RecordRange{Through: partitionCount}, Done: page.recordResult}
	NewArchive(h.gateway, func(step func()) { step() }).SubmitRecordReads([]backend.RecordReadCall{call})
	h.gateway.Flush()
	for h.answerHeads(initialHead); !page.done; {
		require.NotZero(t, h.answerLookups(func(lookup protocol.Lookup) protocol.LookupResult {
			position := uint64(lookup.Partition) + 1
			if lookup.StrictMaxBytes && int(lookup.MaxBytes) < len(record) {
				return protocol.LookupResult{Status: protocol.LookupPartial, Covered: position - 1, NextEventBytes: uint32(len(record))}
			}
			fetchedCount++
			return protocol.LookupResult{Covered: lookup.Through, Events: []protocol.StoredEvent{{Position: position, Event: protocol.EncodedEvent(record)}}}
		}))
	}
	require.NoError(t, page.err)
	require.Len(t, page.result.Appends, 2)
	require.EqualValues(t, 2, page.result.Covered)
	require.Equal(t, 2, fetchedCount)
}

// In the modelled log, all appends have one length, and tag "n" is on every position that n divides.
func TestPagesEndBetweenAppends(t *testing.T) {
	const head = 120
	events := []protocol.EncodedEvent{encodeEvent(t, 10), encodeEvent(t, 300_000)}
	rapid.Check(t, func(property *rapid.T) {
		h := newHarness(t)
		event, appendLength := events[rapid.IntRange(0, 1).Draw(property, "size")], rapid.SampledFrom([]uint64{1, 3, 10, 24}).Draw(property, "appendLength")
		hasOldIndex := rapid.Bool().Draw(property, "hasOldIndex")
		divisors, divisorOfTag := rapid.SliceOfN(rapid.Uint64Range(1, 6), 1, 3).Draw(property, "divisors"), map[protocol.Fingerprint]uint64{}
		request := dcb.ReadRequest{
			After: rapid.Uint64Range(0, 30).Draw(property, "after"), Limit: rapid.Uint64Range(0, 60).Draw(property, "limit"),
			Backwards: rapid.Bool().Draw(property, "backwards"),
		}
		for _, divisor := range divisors {
			request.Query.Items = append(request.Query.Items, dcb.QueryItem{Tags: []string{fmt.Sprint(divisor)}})
			divisorOfTag[h.clusterMap.Hasher.HashTag(fmt.Sprint(divisor))] = divisor
		}
		answer := func(lookup protocol.Lookup) protocol.LookupResult {
			result, workBound := protocol.LookupResult{Covered: lookup.Through}, rapid.IntRange(1, 30).Draw(property, "workBound")
			for _, position := range listMultiples(lookup.After, lookup.Through, request.Backwards, divisorOfTag[lookup.Item.Tags[0]]) {
				result.Events = append(result.Events, protocol.StoredEvent{
					Position: position, Event: event,
					IndexInAppend: uint16((position - 1) % appendLength), MayContinueAppend: hasOldIndex || position%appendLength != 0,
				})
				if count := len(result.Events); count == workBound || count*len(event) >= int(lookup.MaxBytes) {
					result.Status, result.Covered = protocol.LookupPartial, position
					break
				}
			}
			return result
		}
		expected, readCount := listMultiples(request.After, head, request.Backwards, divisors...), 0
		for next := request; ; {
			page, maxBytes := &outcome[dcb.ReadPage]{}, rapid.SampledFrom([]int{0, 0, 700_000}).Draw(property, "maxBytes")
			h.backend.SubmitReads([]backend.ReadCall{{Request: new(next), Done: page.recordResult, MaxResultBytes: maxBytes}})
			h.gateway.Flush()
			h.answerHeads(head)
			for !page.done {
				require.NotZero(property, h.answerLookups(answer))
			}
			require.NoError(property, page.err)
			for _, read := range page.result.Events {
				require.Equal(property, expected[readCount], read.Position)
				readCount++
			}
			if end := readCount - page.result.PartialEventCount; end > 0 && end < len(expected) {
				require.NotEqual(property, (expected[end-1]-1)/appendLength, (expected[end]-1)/appendLength, "the page splits an append")
			}
			if !page.result.HasMore {
				break
			}
			require.Zero(property, page.result.PartialEventCount)
			previous := next
			if next = next.ContinueAfter(&page.result); maxBytes == 0 {
				require.True(property, next.After != previous.After || next.Before != previous.Before, "the page makes no progress")
			}
		}
		require.Equal(property, min(len(expected), int(cmp.Or(request.Limit, head))), readCount)
	})
}
