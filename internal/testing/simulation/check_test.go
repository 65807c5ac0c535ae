package simulation

import (
	"testing"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// startUnrecordedRun submits a run that must not commit.
func (s scenario) startUnrecordedRun(request *dcb.AppendRequest) *outcome[dcb.AppendResult] {
	lane := s.getGateway().lanes[0]
	return submitCall(s.cluster, lane, lane.SubmitAppends, request, func(dcb.AppendResult, error) {})
}

func (s scenario) startCheck(request *dcb.CheckRequest) *outcome[dcb.CheckResult] {
	lane := s.getGateway().lanes[0]
	return submitCall(s.cluster, lane, lane.SubmitChecks, request, func(dcb.CheckResult, error) {})
}

// replaceLeaderBeforeVerdict loses the verdict of the next request, whose entry has committed, and restarts that leader.
func (s scenario) replaceLeaderBeforeVerdict() {
	withheld := interceptMessages(s, func(_ protocol.NodeID, reply *protocol.VerdictBatch) bool { return reply.Verdicts.Len() > 0 })
	s.waitForCondition("a verdict is sent", func() bool { return len(*withheld) > 0 })
	leader := s.findLeader()
	s.killProcess(leader)
	s.network.intercept = nil
	s.startProcess(leader)
}

func TestOnlyTheCheckEndsACallAcrossChangesOfLeader(t *testing.T) {
	runScenario(t, append(repeatRoles(allRoles, 3), protocol.RoleGateway), func(s scenario) {
		show, customer := dcb.QueryItem{Tags: []string{"show"}}, dcb.QueryItem{Tags: []string{"show", "customer"}}
		newRun := func(quantity int64, tags ...string) *dcb.AppendRequest {
			run := s.buildAppend(tags...)
			run.Events[0].Quantity, run.IsProvisional, run.FenceToken, run.CallScope, run.CallID = &quantity, true, dcb.NewFenceToken(0), 1, 1
			run.Limits = []dcb.Limit{{Item: show, MaxQuantity: new(int64(100))}, {Item: customer, MaxCount: new(uint64(6))}}
			return run
		}
		s.requireCommit(newRun(30, "show", "customer"))
		// The sale exceeds the conflict window, so each total has a part from a partition.
		for range 70 {
			s.requireCommit(newRun(1, "show"))
		}
		retried, refused := newRun(2, "show", "customer"), newRun(2, "show")
		answer := s.startUnrecordedRun(retried)
		s.replaceLeaderBeforeVerdict()
		_, err := waitForAnswer(s.cluster, answer)
		s.Equal(dcb.CodeLimitExceeded, dcb.GetCode(err))
		s.Equal([]dcb.Total{{Count: 71, Quantity: 100}, {Count: 1, Quantity: 30}}, dcb.ConvertError(err).Totals)
		s.EqualValues(71, dcb.ConvertError(err).Position)

		s.waitUntilConverged()
		check := &dcb.CheckRequest{Limits: []dcb.Limit{{Item: show, MinQuantity: new(int64(99))}}, IdempotencyKey: refused.IdempotencyKey, CallScope: 1, CallID: 1}
		checked := s.startCheck(check)
		s.replaceLeaderBeforeVerdict()
		result, err := waitForAnswer(s.cluster, checked)
		s.NoError(err)
		s.Equal(dcb.CheckResult{Position: 71}, result)

		s.waitUntilConverged()
		s.requireCommit(newRun(-10, "show"))
		_, err = waitForAnswer(s.cluster, s.startUnrecordedRun(refused))
		s.Equal(dcb.CodeFenced, dcb.GetCode(err), "a delayed run, whose limits hold after the refund")
		check.IdempotencyKey = retried.IdempotencyKey
		_, err = waitForAnswer(s.cluster, s.startCheck(check))
		s.Equal([]dcb.Total{{Count: 72, Quantity: 90}}, dcb.ConvertError(err).Totals)
		s.requireCommit(retried)
		result, err = waitForAnswer(s.cluster, s.startCheck(check))
		s.NoError(err)
		s.Equal(dcb.CheckResult{Key: dcb.KeyStatus{Committed: true, FirstPosition: 73, LastPosition: 73}}, result)
	})
}

func TestSharedLookupsFindAChangeInAnyPartitionAcrossAChangeOfLeader(t *testing.T) {
	runScenario(t, append(repeatRoles(allRoles, 3), protocol.RoleGateway), func(s scenario) {
		for _, tags := range [][]string{nil, {"show"}, {"show", "venue"}} {
			change := s.buildAppend("show", "venue")
			change.Events[0].Type = "Priced"
			changed, err := s.executeAppend(change)
			s.NoError(err)
			s.requireCommit(s.buildTaggedAppend(100, 1)) // The change leaves the conflict window.
			query, sharedCount := dcb.Query{Items: []dcb.QueryItem{{Types: []string{"Priced"}, Tags: tags}}}, s.counters["gateway.total_shared"]
			var answers []*outcome[dcb.AppendResult]
			for index := range uint64(8) {
				request := s.buildAppend("show")
				request.Condition = &dcb.AppendCondition{FailIfEventsMatch: query, After: changed.LastPosition - index%2}
				answers = append(answers, s.submitAppend(s.getGateway().lanes[0], request))
			}
			s.replaceLeaderBeforeVerdict()
			for index, answer := range answers {
				_, err := waitForAnswer(s.cluster, answer)
				s.Equal([]dcb.Code{"", dcb.CodeConflict}[index%2], dcb.GetCode(err), "tags %v", tags)
			}
			s.Greater(s.counters["gateway.total_shared"], sharedCount)
			s.waitUntilConverged()
		}
	})
}
