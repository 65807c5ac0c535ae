package lane

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

var counterItem = dcb.QueryItem{Tags: []string{"counter"}}

// counterWriter appends events that state how many events of counterItem precede them. Any wrong commit breaks that series.
type counterWriter struct {
	*testCluster
	lane   backend.Backend
	client backend.LockClient
	// chainID is 0 for a writer with plain conditions.
	chainID, lastIndex uint64
	// nextStep runs after each round.
	nextStep func()
	appends  []counterAppend
}

type counterAppend struct {
	data string
	*outcome[dcb.AppendResult]
}

// continueAfter makes next the step that follows the answer to call. After a failure the writer starts again.
func continueAfter[Result any](w *counterWriter, call *outcome[Result], next func(Result)) {
	w.nextStep = func() {
		if call.answerCount > 0 && call.err != nil {
			w.startTurn()
		} else if call.answerCount > 0 {
			next(call.result)
		}
	}
}

func (w *counterWriter) startTurn() {
	if w.chainID == 0 {
		w.readCount(func(count dcb.CountResult) {
			continueAfter(w, w.appendNumber(count.Totals[0].Count, &dcb.AppendCondition{After: count.Position}), func(dcb.AppendResult) { w.startTurn() })
		})
		return
	}
	grant := &outcome[dcb.LockGrant]{}
	w.lane.SubmitLocks([]backend.LockCall{{
		Client: &w.client, Request: &dcb.LockRequest{ChainID: w.chainID, Name: dcb.LockName{Tag: "counter"}, NoteFormat: 1, AcceptsHandoff: true},
		Done: func(result dcb.LockGrant, err error) { grant.recordAnswer(w.testCluster, result, err) },
	}})
	continueAfter(w, grant, func(granted dcb.LockGrant) {
		if count, err := strconv.ParseUint(string(granted.Note.Data), 10, 64); err == nil && granted.Note.Position >= granted.ChangedAt {
			w.sendChain(count, max(granted.Position, granted.Note.Position), granted.Note.HandoffID)
		} else {
			w.readCount(func(count dcb.CountResult) { w.sendChain(count.Totals[0].Count, count.Position, 0) })
		}
	})
}

func (w *counterWriter) readCount(next func(dcb.CountResult)) {
	continueAfter(w, startCall(w.testCluster, w.lane.SubmitCounts, backend.CountCall{Request: &dcb.CountRequest{Items: []dcb.QueryItem{counterItem}}}), next)
}

func (w *counterWriter) appendNumber(number uint64, condition *dcb.AppendCondition) *outcome[dcb.AppendResult] {
	data := fmt.Sprint(number, w.chainID, len(w.appends))
	condition.FailIfEventsMatch.Items = []dcb.QueryItem{counterItem}
	// The second tag spreads the members over the replica sets, so that they become ready out of order.
	request := &dcb.AppendRequest{Events: []dcb.Event{{Type: "Counted", Tags: []string{"counter", data}, Data: []byte(data)}}, Condition: condition}
	if w.random.IntN(2) == 0 {
		request.IdempotencyKey = data
	}
	w.appends = append(w.appends, counterAppend{data, startCall(w.testCluster, w.lane.SubmitAppends, backend.AppendCall{Request: request})})
	return w.appends[len(w.appends)-1].outcome
}

// sendChain releases the lock behind its members, and requests it again once the first has its answer.
func (w *counterWriter) sendChain(count, after, handoffID uint64) {
	length, first := 1+w.random.Uint64N(5), len(w.appends)
	for offset := range length {
		w.lastIndex++
		link := &dcb.ChainLink{ID: w.chainID, Index: w.lastIndex, SeenCounts: []uint64{offset}, HandoffIDs: []uint64{handoffID}}
		if offset > 0 {
			link.DependsOn = []uint64{w.lastIndex - 1}
		}
		w.appendNumber(count+offset, &dcb.AppendCondition{After: after, Chain: link})
	}
	w.lane.SubmitLocks([]backend.LockCall{{Client: &w.client, Release: &dcb.LockRelease{
		ChainID: w.chainID, Name: dcb.LockName{Tag: "counter"}, LastIndex: w.lastIndex, Note: fmt.Append(nil, count+length),
	}}})
	continueAfter(w, w.appends[first].outcome, func(dcb.AppendResult) { w.startTurn() })
}

// runCounterWriters runs three chains and a plain writer during runLoad, and checks their answers against the log.
func runCounterWriters(w *workload, runLoad func()) (writers []*counterWriter) {
	for chainID := range uint64(4) {
		writer := &counterWriter{testCluster: w.testCluster, lane: w.gateways[chainID%2].backend, chainID: chainID}
		writer.client.Yield = func(uint64, dcb.LockName) {}
		writer.startTurn()
		writers = append(writers, writer)
	}
	w.afterRound = func() {
		for _, writer := range writers {
			writer.nextStep()
		}
	}
	runLoad()
	w.afterRound, w.lossRate, w.delayRate = nil, 0, 0
	w.waitUntil(func() bool {
		return !slices.ContainsFunc(writers, func(writer *counterWriter) bool {
			return slices.ContainsFunc(writer.appends, func(call counterAppend) bool { return call.answerCount == 0 })
		})
	})
	w.runFor(time.Second)
	positions := map[string]uint64{}
	for _, event := range w.readLog() {
		if counterItem.Matches(&event.Event) {
			var number int
			_, _ = fmt.Sscan(string(event.Data), &number)
			require.Equal(w.t, len(positions), number, "the event at position %d was decided on a wrong count", event.Position)
			positions[string(event.Data)] = event.Position
		}
	}
	for _, writer := range writers {
		for _, call := range writer.appends {
			if dcb.GetCode(call.err) != dcb.CodeOutcomeUnknown {
				require.Equal(w.t, positions[call.data], call.result.FirstPosition, call.err)
			}
		}
	}
	require.Greater(w.t, len(positions), 100)
	return writers
}

func TestLocksLetChainsCommitWithoutConflicts(t *testing.T) {
	skipUnderRaceDetector(t)
	// A member whose check ends before the window needs a new attempt, which fails its handoff.
	w := &workload{testCluster: startClusterWithWindow(t, 1, 6, Config{FrameInterval: time.Millisecond}, 1<<12)}
	writers := runCounterWriters(w, func() { w.runLoad(3 * time.Second) })
	for _, writer := range writers[1:] {
		require.Greater(t, len(writer.appends), 50)
		for _, call := range writer.appends {
			require.NoError(t, call.err)
		}
	}
	require.Positive(t, w.probes["gateway.handoff_awaited"])
	require.Zero(t, w.probes["gateway.lock_wait_timeout"])
}

func TestChainsKeepTheirOrderUnderFaults(t *testing.T) {
	skipUnderRaceDetector(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := &workload{testCluster: startCluster(t, seed, []int{3, 6}[seed%2], Config{FrameInterval: time.Duration(seed%3) * time.Millisecond})}
			runCounterWriters(w, func() {
				w.runLoad(time.Second)
				w.injectFaults()
			})
		})
	}
}

func TestDependentsOfARefusedOrUnknownMemberFail(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	startMember := func(index, after uint64, dependsOn ...uint64) *outcome[dcb.AppendResult] {
		return c.startAppend(&dcb.AppendRequest{Events: []dcb.Event{{Type: "Type"}}, Condition: &dcb.AppendCondition{
			FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{counterItem}}, After: after, Chain: &dcb.ChainLink{ID: 1, Index: index, DependsOn: dependsOn},
		}})
	}
	c.runAppend(&dcb.AppendRequest{Events: []dcb.Event{{Type: "Type", Tags: counterItem.Tags}}})
	var codes []dcb.Code
	for _, call := range []*outcome[dcb.AppendResult]{startMember(1, 0), startMember(2, 1, 1), startMember(3, 1), startMember(5, 1, 3, 4), startMember(6, 1, 3)} {
		_, err := call.awaitAnswer(c)
		codes = append(codes, dcb.GetCode(err))
	}
	for _, call := range []*outcome[dcb.AppendResult]{startMember(7, 1, 2), startMember(8, 1, 6)} {
		_, err := call.awaitAnswer(c)
		codes = append(codes, dcb.GetCode(err))
	}
	require.Equal(t, []dcb.Code{dcb.CodeConflict, dcb.CodeDependencyFailed, "", dcb.CodeDependencyFailed, "", dcb.CodeDependencyFailed, ""}, codes)
}

// The first member has committed, but its verdict is lost with the lease. Its key may equally be that of
// another call, at a position that the second member's counts do not cover, so that one must not commit.
func TestDependentOfAMemberThatRepeatsItsOwnCommitFails(t *testing.T) {
	h := newHarness(t)
	first := h.submitAppend(newChainMember("first", 1))
	h.acknowledgePrepares("a", "b")
	h.answerChecks(initialHead)
	require.Len(t, h.takeCommitBatch().Requests, 1)
	second := h.submitAppend(newChainMember("", 2, 1))
	h.deliverMessage("a", &protocol.LeaseExpired{Lease: firstLease})
	h.grantLease(firstLease + 1)
	h.acknowledgePrepares("a", "b")
	h.answerChecks(initialHead)
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Code: protocol.VerdictDuplicate, Position: 1001}, protocol.Verdict{Code: protocol.VerdictDependencyFailed})
	h.answerIntactKey(1001)
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Code: protocol.VerdictDependencyFailed})

	require.Equal(t, dcb.AppendResult{FirstPosition: 1001, LastPosition: 1001, Duplicate: true}, first.result)
	require.Equal(t, dcb.CodeDependencyFailed, dcb.GetCode(second.err))
	require.ErrorContains(t, second.err, "duplicate")
}
