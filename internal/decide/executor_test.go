package decide

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

const unlimited = 1 << 30

func TestChainNeedsNoReadAndOmitsKnownNarrowItems(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	for _, customer := range []string{"a", "first", "a"} {
		h.submitSale(unlimited, "show", customer+"+show")
	}
	members := takeRequests[*Append](h)
	require.Empty(t, h.requests)
	require.Equal(t, []uint64{10}, getCondition(members[1]).ItemAfter)
	returning := getCondition(members[2])
	require.Equal(t, []uint64{10, 10}, returning.ItemAfter)
	require.Equal(t, []uint64{2, 1}, returning.Chain.SeenCounts)
	require.Equal(t, []uint64{members[1].index, members[0].index}, returning.Chain.DependsOn)
}

// passCheck answers a member without events at head.
func (h *harness) passCheck(m *Append, head uint64) {
	require.True(h.t, m.isCheck())
	m.Result = dcb.AppendResult{FirstPosition: head + 1, LastPosition: head}
	h.completeRequest(m)
}

func TestRefusalIsAMemberOnWhichNothingDepends(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.submitSale(unlimited, "show")
	refused := h.submitSale(2, "show", "a+show")
	h.submitSale(unlimited, "show")
	members := takeRequests[*Append](h)
	check, next := getCondition(members[1]).Chain, getCondition(members[2]).Chain
	require.Equal(t, []uint64{members[0].index}, check.DependsOn)
	require.Equal(t, check.DependsOn, next.DependsOn)
	require.Equal(t, check.Index, next.Follows)
	h.commitAppend(members[0], 12)
	require.NotContains(t, h.answered, refused)
	h.passCheck(members[1], 14)
	require.Equal(t, Answer{Verdict: Refused, Result: 2, DecidedAt: 14, ExecutionCount: 1}, refused.Answer)
	require.Empty(t, h.requests)
}

func TestRefusalBehindAFailedMemberRunsAgain(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.submitSale(unlimited, "show")
	command := h.submitSale(2, "show")
	members := takeRequests[*Append](h)
	h.failAppend(members[0], dcb.CodeInvalidArgument)
	h.failAppend(members[1], dcb.CodeDependencyFailed)
	h.commitAppend(takeRequest[*Append](h), 11)
	require.Equal(t, Committed, command.Answer.Verdict)
}

func TestRefusalFencesOnlyAKeyThatMayBeUsed(t *testing.T) {
	for keyMayBeUsed, expectedKey := range map[bool]string{false: "", true: "2"} {
		h := newHarness(t)
		h.loadShow()
		command := h.newSale(1, "show")
		command.KeyMayBeUsed = keyMayBeUsed
		h.Submit(command)
		h.flushAll()
		check := takeRequest[*Append](h)
		require.Equal(t, expectedKey, check.request.IdempotencyKey)
		h.passCheck(check, 20)
		require.Equal(t, Answer{Verdict: Refused, Result: 1, DecidedAt: 20, ExecutionCount: 1}, command.Answer)
		require.Empty(t, h.requests)
	}
}

func TestConflictOutsideTheRouteNeitherLocksNorReadsIt(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.submitSale(unlimited, "show", "a+show", "promo")
	h.grantLock(dcb.LockGrant{Position: 10})
	conflicting := takeRequest[*Append](h)
	takeRequest[*Release](h)
	conflicting.Err = &dcb.Error{Code: dcb.CodeConflict, ItemIndex: 1}
	h.completeRequest(conflicting)
	require.Equal(t, "promo", takeRequest[*Acquisition](h).Request.Name.Tag)
	h.submitSale(unlimited, "show")
	takeRequest[*Append](h)
	require.Empty(t, h.requests)
}

func TestCommandWithoutAQuorumStaysOutsideTheChain(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.submitSale(unlimited, "show", "down+show")
	h.failAppend(takeRequest[*Append](h), dcb.CodeUnavailable)
	h.time += minRetryDelay
	h.flushAll()
	failing := takeRequest[*Lookup](h)
	require.ElementsMatch(t, []string{"show", "down"}, failing.Request.RequiredTags)
	failing.Err = &dcb.Error{Code: dcb.CodeUnavailable}
	h.completeRequest(failing)

	command := h.newSale(unlimited, "show")
	command.Value = sale{[]string{"order", "show"}, unlimited}
	h.Submit(command)
	h.flushAll()
	h.completeRequest(takeRequest[*Lookup](h))
	second := takeRequest[*Lookup](h)
	require.Contains(t, second.Request.RequiredTags, "order", "only the run reveals this tag")
	h.completeRequest(second)
	require.Empty(t, getCondition(takeRequest[*Append](h)).Chain.DependsOn)
}

func TestDecisionBehindACutNeedsNoReadOfItsNarrowItem(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.submitSale(unlimited, "show", "a+show")
	h.failAppend(takeRequest[*Append](h), dcb.CodeDependencyFailed)
	second := takeRequest[*Append](h)
	require.Len(t, getCondition(second).ItemAfter, 1)

	// During the next delay, a command that does not select the narrow item writes it.
	h.failAppend(second, dcb.CodeOverloaded)
	other := h.newSale(unlimited, "show")
	other.Value = sale{[]string{"a", "show"}, unlimited}
	h.Submit(other)
	h.flushAll()
	h.commitAppend(takeRequest[*Append](h), 11)
	h.time += minRetryDelay
	h.flushAll()
	takeRequest[*Read](h)
	require.Empty(t, h.requests)
}

func TestCheckThatPassesCutsNoLaterHandoffOfTheSameState(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.submitSale(0, "show", "promo")
	h.grantLock(dcb.LockGrant{Note: dcb.LockNote{Data: h.encodeCount("promo", 7), HandoffID: 5}})
	check := takeRequest[*Append](h)
	h.submitSale(unlimited, "show", "promo")
	h.grantLock(dcb.LockGrant{Note: dcb.LockNote{Data: h.encodeCount("promo", 7), HandoffID: 6}})
	purchase := takeRequest[*Append](h)
	require.Equal(t, []uint64{0, 6}, getCondition(purchase).Chain.HandoffIDs)
	h.passCheck(check, 20)
	require.False(t, purchase.isCut)
}

func TestWindowFollowsTheRateOfSuccesses(t *testing.T) {
	var w window
	for range 50_000 - 1 {
		w.addBusyTime(20 * time.Microsecond)
		w.recordSuccess()
	}
	require.InDelta(t, minWindowSize+50_000*targetLatency.Seconds(), w.getSize(), 1)
	w.addBusyTime(time.Minute)
	require.Equal(t, minWindowSize, w.getSize())
}

func TestWindowKeepsItsSizeWhileNoAppendIsInFlight(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.submitSale(unlimited, "show")
	h.commitAppend(takeRequest[*Append](h), 11)
	h.submitSale(unlimited, "show", "promo")
	h.time += 2 * targetLatency
	h.flushAll()
	require.Equal(t, minWindowSize+1, h.scheduler.window.getSize())
}

func TestSaturatedStoreIsSharedInProportionToArrivals(t *testing.T) {
	const capacityPerMillisecond = 60
	var windows [2]window
	var inFlightCounts, successCounts [2]int
	var queue []int
	for range 5000 {
		for owner, arrivalCount := range []int{20, 60} {
			windows[owner].addBusyTime(time.Millisecond)
			for range arrivalCount {
				if windows[owner].recordArrival(); inFlightCounts[owner] < windows[owner].getSize() {
					inFlightCounts[owner]++
					queue = append(queue, owner)
				}
			}
		}
		for _, owner := range queue[:capacityPerMillisecond] {
			windows[owner].recordSuccess()
			inFlightCounts[owner]--
			successCounts[owner]++
		}
		queue = queue[capacityPerMillisecond:]
	}
	require.InEpsilon(t, 3*successCounts[0], successCounts[1], 0.15)
}

// startStarvingDecision cuts one sale of "show" until it starves.
func startStarvingDecision(t *testing.T) *harness {
	h := newHarness(t)
	h.loadShow()
	h.submitSale(unlimited, "show")
	for range starvingCutCount {
		h.failAppend(takeRequest[*Append](h), dcb.CodeDependencyFailed)
	}
	return h
}

func TestStarvingDecisionClosesItsRouteUntilItFinishes(t *testing.T) {
	h := startStarvingDecision(t)
	h.submitSale(unlimited, "show")
	h.commitAppend(takeRequest[*Append](h), 11)
	takeRequest[*Append](h)
}

func TestClosedRouteRefusesCommandsOnlyWithAFullWindow(t *testing.T) {
	h := startStarvingDecision(t)
	h.assumeOverload()
	h.submitSale(unlimited, "show")
	h.time += maxQueueDelay + 1
	for range minWindowSize - 2 {
		require.NoError(t, h.submitSale(unlimited, "show").Answer.Err)
	}
	require.Equal(t, ErrOverloaded, h.submitSale(unlimited, "show").Answer.Err)
}

func TestRunIsDiscardedIfItsStateIsCutDuringTheBatch(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.submitSale(unlimited, "show")
	failed, command := takeRequest[*Append](h), h.newSale(unlimited, "show")
	h.Submit(command)
	h.Flush(0).Batch.Evaluate(h)
	h.failAppend(failed, dcb.CodeInvalidArgument)
	h.commitAppend(takeRequest[*Append](h), 11)
	require.Equal(t, 1, command.Answer.Result)
}

func TestHandoffReplacesAReadAndIsPassedOn(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.submitSale(unlimited, "show", "promo")
	require.True(t, h.grantLock(dcb.LockGrant{Note: dcb.LockNote{Data: h.encodeCount("promo", 7), HandoffID: 5}}).Request.AcceptsHandoff)
	require.IsType(t, &Append{}, h.requests[0], "the release must follow the append")
	m, release := takeRequest[*Append](h), takeRequest[*Release](h).Request
	require.Equal(t, []uint64{0, 5}, getCondition(m).Chain.HandoffIDs)
	require.Equal(t, m.index, release.LastIndex)
	require.Equal(t, h.encodeCount("promo", 8), release.Note)

	h.failAppend(m, dcb.CodeDependencyFailed)
	require.True(t, takeRequest[*Acquisition](h).Request.AwaitsVerdict, "the next handoff may depend on the same failure")
}

func TestRefusalDependsOnItsHandoff(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	command := h.newSale(7, "promo", "show")
	command.RouteIndex = 1
	h.Submit(command)
	h.flushAll()
	h.grantLock(dcb.LockGrant{Note: dcb.LockNote{Data: h.encodeCount("promo", 7), HandoffID: 5}})
	require.Empty(t, h.answered)
	require.Equal(t, []uint64{5, 0}, getCondition(takeRequest[*Append](h)).Chain.HandoffIDs)
}

func TestNoteOfAnotherItemIsIgnored(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.submitSale(unlimited, "show", "promo")
	h.grantLock(dcb.LockGrant{ChangedAt: 9, Position: 12, Note: dcb.LockNote{Data: h.encodeCount("promo+other", 7), Position: 9}})
	require.Equal(t, []uint64{0}, takeRequest[*Read](h).Request.ItemAfter)
}

// The grant reports a change that is the chain's own, while the chain's next member is still in flight.
func TestGrantKeepsTheWritesInFlight(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.submitSale(unlimited, "show")
	h.submitSale(unlimited, "show")
	inFlight := takeRequests[*Append](h)
	h.items.cache.findEntry(newItem("show")).contendedUntil = contentionDuration
	h.submitSale(unlimited, "show")
	h.grantLock(dcb.LockGrant{ChangedAt: 11, Position: 11})
	require.Equal(t, []uint64{inFlight[1].index}, getCondition(takeRequest[*Append](h)).Chain.DependsOn)
}

func TestYieldServesTheWaitersAndQueuesLaterDecisions(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.items.cache.findEntry(newItem("show")).contendedUntil = contentionDuration
	h.submitSale(unlimited, "show")
	a := h.grantLock(dcb.LockGrant{ChangedAt: 10, Position: 10})
	h.submitSale(unlimited, "show")
	members := takeRequests[*Append](h)
	require.Len(t, members, 2)
	require.Empty(t, h.requests, "the lock of a route is kept while nobody waits")

	h.Yield(a.Request.ChainID, a.Request.Name)
	h.submitSale(unlimited, "show")
	require.Equal(t, members[1].index, takeRequest[*Release](h).Request.LastIndex)
	takeRequest[*Acquisition](h)
	require.Empty(t, h.requests)
}

// The member in flight may be waiting for a lock whose holder waits for the promo code.
func TestLockIsReleasedWhileADecisionWaitsForAReply(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.submitSale(unlimited, "show")
	takeRequest[*Append](h)
	h.items.cache.findEntry(newItem("show")).staleAt = h.clock
	h.submitSale(unlimited, "show", "promo")
	h.grantLock(dcb.LockGrant{MustYield: true})
	takeRequest[*Release](h)
	require.Empty(t, h.requests)
}

func TestSnapshotSavesTheHistoryAndTheFilterIsRebuilt(t *testing.T) {
	previous, h := newHarness(t), newHarness(t)
	previous.loadShow()
	snapshot, exists := previous.ExportSnapshot(newItem("show"))
	require.True(t, exists)
	h.submitSale(unlimited, "other")
	takeRequest[*Read](h)
	h.ImportSnapshot(newItem("show"), Snapshot{Data: h.encodeCount("show", minKeptEventCount), Position: snapshot.Position})
	h.submitSale(unlimited, "show", "first+show")
	reads := takeRequests[*Read](h)
	require.Len(t, reads, 2, "the filter's gap, and the show with the customer of whom the filter knows nothing yet")
	require.Equal(t, []uint64{10, 0}, reads[1].Request.ItemAfter)
	require.Zero(t, reads[1].Request.Head, "the previous owner has written after the position that this one has seen")
	for _, read := range slices.Backward(reads) {
		read.Page = dcb.ReadPage{Events: []dcb.SequencedEvent{newEvent(10, "first", "show")}, Head: 10, Position: 10}
		h.completeRequest(read)
	}
	h.submitSale(unlimited, "show", "second+show")
	require.Len(t, takeRequests[*Append](h), 2)
	require.Empty(t, h.requests)
}

func TestQueueDelayRefusesNewCommands(t *testing.T) {
	h := newHarness(t)
	h.assumeOverload()
	h.loadShow()
	for range minWindowSize + 1 {
		h.Submit(h.newSale(unlimited, "show"))
	}
	h.flushAll()
	members := takeRequests[*Append](h)
	require.Len(t, members, minWindowSize)
	h.time += maxQueueDelay + 1
	h.flushAll()
	require.Equal(t, ErrOverloaded, h.submitSale(unlimited, "show").Answer.Err)

	for _, m := range members {
		m.Err = &dcb.Error{Code: dcb.CodeDependencyFailed}
		h.Complete(m)
	}
	h.flushAll()
	require.Len(t, takeRequests[*Append](h), minWindowSize)
}

func TestBacklogOfOneRouteTakesNoLocksAndDelaysNoOtherRoute(t *testing.T) {
	h := newHarness(t)
	h.assumeOverload()
	for range minWindowSize {
		h.Submit(h.newSale(unlimited, "loading"))
	}
	deferred := h.submitSale(unlimited, "loading", "promo")
	require.Empty(t, takeRequests[*Acquisition](h))
	load := takeRequest[*Read](h)
	h.time = maxQueueDelay + 1
	require.Equal(t, ErrOverloaded, h.submitSale(unlimited, "loading").Answer.Err)
	h.loadShow()

	h.completeRequest(load)
	require.Empty(t, takeRequests[*Acquisition](h))
	h.commitAppend(takeRequests[*Append](h)[0], 11)
	require.Equal(t, deferred.Items[1].Tags[0], takeRequest[*Acquisition](h).Request.Name.Tag)
}

func TestNarrowItemIsAdvancedAfterAnotherWriterHeldItsRoute(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.submitSale(unlimited, "show", "first+show")
	member := takeRequest[*Append](h)
	h.submitSale(unlimited, "show", "first+show")
	conflicting := takeRequest[*Append](h)
	h.commitAppend(member, 11)
	h.failAppend(conflicting, dcb.CodeConflict)
	h.grantLock(dcb.LockGrant{ChangedAt: 12, Position: 12, MustYield: true})
	// This command waits for the next grant.
	h.submitSale(unlimited, "show", "first+show")
	for _, read := range takeRequests[*Read](h) {
		read.Page = dcb.ReadPage{Events: []dcb.SequencedEvent{newEvent(12, "first", "show")}, Head: 12, Position: 12}
		h.completeRequest(read)
	}
	member = takeRequest[*Append](h)

	// The commit refreshes both items during its call. Only then does the other writer append.
	h.commitAppend(member, 13)
	foreign := newEvent(14, "first", "show")
	h.grantLock(dcb.LockGrant{ChangedAt: 14, Position: 14, Missed: &dcb.ReadPage{Events: []dcb.SequencedEvent{foreign}, Head: 14, Position: 14}})
	member = takeRequest[*Append](h)
	require.Equal(t, []uint64{14, 14}, getCondition(member).ItemAfter, "an append on the narrow state at position 13 would conflict")
	require.Equal(t, 6, getNarrowCount(member), "the events at positions 10 to 14, and that of the member")
}

// Otherwise two commands that read each other's item would depend on each other's failing member for ever.
func TestCutRemovesTheWritesOfAMemberThatOnlyReadTheItem(t *testing.T) {
	h := newHarness(t)
	h.SetPeerCount(0)
	for _, written := range []string{"first", "second"} {
		command := h.newSale(unlimited, "first", "second")
		command.Value = sale{capacity: unlimited, tags: []string{written}}
		h.Submit(command)
	}
	h.flushAll()
	h.answerRead(9)
	members := takeRequests[*Append](h)
	require.Equal(t, []uint64{members[0].index}, members[1].dependsOn)

	h.failAppend(members[0], dcb.CodeDependencyFailed)
	repeated := takeRequest[*Append](h)
	require.Empty(t, repeated.dependsOn)
	h.failAppend(members[1], dcb.CodeDependencyFailed)
	require.Equal(t, []uint64{repeated.index}, takeRequest[*Append](h).dependsOn)
}
