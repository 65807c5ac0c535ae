package history

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

var unknownOutcome = dcb.Error{Code: dcb.CodeOutcomeUnknown}

func newConflict(position uint64) dcb.Error {
	return dcb.Error{Code: dcb.CodeConflict, Position: position}
}

func newLimitRefusal(count uint64, quantity int64) dcb.Error {
	return dcb.Error{Code: dcb.CodeLimitExceeded, Total: dcb.Total{Count: count, Quantity: quantity}}
}

var commitCases = []plantedCase{
	{"gap in positions", KindDensity, func(s *script, isFaulty bool) {
		s.stored[2].Position = chooseValue[uint64](isFaulty, 3, 4)
	}},
	{"decreasing timestamp", KindTimestampOrder, func(s *script, isFaulty bool) {
		s.stored[chooseValue(isFaulty, 2, 0)].Timestamp = time.Unix(1, 0)
	}},
	{"lost append", KindDurability, func(s *script, isFaulty bool) {
		s.stored = s.stored[:chooseValue(isFaulty, 3, 1)]
	}},
	{"acknowledgment of other positions", KindDurability, func(s *script, isFaulty bool) {
		request := s.newAppend("a")
		s.storeEvents(request.Events)
		s.acknowledgeAppend(request, dcb.AppendResult{FirstPosition: 4, LastPosition: chooseValue[uint64](isFaulty, 4, 5)})
	}},
	{"lost head", KindDurability, func(s *script, isFaulty bool) { s.answerHead(chooseValue[uint64](isFaulty, 3, 4)) }},
	{"changed metadata", KindUnknownEvent, func(s *script, isFaulty bool) {
		s.stored[0].Metadata = chooseValue(isFaulty, nil, map[string]string{"key": ""})
	}},
	{"partial commit", KindAtomicity, func(s *script, isFaulty bool) {
		s.storeEvents(s.refuseAppend(s.newAppend("a", "b"), unknownOutcome).Events[:chooseValue(isFaulty, 2, 1)])
	}},
	{"head inside an append", KindAtomicity, func(s *script, isFaulty bool) {
		s.storeEvents(s.refuseAppend(s.newAppend("a", "b"), unknownOutcome).Events)
		s.answerHead(chooseValue[uint64](isFaulty, 5, 4))
	}},
	{"commit of a definite refusal", KindRefusedCommit, func(s *script, isFaulty bool) {
		s.storeEvents(s.refuseAppend(s.newAppend("a"), chooseValue(isFaulty, unknownOutcome, dcb.Error{Code: dcb.CodeUnavailable})).Events)
	}},
	{"commit of a call that precedes a refusal of its key", KindRefusedCommit, func(s *script, isFaulty bool) {
		refused := s.newLimitedAppend(dcb.Limit{After: 3, MaxCount: new(uint64(0))})
		earlier, start := dcb.AppendRequest{Events: refused.Events, IdempotencyKey: refused.IdempotencyKey}, s.advanceTime()
		finish := s.BeginAppend(start, &earlier)
		s.refuseAppend(refused, newLimitRefusal(1, 1))
		s.RecordSubmission(start, chooseValue(isFaulty, s.advanceTime(), start), earlier.IdempotencyKey)
		finish(s.advanceTime(), s.storeEvents(earlier.Events), nil)
	}},
	{"resend committed again", KindIdempotency, func(s *script, isFaulty bool) {
		request := s.refuseAppend(s.commitAppend(s.newAppend("a")), unknownOutcome)
		s.storeEvents(chooseValue(isFaulty, nil, request.Events))
	}},
	{"key committed with other events", KindIdempotency, func(s *script, isFaulty bool) {
		request := s.newAppend("a")
		request.IdempotencyKey = chooseValue(isFaulty, "unused", "key0")
		s.commitAppend(request)
	}},
	{"resend without the duplicate flag", KindIdempotency, func(s *script, isFaulty bool) {
		s.acknowledgeAppend(s.commitAppend(s.newAppend("a")), dcb.AppendResult{FirstPosition: 4, LastPosition: 4, Duplicate: !isFaulty})
	}},
	{"resend conflicts with itself", KindIdempotency, func(s *script, isFaulty bool) {
		s.refuseAppend(s.commitAppend(s.newConditionalAppend(3, "a")), chooseValue(isFaulty, unknownOutcome, newConflict(4)))
	}},
	{"unused key reported as reused", KindIdempotency, func(s *script, isFaulty bool) {
		request := s.newAppend("a")
		request.IdempotencyKey = chooseValue(isFaulty, "key0", "unused")
		s.refuseAppend(request, dcb.Error{Code: dcb.CodeIdempotencyKeyReused, Position: 1})
	}},
	{"same events reported as reuse", KindIdempotency, func(s *script, isFaulty bool) {
		s.refuseAppend(s.commitAppend(s.newAppend("a")), chooseValue(isFaulty, unknownOutcome, dcb.Error{Code: dcb.CodeIdempotencyKeyReused, Position: 4}))
	}},
	{"commits in reverse order", KindRealTimeOrder, func(s *script, isFaulty bool) {
		s.isConcurrent = !isFaulty
		later := s.newAppend("a")
		result := s.storeEvents(later.Events)
		s.commitAppend(s.newAppend("b"))
		s.acknowledgeAppend(later, result)
	}},
}

var guardCases = []plantedCase{
	{"missed conflict", KindCondition, func(s *script, isFaulty bool) {
		s.commitAppend(s.newConditionalAppend(chooseValue[uint64](isFaulty, 2, 1), "c", "b"))
	}},
	{"missed conflict of a match-all query", KindCondition, func(s *script, isFaulty bool) {
		s.commitAppend(s.newConditionalAppend(chooseValue[uint64](isFaulty, 3, 2)))
	}},
	{"missed conflict after an item position", KindCondition, func(s *script, isFaulty bool) {
		request := s.newConditionalAppend(0, "a", "b")
		request.Condition.ItemAfter = chooseValue(isFaulty, []uint64{3, 2}, []uint64{2, 3})
		s.commitAppend(request)
	}},
	{"condition beyond the head", KindCondition, func(s *script, isFaulty bool) {
		s.commitAppend(s.newConditionalAppend(chooseValue[uint64](isFaulty, 3, 4), "a"))
	}},
	{"chain member with an unseen event", KindCondition, func(s *script, isFaulty bool) {
		s.commitAppend(s.newChainMember(1, 2))
		s.commitAppend(s.newAppend(chooseValue(isFaulty, "b", "a")))
		s.commitAppend(s.newChainMember(2, 3, 1))
	}},
	{"chain member with a failed dependency", KindChain, func(s *script, isFaulty bool) {
		dependency := s.refuseAppend(s.newChainMember(1, 2), unknownOutcome)
		s.storeEvents(chooseValue(isFaulty, dependency.Events, nil))
		s.commitAppend(s.newChainMember(2, 3, 1))
	}},
	{"chain member whose dependency repeated an earlier append", KindChain, func(s *script, isFaulty bool) {
		dependency := s.newChainMember(1, 2)
		s.storeEvents(dependency.Events)
		if isFaulty {
			earlier := &dcb.AppendRequest{Events: dependency.Events, IdempotencyKey: dependency.IdempotencyKey}
			s.acknowledgeAppend(earlier, dcb.AppendResult{FirstPosition: 4, LastPosition: 4})
		}
		s.acknowledgeAppend(dependency, dcb.AppendResult{FirstPosition: 4, LastPosition: 4, Duplicate: true})
		s.commitAppend(s.newChainMember(2, 3, 1))
	}},
	{"conflict with an event that does not match", KindFalseConflict, func(s *script, isFaulty bool) {
		s.refuseAppend(s.newConditionalAppend(0, "a"), newConflict(chooseValue[uint64](isFaulty, 1, 2)))
	}},
	{"conflict with an event that was read", KindFalseConflict, func(s *script, isFaulty bool) {
		s.refuseAppend(s.newConditionalAppend(1, "a"), newConflict(chooseValue[uint64](isFaulty, 3, 1)))
	}},
	{"conflict with an uncommitted event", KindFalseConflict, func(s *script, isFaulty bool) {
		s.refuseAppend(s.newConditionalAppend(1, "a"), newConflict(chooseValue[uint64](isFaulty, 3, 4)))
	}},
	{"conflict with a seen event", KindFalseConflict, func(s *script, isFaulty bool) {
		s.refuseAppend(s.newChainMember(1, chooseValue[uint64](isFaulty, 1, 2)), newConflict(3))
	}},
	{"conflict with a later append", KindRealTimeOrder, func(s *script, isFaulty bool) {
		s.isConcurrent = !isFaulty
		s.refuseAppend(s.newConditionalAppend(3, "a"), newConflict(4))
		s.commitAppend(s.newAppend("a"))
	}},
	{"count above a limit", KindLimit, func(s *script, isFaulty bool) {
		s.commitAppend(s.newLimitedAppend(dcb.Limit{After: 3, MaxCount: new(chooseValue[uint64](isFaulty, 1, 0))}))
	}},
	{"quantity above a limit", KindLimit, func(s *script, isFaulty bool) {
		s.commitAppend(s.newLimitedAppend(dcb.Limit{MaxQuantity: new(chooseValue[int64](isFaulty, 3, 2))}))
	}},
	{"quantity below a limit", KindLimit, func(s *script, isFaulty bool) {
		s.commitAppend(s.newLimitedAppend(dcb.Limit{MinQuantity: new(chooseValue[int64](isFaulty, 3, 4))}))
	}},
	{"refusal within a limit", KindFalseRefusal, func(s *script, isFaulty bool) {
		s.refuseAppend(s.newLimitedAppend(dcb.Limit{MaxCount: new(chooseValue[uint64](isFaulty, 2, 3))}), newLimitRefusal(3, 3))
	}},
	{"refusal with a wrong total", KindFalseRefusal, func(s *script, isFaulty bool) {
		s.refuseAppend(s.newLimitedAppend(dcb.Limit{MaxCount: new(uint64(1))}), newLimitRefusal(3, chooseValue[int64](isFaulty, 3, 4)))
	}},
	{"refusal with a stale total", KindRealTimeOrder, func(s *script, isFaulty bool) {
		s.refuseAppend(s.newLimitedAppend(dcb.Limit{MaxCount: new(uint64(1))}), chooseValue(isFaulty, newLimitRefusal(3, 3), newLimitRefusal(2, 2)))
	}},
	{"valid request refused as invalid", KindFalseRefusal, func(s *script, isFaulty bool) {
		s.refuseAppend(s.newAppend(chooseValue(isFaulty, "", "a")), dcb.Error{Code: dcb.CodeInvalidArgument})
	}},
	{"committed position refused as beyond the head", KindRealTimeOrder, func(s *script, isFaulty bool) {
		s.refuseAppend(s.newConditionalAppend(chooseValue[uint64](isFaulty, 4, 3)), dcb.Error{Code: dcb.CodeInvalidArgument})
	}},
}

var completePage = dcb.ReadPage{Head: 3, Position: 3}

var readCases = []plantedCase{
	{"read omits an event", KindRead, func(s *script, isFaulty bool) {
		s.answerRead(dcb.ReadRequest{}, completePage, chooseValue(isFaulty, []uint64{1, 2, 3}, []uint64{1, 3})...)
	}},
	{"read includes an event that does not match", KindRead, func(s *script, isFaulty bool) {
		s.answerRead(dcb.ReadRequest{Query: newQuery("a", chooseValue(isFaulty, "b", "c"))}, completePage, 1, 2, 3)
	}},
	{"read in the wrong direction", KindRead, func(s *script, isFaulty bool) {
		s.answerRead(dcb.ReadRequest{Backwards: !isFaulty}, completePage, 3, 2, 1)
	}},
	{"read of corrupt data", KindRead, func(s *script, isFaulty bool) {
		events := slices.Clone(s.stored)
		events[1].Data = chooseValue(isFaulty, events[1].Data, nil)
		s.answerRead(dcb.ReadRequest{}, dcb.ReadPage{Head: 3, Position: 3, Events: events})
	}},
	{"page cursor skips an event", KindRead, func(s *script, isFaulty bool) {
		s.answerRead(dcb.ReadRequest{Backwards: true}, dcb.ReadPage{Head: 3, HasMore: true, Position: chooseValue[uint64](isFaulty, 2, 1)}, 3, 2)
	}},
	{"page ends inside an append", KindRead, func(s *script, isFaulty bool) {
		position := chooseValue[uint64](isFaulty, 1, 2)
		s.answerRead(dcb.ReadRequest{}, dcb.ReadPage{Head: 3, HasMore: true, Position: position, Events: s.stored[:position]})
	}},
	{"backward page ends inside an append", KindRead, func(s *script, isFaulty bool) {
		s.answerRead(dcb.ReadRequest{Backwards: true, Query: chooseValue(isFaulty, newQuery("a"), dcb.Query{})}, dcb.ReadPage{Head: 3, HasMore: true, Position: 3}, 3)
	}},
	{"limited read returns the head", KindReadPosition, func(s *script, isFaulty bool) {
		s.answerRead(dcb.ReadRequest{Limit: 1}, dcb.ReadPage{Head: 3, Position: chooseValue[uint64](isFaulty, 1, 3)}, 1)
	}},
	{"continued read changes its head", KindReadPosition, func(s *script, isFaulty bool) {
		s.answerRead(dcb.ReadRequest{Head: chooseValue[uint64](isFaulty, 3, 1)}, completePage, 1, 2, 3)
	}},
	{"read misses an acknowledged append", KindRealTimeOrder, func(s *script, isFaulty bool) {
		s.isConcurrent = !isFaulty
		s.commitAppend(s.newAppend("a"))
		s.answerRead(dcb.ReadRequest{}, completePage, 1, 2, 3)
	}},
	{"head moves backward", KindRealTimeOrder, func(s *script, isFaulty bool) {
		s.storeEvents(s.refuseAppend(s.newAppend("a"), unknownOutcome).Events)
		s.answerHead(chooseValue[uint64](isFaulty, 3, 4))
		s.answerHead(3)
	}},
	{"wrong count", KindCount, func(s *script, isFaulty bool) {
		request := &dcb.CountRequest{Items: newQuery("a").Items, After: chooseValue[uint64](isFaulty, 0, 1)}
		s.RecordCount(s.now, s.now, request, dcb.CountResult{Position: 3, Totals: []dcb.Total{{Count: 2, Quantity: 2}}})
	}},
	{"subscription with a gap", KindSubscription, func(s *script, isFaulty bool) {
		s.deliverUpdates(dcb.SubscribeRequest{Query: newQuery("b")}, dcb.Update{Position: chooseValue[uint64](isFaulty, 1, 2)})
	}},
	{"subscription with a repetition", KindSubscription, func(s *script, isFaulty bool) {
		s.deliverUpdates(dcb.SubscribeRequest{},
			dcb.Update{Position: 1, Events: s.stored[:1]}, dcb.Update{Position: 3, Events: s.stored[chooseValue(isFaulty, 1, 0):]})
	}},
	{"update ends inside an append", KindSubscription, func(s *script, isFaulty bool) {
		s.deliverUpdates(dcb.SubscribeRequest{After: 1, Query: chooseValue(isFaulty, newQuery("b"), newQuery("a", "b"))}, dcb.Update{Position: 2, Events: s.stored[1:2]})
	}},
	{"subscription cursor moves backward", KindSubscription, func(s *script, isFaulty bool) {
		s.deliverUpdates(dcb.SubscribeRequest{After: 3}, dcb.Update{Position: chooseValue[uint64](isFaulty, 3, 1)})
	}},
	{"early caught-up marker", KindRealTimeOrder, func(s *script, isFaulty bool) {
		s.deliverUpdates(dcb.SubscribeRequest{}, dcb.Update{Position: 1, Events: s.stored[:1], CaughtUp: isFaulty})
	}},
	{"subscription from a stale head", KindRealTimeOrder, func(s *script, isFaulty bool) {
		s.deliverUpdates(dcb.SubscribeRequest{FromNow: true}, dcb.Update{Position: chooseValue[uint64](isFaulty, 3, 1)})
	}},
}

var decisionCases = []plantedCase{
	{"fenced before any other call", KindFalseRefusal, func(s *script, isFaulty bool) {
		if !isFaulty {
			s.BeginDecision(s.advanceTime(), "first", "first")
		}
		s.BeginDecision(s.advanceTime(), "first", "first")(s.advanceTime(), Outcome{}, dcb.Errorf(dcb.CodeFenced, "the key was refused"))
		s.answerDecision("first", s.storeDecision("first", 2))
	}},
	{"fenced after the commit", KindFalseRefusal, func(s *script, isFaulty bool) {
		s.answerDecision("first", s.storeDecision("first", 2))
		s.BeginDecision(s.advanceTime(), "first", "first")(s.advanceTime(), Outcome{}, dcb.Errorf(chooseValue(isFaulty, dcb.CodeUnavailable, dcb.CodeFenced), "the call failed"))
	}},
	{"decision on a stale state", KindDecisionReplay, func(s *script, isFaulty bool) {
		s.answerDecision("first", s.storeDecision("first", chooseValue[uint64](isFaulty, 2, 1)))
	}},
	{"result of another run", KindDecisionReplay, func(s *script, isFaulty bool) {
		outcome := s.storeDecision("first", 2)
		outcome.Result += chooseValue(isFaulty, "", " earlier")
		s.answerDecision("first", outcome)
	}},
	{"lost decision", KindDurability, func(s *script, isFaulty bool) {
		s.answerDecision("first", s.storeDecision("first", 2))
		s.stored = s.stored[:chooseValue(isFaulty, 4, 3)]
	}},
	{"command committed twice", KindIdempotency, func(s *script, isFaulty bool) {
		s.answerDecision("first", s.storeDecision("first", 2))
		key := chooseValue(isFaulty, "second", "first")
		s.answerDecision(key, s.storeDecision(key, 3))
	}},
	{"false refusal of a command", KindDecisionReplay, func(s *script, isFaulty bool) {
		s.commitAppend(s.newAppend("a", chooseValue(isFaulty, "a", "b")))
		s.answerDecision("first", Outcome{Result: "full", DecidedAt: 5})
	}},
	{"refusal that is true only after the call", KindRealTimeOrder, func(s *script, isFaulty bool) {
		s.isConcurrent = !isFaulty
		s.answerDecision("first", Outcome{Result: "full", DecidedAt: 5})
		s.commitAppend(s.newAppend("a", "a"))
	}},
	{"refused command committed", KindRefusedCommit, func(s *script, isFaulty bool) {
		s.commitAppend(s.newAppend("a"))
		s.BeginDecision(s.advanceTime(), "other", "other")
		s.storeDecision(chooseValue(isFaulty, "other", "first"), 3)
		s.answerDecision("first", Outcome{Result: "full", DecidedAt: 5})
	}},
	{"repeated command refused after its commit", KindIdempotency, func(s *script, isFaulty bool) {
		s.commitAppend(s.newAppend("a"))
		s.answerDecision("first", s.storeDecision("first", 3))
		s.answerDecision(chooseValue(isFaulty, "second", "first"), Outcome{Result: "full", DecidedAt: 5})
	}},
}
