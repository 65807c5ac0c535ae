package window

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// model decides requests by scanning a plain list of the events after start.
type model struct {
	start  uint64
	events []modelEvent
}

type modelEvent struct {
	protocol.EventSummary
	// request is set on the first event of an append.
	request *protocol.CommitRequest
}

func (m *model) getHead() uint64 { return m.start + uint64(len(m.events)) }

func (m *model) decideRequest(request *protocol.CommitRequest, dependenciesCommitted bool) protocol.Verdict {
	retry := protocol.Verdict{Code: protocol.VerdictRetry}
	if request.KeyChecked < m.start {
		return retry
	}
	for index, event := range m.events {
		if event.request != nil && event.request.Key == request.Key {
			verdict := protocol.Verdict{Code: protocol.VerdictKeyReused, Position: m.start + uint64(index) + 1}
			if event.request.Digest == request.Digest {
				verdict.Code = protocol.VerdictDuplicate
			}
			return verdict
		}
	}
	if request.KeyChecked > m.getHead() {
		return protocol.Verdict{Code: protocol.VerdictBeyondHead, Position: m.getHead()}
	}
	if !dependenciesCommitted {
		return protocol.Verdict{Code: protocol.VerdictDependencyFailed}
	}
	if index := slices.IndexFunc(request.Guards, func(g protocol.Guard) bool { return g.Checked > m.getHead() }); index >= 0 {
		return protocol.Verdict{Code: protocol.VerdictBeyondHead, Position: m.getHead(), GuardIndex: uint32(index)}
	}
	if slices.ContainsFunc(request.Guards, func(g protocol.Guard) bool { return g.Checked < m.start }) {
		return retry
	}
	for index, guard := range request.Guards {
		if total, position, holds := m.evaluateGuard(guard); !holds {
			verdict := protocol.Verdict{Code: protocol.VerdictGuardFailed, Position: position, GuardIndex: uint32(index), Total: total}
			for _, limit := range request.Guards {
				if total, _, _ := m.evaluateGuard(limit); limit.IsLimit && guard.IsLimit && request.IsProvisional {
					verdict.Position, verdict.Totals = m.getHead(), append(verdict.Totals, total)
				}
			}
			return verdict
		}
	}
	if len(request.Partitions) == 0 {
		return retry
	}
	verdict := protocol.Verdict{Position: m.getHead() + 1}
	m.events = append(m.events, modelEvent{request.Events[0], request})
	for _, event := range request.Events[1:] {
		m.events = append(m.events, modelEvent{EventSummary: event})
	}
	return verdict
}

func (m *model) evaluateGuard(guard protocol.Guard) (total protocol.Total, position uint64, holds bool) {
	isMatch := func(event protocol.EventSummary) bool {
		lacksTag := slices.ContainsFunc(guard.Item.Tags, func(tag protocol.Fingerprint) bool { return !slices.Contains(event.Tags, tag) })
		return !lacksTag && (len(guard.Item.Types) == 0 || slices.Contains(guard.Item.Types, event.Type))
	}
	total = guard.Base
	for index := guard.Checked - m.start; index < uint64(len(m.events)); index++ {
		if event := m.events[index]; isMatch(event.EventSummary) {
			total, position = total.Add(protocol.NewTotal(event.Quantity)), m.start+index+1
		}
	}
	if !guard.IsLimit {
		return total, position, total.Count <= guard.MaxCount
	}
	narrow, fits := total.Narrow()
	return total, position, fits && narrow.Count <= guard.MaxCount && narrow.Count >= guard.MinCount &&
		narrow.Quantity >= guard.MinQuantity && narrow.Quantity <= guard.MaxQuantity
}

// workload generates requests of every shape.
type workload struct {
	*rand.Rand
	tagCount int
	// One event in typeChangePeriod draws a random type, so that cached lists have one type for long.
	typeChangePeriod int
	// lowMask forces fingerprints into few slots, with few signatures.
	lowMask uint64
}

func (g workload) generateNames(hash func(string) protocol.Fingerprint, universeSize, count int) (names []protocol.Fingerprint) {
	for range count {
		name := hash(fmt.Sprint(g.IntN(1 + g.IntN(universeSize))))
		if name.Low &= g.lowMask; !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// generatePosition is usually inside the window, and sometimes just outside.
func (g workload) generatePosition(m *model) uint64 {
	switch g.IntN(40) {
	case 0:
		return max(m.start, 1) - 1
	case 1:
		return m.getHead() + 1
	case 2, 3, 4:
		return m.start
	default:
		return m.start + g.Uint64N(uint64(len(m.events))+1)
	}
}

func (g workload) generateQuantity() int64 {
	return []int64{1, 1, 2, 0, -1, -3, math.MaxInt64, math.MinInt64}[g.IntN(8)]
}

// generateBase stands for the events before Checked and a limit's own events. Its sum may overflow int64.
func (g workload) generateBase() (base protocol.Total) {
	for g.IntN(2) == 0 {
		base = base.Add(protocol.NewTotal(g.generateQuantity()))
	}
	return base
}

func (g workload) generateRequest(m *model) *protocol.CommitRequest {
	request := &protocol.CommitRequest{Key: g.generateNames(hasher.HashKey, 5000, 1)[0], Digest: g.Uint64N(2) << 63, KeyChecked: g.generatePosition(m)}
	if request.IsProvisional = g.IntN(2) == 0; g.IntN(20) > 0 {
		request.Partitions = []protocol.PartitionID{0}
	}
	for range 1 + g.IntN(4) {
		typeCount := 1
		if g.IntN(g.typeChangePeriod) == 0 {
			typeCount = 3
		}
		request.Events = append(request.Events, protocol.EventSummary{
			Type: g.generateNames(hasher.HashType, typeCount, 1)[0], Tags: g.generateNames(hasher.HashTag, g.tagCount, g.IntN(7)),
			Quantity: g.generateQuantity(),
		})
	}
	for range g.IntN(3) {
		request.Guards = append(request.Guards, protocol.Guard{
			Item:    protocol.Item{Types: g.generateNames(hasher.HashType, 3, g.IntN(3)), Tags: g.generateNames(hasher.HashTag, g.tagCount, g.IntN(4))},
			Base:    g.generateBase(),
			Checked: g.generatePosition(m), MaxCount: []uint64{0, 2, math.MaxUint64}[g.IntN(3)],
			IsLimit: g.IntN(2) == 0, MinQuantity: -g.Int64N(4), MaxQuantity: g.Int64N(4), MinCount: []uint64{0, 0, 1, 2}[g.IntN(4)],
		})
	}
	return request
}

// drawWindow returns an empty window with its capacity and its model, and a workload for them.
func drawWindow(t *rapid.T) (w *Window, capacity int, expected *model, generator workload) {
	generator = workload{
		Rand:             rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
		tagCount:         rapid.SampledFrom([]int{2, 8, 100}).Draw(t, "tagCount"),
		typeChangePeriod: rapid.SampledFrom([]int{1, 30}).Draw(t, "typeChangePeriod"),
		lowMask:          rapid.SampledFrom([]uint64{0, 7, 0xff<<48 | 7, math.MaxUint64}).Draw(t, "lowMask"),
	}
	capacity = rapid.SampledFrom([]int{1, 3, 40, 700, evictionDivisor}).Draw(t, "capacity")
	expected = &model{start: rapid.SampledFrom([]uint64{0, pageLength - 1, 1<<32 - 5}).Draw(t, "head")}
	w = New(expected.start, capacity)
	// Unused slots then point to live postings.
	if rapid.Bool().Draw(t, "wrapsIndexes") {
		for _, table := range []*postingTable{&w.postings, &w.keys} {
			const firstIndex = 1<<32 - 50
			maxLength := capacity*postingsPerEvent + maxAppendPostings
			table.ring, table.links = newRing[posting](firstIndex, maxLength), newRing[link](firstIndex, maxLength)
		}
		w.last.postingIndex, w.last.keyIndex = uint32(w.postings.end), uint32(w.keys.end)
	}
	return w, capacity, expected, generator
}

// generatePlainRequest returns a request that a run admits. Its guards are often close to their bounds.
func (g workload) generatePlainRequest(m *model, checked uint64, shape *rand.Rand) protocol.CommitRequest {
	tags := g.generateNames(hasher.HashTag, g.tagCount<<(5*g.IntN(2)), 1+shape.IntN(8))
	request := protocol.CommitRequest{
		Partitions: []protocol.PartitionID{0}, Key: g.generateNames(hasher.HashKey, 20_000, 1)[0], KeyChecked: checked,
		Events: []protocol.EventSummary{{Type: hasher.HashType(fmt.Sprint(shape.IntN(2))), Tags: tags[:shape.IntN(len(tags)+1)], Quantity: g.Int64N(7) - 3}},
	}
	for range shape.IntN(protocol.MaxRunGuards + 1) {
		start := shape.IntN(len(tags))
		request.Guards = append(request.Guards, protocol.Guard{
			Item:    protocol.Item{Types: []protocol.Fingerprint{request.Events[0].Type}[:shape.IntN(2)], Tags: tags[start:min(start+shape.IntN(3), len(tags))]},
			Checked: checked + g.Uint64N(m.getHead()-checked+1), MaxCount: 1<<g.IntN(20) - 1,
			IsLimit: shape.IntN(2) == 0, MinQuantity: -1 << g.IntN(20), MaxQuantity: 1 << g.IntN(20),
		})
	}
	if g.IntN(300) == 0 {
		request.KeyChecked = []uint64{max(m.start, 1) - 1, m.getHead() + 1000}[g.IntN(2)]
	}
	return request
}

func TestRunsAgreeWithModel(t *testing.T) {
	var committedCount, removedCount int
	rapid.Check(t, func(t *rapid.T) {
		w, _, expected, generator := drawWindow(t)
		var reader protocol.RequestReader
		for range rapid.SampledFrom([]int{3, 50}).Draw(t, "listCount") {
			requests, checked := make([]protocol.CommitRequest, 1+generator.IntN(100)), w.Head()-generator.Uint64N(w.Head()-w.Start()+1)>>generator.IntN(8)
			for index := range requests {
				if requests[index] = generator.generatePlainRequest(expected, checked, rand.New(rand.NewPCG(checked, generator.Uint64N(3)))); generator.IntN(30) == 0 {
					requests[index] = *generator.generateRequest(expected)
				}
			}
			for reader.Reset(protocol.EncodeRequests(requests...)); len(requests) > 0; requests = requests[1:] {
				if run := reader.PeekRun(); run != nil {
					head := w.Head()
					count := w.CommitRun(run, len(run.Summaries))
					committedCount, removedCount = committedCount+count, removedCount+len(run.Summaries)-count
					for index := range count {
						require.Equal(t, protocol.Verdict{Position: head + 1 + uint64(index)}, expected.decideRequest(&requests[index], true))
					}
					expected.start, expected.events, requests = w.Start(), expected.events[w.Start()-expected.start:], requests[count:]
					if reader.SkipRequests(count); len(requests) == 0 {
						break
					}
				}
				require.Equal(t, expected.decideRequest(&requests[0], true), w.Decide(reader.ReadRequest(), true))
				expected.start, expected.events = w.Start(), expected.events[w.Start()-expected.start:]
			}
			require.Equal(t, expected.getHead(), w.Head())
		}
	})
	require.Greater(t, min(committedCount, removedCount), 1000, "runs must both commit requests and leave them to Check")
}

func TestWindowAgreesWithModel(t *testing.T) {
	observedCodes := map[protocol.VerdictCode]bool{}
	rapid.Check(t, func(t *rapid.T) {
		w, capacity, expected, generator := drawWindow(t)
		scanLimit := rapid.SampledFrom([]uint64{100, 2000, DefaultScanLimit}).Draw(t, "scanLimit")
		for range rapid.SampledFrom([]int{10, 200, 5000}).Draw(t, "requestCount") {
			request, dependenciesCommitted := generator.generateRequest(expected), generator.IntN(20) > 0
			w.ScanLimit = scanLimit
			verdict := w.Decide(request, dependenciesCommitted)
			// An abandoned scan must leave the caches consistent.
			if verdict.Code == protocol.VerdictRetry && verdict.Position != 0 {
				if generator.IntN(2) == 0 {
					continue
				}
				w.ScanLimit = DefaultScanLimit
				verdict = w.Decide(request, dependenciesCommitted)
			}
			observedCodes[verdict.Code] = true
			require.Equal(t, expected.decideRequest(request, dependenciesCommitted), verdict)
			require.Equal(t, expected.getHead(), w.Head())
			// No event takes more than twice its budget of postings.
			retainedCount := int(w.Head() - w.Start())
			require.True(t, min(len(expected.events), capacity/2) <= retainedCount && retainedCount <= capacity)
			expected.start, expected.events = w.Start(), expected.events[w.Start()-expected.start:]
		}
	})
	require.Len(t, observedCodes, 7, "every verdict but VerdictFenced must occur")
}
