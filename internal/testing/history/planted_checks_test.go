package history

import "github.com/wildgate/tagstore/dcb"

func (s *script) answerCheck(request dcb.CheckRequest, result dcb.CheckResult) {
	s.BeginCheck(s.advanceTime(), &request)(s.advanceTime(), result, nil)
}

// newProvisionalAppend returns an append of tag "a" that its first limit refuses from head 3. Its second limit is on tag "b".
func (s *script) newProvisionalAppend() *dcb.AppendRequest {
	request := s.newLimitedAppend(dcb.Limit{MaxCount: new(uint64(2))})
	request.IsProvisional, request.Limits = true, append(request.Limits, dcb.Limit{Item: newQuery("b").Items[0], MaxCount: new(uint64(9))})
	return request
}

// buildReport returns the refusal of newProvisionalAppend at a head with 2 events of tag "a".
func buildReport(position, secondCount uint64) dcb.Error {
	return dcb.Error{
		Code: dcb.CodeLimitExceeded, Position: position, Total: dcb.Total{Count: 3, Quantity: 3},
		Totals: []dcb.Total{{Count: 2, Quantity: 2}, {Count: secondCount, Quantity: int64(secondCount)}},
	}
}

// commitAfter begins an append, calls refuse with its key, and then commits the append.
func (s *script) commitAfter(refuse func(key string)) {
	request, start := s.newAppend("c"), s.advanceTime()
	s.BeginAppend(start, request)
	s.RecordSubmission(start, start, request.IdempotencyKey)
	refuse(request.IdempotencyKey)
	s.storeEvents(request.Events)
}

var checkCases = []plantedCase{
	{"commit below minCount", KindLimit, func(s *script, isFaulty bool) {
		s.commitAppend(s.newLimitedAppend(dcb.Limit{MinCount: new(chooseValue[uint64](isFaulty, 3, 4))}))
	}},
	{"check passes an exceeded limit", KindLimit, func(s *script, isFaulty bool) {
		s.answerCheck(dcb.CheckRequest{Limits: s.newLimitedAppend(dcb.Limit{MaxCount: new(chooseValue[uint64](isFaulty, 2, 1))}).Limits}, dcb.CheckResult{Position: 3})
	}},
	{"check passes a conflict", KindCondition, func(s *script, isFaulty bool) {
		s.answerCheck(dcb.CheckRequest{Condition: s.newConditionalAppend(chooseValue[uint64](isFaulty, 3, 1), "a").Condition}, dcb.CheckResult{Position: 3})
	}},
	{"check at a stale head", KindRealTimeOrder, func(s *script, isFaulty bool) {
		s.answerCheck(dcb.CheckRequest{}, dcb.CheckResult{Position: chooseValue[uint64](isFaulty, 3, 1)})
	}},
	{"check misses its key", KindIdempotency, func(s *script, isFaulty bool) {
		s.answerCheck(dcb.CheckRequest{IdempotencyKey: chooseValue(isFaulty, "other", "key1")}, dcb.CheckResult{Position: 3})
	}},
	{"check reports other positions", KindIdempotency, func(s *script, isFaulty bool) {
		s.answerCheck(dcb.CheckRequest{IdempotencyKey: "key1"}, dcb.CheckResult{Key: dcb.KeyStatus{Committed: true, FirstPosition: 2, LastPosition: chooseValue[uint64](isFaulty, 3, 2)}})
	}},
	{"commit after a passed check", KindRefusedCommit, func(s *script, isFaulty bool) {
		s.commitAfter(func(key string) {
			s.answerCheck(dcb.CheckRequest{IdempotencyKey: chooseValue(isFaulty, "", key)}, dcb.CheckResult{Position: 3})
		})
	}},
	{"commit after a failure that is not provisional", KindRefusedCommit, func(s *script, isFaulty bool) {
		s.commitAfter(func(key string) {
			request := s.newProvisionalAppend()
			request.IdempotencyKey, request.IsProvisional = key, !isFaulty
			s.refuseAppend(request, buildReport(3, 1))
		})
	}},
	{"totals of two positions", KindCount, func(s *script, isFaulty bool) {
		s.refuseAppend(s.newProvisionalAppend(), buildReport(3, chooseValue[uint64](isFaulty, 1, 0)))
	}},
	{"totals of a stale head", KindRealTimeOrder, func(s *script, isFaulty bool) {
		s.commitAppend(s.newAppend("c"))
		s.refuseAppend(s.newProvisionalAppend(), buildReport(chooseValue[uint64](isFaulty, 4, 3), 1))
	}},
	{"totals beside a conflict", KindCondition, func(s *script, isFaulty bool) {
		request := s.newProvisionalAppend()
		request.Condition = s.newConditionalAppend(0, chooseValue(isFaulty, "c", "b")).Condition
		s.refuseAppend(request, buildReport(3, 1))
	}},
	{"count includes the position of before", KindCount, func(s *script, isFaulty bool) {
		count := chooseValue[uint64](isFaulty, 1, 2)
		request := &dcb.CountRequest{Items: newQuery("a").Items, Before: 3}
		s.RecordCount(s.advanceTime(), s.advanceTime(), request, dcb.CountResult{Position: count + 1, Totals: []dcb.Total{{Count: count, Quantity: int64(count)}}})
	}},
	{"count ends earlier than before", KindRealTimeOrder, func(s *script, isFaulty bool) {
		s.RecordCount(s.advanceTime(), s.advanceTime(), &dcb.CountRequest{Before: chooseValue[uint64](isFaulty, 2, 3)}, dcb.CountResult{Position: 1})
	}},
}
