package lane

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the model test")
	seedCount = flag.Uint64("seeds", 8, "number of seeds of the model test")
)

// serialLog is the model: the events in position order, against which every answer is evaluated directly.
type serialLog []dcb.SequencedEvent

func (l serialLog) sumItem(item dcb.QueryItem, after, through uint64) (total dcb.Total) {
	for index := after; index < through; index++ {
		if item.Matches(&l[index].Event) {
			total.Count, total.Quantity = total.Count+1, total.Quantity+l[index].GetQuantity()
		}
	}
	return total
}

// sumLimit includes the events of request.
func (l serialLog) sumLimit(request *dcb.AppendRequest, limitIndex int, head uint64) dcb.Total {
	limit := request.Limits[limitIndex]
	total := l.sumItem(limit.Item, limit.After, head)
	for index := range request.Events {
		if event := &request.Events[index]; limit.Item.Matches(event) {
			total.Count, total.Quantity = total.Count+1, total.Quantity+event.GetQuantity()
		}
	}
	return total
}

func (l serialLog) admitsRequest(request *dcb.AppendRequest, head uint64) bool {
	if condition := request.Condition; condition != nil &&
		slices.ContainsFunc(condition.FailIfEventsMatch.Items, func(item dcb.QueryItem) bool { return l.sumItem(item, condition.After, head).Count > 0 }) {
		return false
	}
	for index := range request.Limits {
		if !request.Limits[index].Admits(l.sumLimit(request, index, head)) {
			return false
		}
	}
	return true
}

// recordedAppend is an append, or a check if it has no events. Its receipt's command hash is its index plus 1.
type recordedAppend struct {
	request *dcb.AppendRequest
	outcome[backend.BatchedResult]
	// minHead had been acknowledged when the call started.
	minHead uint64
}

// workload issues random appends, checks and repetitions of their keys, in batches.
type workload struct {
	*testCluster
	appends []*recordedAppend
	head    uint64
}

func drawName(random *rand.Rand, prefix string, count int) string {
	return fmt.Sprint(prefix, random.IntN(count))
}

func drawItem(random *rand.Rand) (item dcb.QueryItem) {
	item.Tags = []string{drawName(random, "show:", 5)}
	if random.IntN(2) == 0 {
		item.Tags = slices.Insert(item.Tags, random.IntN(2), drawName(random, "customer:", 30))
	}
	for range random.IntN(3) {
		item.Types = append(item.Types, drawName(random, "Type", 3))
	}
	if len(item.Types) > 0 && random.IntN(8) == 0 {
		item.Tags = nil
	}
	return item
}

func drawEvents(random *rand.Rand, identifier int) (events []dcb.Event) {
	for range 1 + random.IntN(2)*random.IntN(5) {
		event := dcb.Event{Type: drawName(random, "Type", 3), Data: fmt.Appendf(nil, "%d %s", identifier, strings.Repeat("x", random.IntN(300)))}
		if random.IntN(8) > 0 {
			event.Tags = []string{drawName(random, "show:", 5), drawName(random, "customer:", 30), drawName(random, "customer:", 30)}[:1+random.IntN(3)]
		}
		if random.IntN(2) == 0 {
			event.Quantity = new(random.Int64N(7) - 2)
		}
		events = append(events, event)
	}
	return events
}

func (w *workload) drawRequest() *dcb.AppendRequest {
	random, identifier := w.random, len(w.appends)+1
	request := &dcb.AppendRequest{Events: drawEvents(random, identifier), IsProvisional: random.IntN(3) == 0}
	if random.IntN(5) > 0 {
		request.IdempotencyKey = fmt.Sprint("key", identifier)
	}
	if random.IntN(4) == 0 {
		request.Condition = &dcb.AppendCondition{FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{drawItem(random), drawItem(random)}}, After: w.head - min(w.head, random.Uint64N(80))}
	}
	for range random.IntN(3) {
		limit := dcb.Limit{Item: drawItem(random), After: random.Uint64N(2) * random.Uint64N(w.head+1)}
		if bound := random.Uint64N(3 + w.head/uint64(max(len(limit.Item.Tags)*40-37, 1))); random.IntN(2) == 0 {
			limit.MaxQuantity = new(int64(bound))
		} else {
			limit.MinCount, limit.MaxCount = new(min(bound, random.Uint64N(2))), &bound
		}
		request.Limits = append(request.Limits, limit)
	}
	if random.IntN(4) == 0 && len(w.appends) > 0 {
		// Half of the repetitions follow closely, so that they overlap the first call.
		earlier := w.appends[len(w.appends)-1-random.IntN(min(len(w.appends), []int{8, 1000}[random.IntN(2)]))].request
		if request.IdempotencyKey = earlier.IdempotencyKey; earlier.IdempotencyKey != "" && len(earlier.Events) > 0 && random.IntN(4) > 0 {
			request.Events = slices.Clone(earlier.Events)
		}
	}
	if random.IntN(6) == 0 {
		request.Events[0].Metadata = map[string]string{"trace": fmt.Sprint(identifier)}
	}
	if request.Receipt.CommandHash = uint64(identifier); random.IntN(10) == 0 {
		request.Events, request.IsProvisional = nil, true
	}
	return request
}

// AcceptResults implements backend.ResultSink.
func (w *workload) AcceptResults(results []backend.BatchedResult) {
	for _, result := range results {
		var err error
		if result.Err != nil {
			err = result.Err
		}
		w.appends[result.Label.ID].recordAnswer(w.testCluster, result, err)
		w.head = max(w.head, result.Result.LastPosition)
	}
}

func (w *workload) submitBatch() {
	node := w.gateways[w.random.IntN(len(w.gateways))]
	wallTime := node.lane.env.WallTime()
	batch := node.backend.(backend.Batcher).OpenBatch(backend.BatchSource{ReceivedAt: wallTime, Sink: w})
	for range 1 + w.random.IntN(6) {
		call := &recordedAppend{request: w.drawRequest(), minHead: w.head}
		call.startedAt = w.now
		batch.AddAppend(call.request, backend.BatchedCall{Label: backend.CallLabel{ID: uint64(len(w.appends)), IsCheck: len(call.request.Events) == 0}})
		w.appends = append(w.appends, call)
	}
	batch.Submit(wallTime, 0, false)
}

func (w *workload) runLoad(duration time.Duration) {
	for end := w.now + duration; w.now < end; w.runRound() {
		if w.random.IntN(12) == 0 {
			w.submitBatch()
		}
	}
}

func (w *workload) awaitAnswers() {
	w.waitUntil(func() bool {
		return !slices.ContainsFunc(w.appends, func(call *recordedAppend) bool { return call.answerCount == 0 })
	})
}

// injectFaults runs load on an unreliable network, with three faults in a row.
func (w *workload) injectFaults() {
	w.lossRate, w.duplicationRate, w.delayRate = 0.005, 0.02, 0.02
	w.runLoad(500 * time.Millisecond)
	for _, kind := range w.random.Perm(5)[:3] {
		w.waitUntil(func() bool { return w.gateways[0].view.Leader != "" })
		w.injectFault(kind)
	}
}

// injectFault runs load while one kind of fault lasts, and for a while afterwards.
func (w *workload) injectFault(kind int) {
	leader := w.findNode(w.gateways[0].view.Leader)
	switch target := []*testNode{leader, w.stores[w.random.IntN(len(w.stores))], w.gateways[1], leader, nil}[kind]; kind {
	case 0, 1:
		target.cutPower()
		w.runLoad(time.Duration(w.random.IntN(900)) * time.Millisecond)
		w.startNode(target)
	case 2, 3:
		target.isIsolated = true
		w.runLoad(1200 * time.Millisecond)
		target.isIsolated = false
	default:
		w.lossRate = 0.1
		w.runLoad(time.Second)
		w.lossRate = 0.005
	}
	w.runLoad(time.Second)
}

// historyChecker compares the answers of a workload with its final log.
type historyChecker struct {
	*workload
	log serialLog
	// winners has the call that has committed each key, and keys the status of that key.
	winners map[string]*recordedAppend
	keys    map[string]dcb.KeyStatus
	codes   map[dcb.Code]int
}

func describeEvents(events []dcb.Event) (description string) {
	for _, event := range events {
		description += fmt.Sprintln(event.Type, slices.Compact(slices.Sorted(slices.Values(event.Tags))), string(event.Data), event.GetQuantity())
	}
	return description
}

func (h *historyChecker) describeAppend(first, last uint64) (description string) {
	for _, event := range h.log[first-1 : last] {
		description += describeEvents([]dcb.Event{event.Event})
	}
	return description
}

// checkLog requires that each append of the log is that of one call, which has not reported a refusal, and whose guards held.
func (h *historyChecker) checkLog() {
	statuses := map[string]*outcome[dcb.KeyStatus]{}
	for _, call := range h.appends {
		if key := call.request.IdempotencyKey; key != "" && statuses[key] == nil {
			statuses[key] = startCall(h.testCluster, h.gateways[0].backend.SubmitKeyLookups, backend.KeyCall{Request: &dcb.KeyRequest{IdempotencyKey: key}})
		}
	}
	owners := map[uint64]*recordedAppend{}
	for key, pending := range statuses {
		status, err := pending.awaitAnswer(h.testCluster)
		if require.NoError(h.t, err); status.Committed {
			h.keys[key], h.winners[key] = status, h.appends[status.Receipt.CommandHash-1]
			owners[status.FirstPosition] = h.winners[key]
		}
	}
	seen := map[*recordedAppend]bool{}
	for position := uint64(1); position <= uint64(len(h.log)); {
		call := owners[position]
		if call == nil {
			var identifier int
			_, _ = fmt.Sscan(string(h.log[position-1].Data), &identifier)
			call = h.appends[identifier-1]
			require.Empty(h.t, call.request.IdempotencyKey, "position %d has a key that does not name it", position)
		}
		last := position + uint64(len(call.request.Events)) - 1
		require.False(h.t, seen[call], "position %d repeats an append", position)
		require.Equal(h.t, describeEvents(call.request.Events), h.describeAppend(position, last))
		require.Equal(h.t, call.request.Events[0].Metadata, h.log[position-1].Metadata)
		require.True(h.t, h.log.admitsRequest(call.request, position-1), "the guards of the append at position %d did not hold", position)
		require.Greater(h.t, position, call.minHead)
		if call.err != nil {
			require.Equal(h.t, dcb.CodeOutcomeUnknown, dcb.GetCode(call.err), "position %d has committed despite %v", position, call.err)
		} else {
			require.Equal(h.t, position, call.result.Result.FirstPosition)
		}
		seen[call], position = true, last+1
	}
	for _, call := range h.appends {
		if call.err == nil && len(call.request.Events) > 0 && !call.result.Result.Duplicate {
			require.True(h.t, seen[call], "an acknowledged append is not in the log")
		}
	}
}

// getMaxHead returns a position that no append had passed when call ended.
func (h *historyChecker) getMaxHead(call *recordedAppend) uint64 {
	maxHead := uint64(len(h.log))
	for _, later := range h.appends {
		if result := later.result.Result; later.startedAt > call.endedAt && later.err == nil && !result.Duplicate && len(later.request.Events) > 0 {
			maxHead = min(maxHead, result.FirstPosition-1)
		}
	}
	return maxHead
}

func (h *historyChecker) checkAnswer(call *recordedAppend) {
	request, failure, status := call.request, call.result.Err, h.keys[call.request.IdempotencyKey]
	isPossibleHead := func(head uint64) bool {
		return call.minHead <= head && head <= h.getMaxHead(call) && (!status.Committed || status.FirstPosition > head)
	}
	isFence := false
	switch h.codes[dcb.GetCode(call.err)]++; dcb.GetCode(call.err) {
	case "":
		if result := call.result.Result; len(request.Events) > 0 {
			require.Equal(h.t, describeEvents(request.Events), h.describeAppend(result.FirstPosition, result.LastPosition))
			require.True(h.t, request.IdempotencyKey == "" || result.FirstPosition == status.FirstPosition && result.LastPosition == status.LastPosition)
		} else if check := call.result.GetCheckResult(); check.Key.Committed {
			require.Equal(h.t, status, check.Key)
		} else {
			require.True(h.t, isPossibleHead(check.Position) && h.log.admitsRequest(request, check.Position), "a check has passed at position %d", check.Position)
			isFence = true
		}
	case dcb.CodeConflict:
		require.Greater(h.t, failure.Position, request.Condition.After)
		require.True(h.t, request.Condition.FailIfEventsMatch.Items[failure.ItemIndex].Matches(&h.log[failure.Position-1].Event))
		require.True(h.t, isPossibleHead(max(call.minHead, failure.Position)))
		isFence = !request.IsProvisional
	case dcb.CodeLimitExceeded:
		head := call.minHead
		for head < uint64(len(h.log)) && (h.log.sumLimit(request, failure.LimitIndex, head) != failure.Total || request.IsProvisional && head != failure.Position) {
			head++
		}
		require.True(h.t, isPossibleHead(head) && !request.Limits[failure.LimitIndex].Admits(failure.Total), "false refusal: %v", failure)
		require.Equal(h.t, h.log.sumLimit(request, failure.LimitIndex, head), failure.Total)
		for index, limit := range request.Limits {
			if request.IsProvisional {
				require.Equal(h.t, h.log.sumItem(limit.Item, limit.After, head), failure.Totals[index])
			}
		}
		isFence = !request.IsProvisional
	case dcb.CodeIdempotencyKeyReused:
		require.Equal(h.t, [2]uint64{status.FirstPosition, status.LastPosition}, [2]uint64{failure.Position, failure.LastPosition})
		require.NotEqual(h.t, describeEvents(request.Events), h.describeAppend(status.FirstPosition, status.LastPosition))
	default:
		require.Contains(h.t, []dcb.Code{dcb.CodeUnavailable, dcb.CodeOutcomeUnknown, dcb.CodeFenced}, failure.Code, failure)
	}
	if winner := h.winners[request.IdempotencyKey]; isFence && winner != nil {
		require.GreaterOrEqual(h.t, winner.startedAt, call.startedAt, "an earlier call has committed after the final refusal of its key")
	}
}

func (h *historyChecker) drawRead() (request dcb.ReadRequest) {
	random, head := h.random, uint64(len(h.log))
	for range random.IntN(4) {
		item := drawItem(random)
		if len(item.Types) > 0 && random.IntN(3) == 0 {
			item.Tags = nil
		}
		request.Query.Items, request.ItemAfter = append(request.Query.Items, item), append(request.ItemAfter, random.Uint64N(2)*random.Uint64N(head))
	}
	request.After, request.Before = random.Uint64N(2)*random.Uint64N(head), random.Uint64N(2)*random.Uint64N(head+9)
	if request.Backwards, request.Limit = random.IntN(2) == 0, random.Uint64N(2)*random.Uint64N(12); random.IntN(5) == 0 {
		request.Group = &dcb.Group{TagPrefix: "customer:", MemberCount: 3, MemberIndex: random.Uint32N(3)}
	}
	return request
}

// checkRead compares the pages of request with the log, and requires that none ends inside an append without saying so.
func checkRead(c *testCluster, log serialLog, request dcb.ReadRequest, maxBytes int) {
	var selected []dcb.SequencedEvent
	for _, event := range log[request.After:max(request.After, min(uint64(len(log)), request.Before-1))] {
		isMatch := len(request.Query.Items) == 0
		for index, item := range request.Query.Items {
			isMatch = isMatch || item.Matches(&event.Event) && (request.ItemAfter == nil || event.Position > request.ItemAfter[index])
		}
		if isMatch && request.Group.Includes(event.Tags) {
			selected = append(selected, event)
		}
	}
	if request.Backwards {
		slices.Reverse(selected)
	}
	count := 0
	for _, page := range c.readPages(request, maxBytes) {
		require.LessOrEqual(c.t, count+len(page.Events), len(selected), "%+v", request)
		for index, event := range page.Events {
			require.Equal(c.t, selected[count+index], event, "%+v", request)
		}
		if count += len(page.Events); len(page.Events) > 0 {
			require.Equal(c.t, !dcb.EndsAppend(selected, count-1), page.PartialEventCount > 0, "a page of %+v splits an append", request)
		}
	}
	if request.Limit != 0 {
		selected = selected[:min(uint64(len(selected)), request.Limit)]
	}
	require.Len(c.t, selected, count, "%+v", request)
}

func (h *historyChecker) checkQueries() {
	head := uint64(len(h.log))
	for range 25 {
		checkRead(h.testCluster, h.log, h.drawRead(), h.random.IntN(2)*(300+h.random.IntN(20_000)))
	}
	for range 5 {
		request := &dcb.CountRequest{Items: []dcb.QueryItem{drawItem(h.random), drawItem(h.random)}, After: h.random.Uint64N(head), Before: h.random.Uint64N(2) * h.random.Uint64N(head)}
		through := min(head, request.Before-1)
		expected := []dcb.Total{h.log.sumItem(request.Items[0], request.After, through), h.log.sumItem(request.Items[1], request.After, through)}
		require.Equal(h.t, dcb.CountResult{Totals: expected, Position: through}, runCall(h.testCluster, h.gateways[1].backend.SubmitCounts, request))
	}
}

// runScenario returns the counts of the answers' codes and of the probes.
func runScenario(t *testing.T, seed uint64, storageCounts []int) (map[dcb.Code]int, map[string]int) {
	config := Config{FrameInterval: time.Duration(seed%3) * time.Millisecond}
	w := &workload{testCluster: startCluster(t, seed, storageCounts[seed/2%2], config)}
	w.injectFaults()
	return w.checkHistory(), w.probes
}

// checkHistory ends the faults, and returns the counts of the answers' codes.
func (w *workload) checkHistory() map[dcb.Code]int {
	t := w.t
	w.lossRate, w.delayRate = 0, 0
	w.awaitAnswers()
	// An append with an unknown outcome is settled once the watermark has passed it.
	w.runFor(time.Second)
	h := &historyChecker{workload: w, log: w.readLog(), winners: map[string]*recordedAppend{}, keys: map[string]dcb.KeyStatus{}, codes: map[dcb.Code]int{}}
	h.checkLog()
	for _, call := range w.appends {
		h.checkAnswer(call)
	}
	h.checkQueries()
	require.Less(t, h.codes[dcb.CodeUnavailable]+h.codes[dcb.CodeOutcomeUnknown], len(w.appends)/4, "single faults have failed too many calls")
	for _, node := range w.gateways {
		l := node.lane
		require.Zero(t, l.intake.unfinishedCount+len(l.preparer.incomplete)+len(l.preparer.deliveries)+len(l.committer.batches))
		require.Equal(t, l.preparer.nextSequence, l.preparer.getWatermark())
		for _, set := range l.topology.sets {
			require.Zero(t, set.window.Used)
		}
	}
	return h.codes
}

func TestAnswersEqualASerialModelWithOverlappingReplicaSets(t *testing.T) {
	skipUnderRaceDetector(t)
	probeCount := 0
	for seed := *firstSeed; seed < *firstSeed+*seedCount/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			_, probes := runScenario(t, seed, []int{4, 5})
			probeCount += probes["blockstore.span_requested"]
		})
	}
	require.Positive(t, probeCount)
}

func TestAnswersEqualASerialModelUnderFaults(t *testing.T) {
	skipUnderRaceDetector(t)
	codes, probes := map[dcb.Code]int{}, map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			seedCodes, seedProbes := runScenario(t, seed, []int{3, 6})
			for code, count := range seedCodes {
				codes[code] += count
			}
			for name, count := range seedProbes {
				probes[name] += count
			}
		})
	}
	t.Log(codes)
	for _, code := range []dcb.Code{"", dcb.CodeConflict, dcb.CodeLimitExceeded, dcb.CodeIdempotencyKeyReused, dcb.CodeFenced} {
		require.Positive(t, codes[code], "no answer had code %q", code)
	}
	for _, name := range []string{
		"gateway.append_retried", "gateway.prepare_resent", "gateway.commit_batch_resent", "gateway.lookup_hedged", "gateway.lease_expired", "sequencer_map_outdated",
	} {
		require.Positive(t, probes[name], "no scenario has reached %s", name)
	}
}
