// These scenarios run on one goroutine, and take many gigabytes under the race detector.

//go:build !race

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// totalsSale sends the appends of buyers who compare the total of the hot show, and fold its rarely changed prices.
type totalsSale struct {
	scenario
	latencies []time.Duration
}

var hotShowItem = dcb.QueryItem{Types: []string{soldType}, Tags: []string{"show:hot"}}

func (s scenario) buildHotPurchase() *dcb.AppendRequest {
	request := s.buildAppend("show:hot")
	request.Events[0].Type, request.Events[0].Quantity = soldType, nil
	return request
}

func startTotalsSale(s scenario) *totalsSale {
	s.clients.isRunning = true
	sale := &totalsSale{scenario: s}
	sale.submitArrivals()
	return sale
}

func (s *totalsSale) submitArrivals() {
	if !s.clients.isRunning {
		return
	}
	s.scheduleAction(s.addJitter(2*saleArrivalInterval), s.submitArrivals)
	request, startedAt := s.buildHotPurchase(), s.now
	request.IsProvisional, request.Limits = true, []dcb.Limit{{Item: hotShowItem, MaxCount: new(uint64(1 << 20))}}
	request.Condition = &dcb.AppendCondition{FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{{Types: []string{"Priced"}, Tags: hotShowItem.Tags}}}}
	lane, finish := s.getGateway().lanes[0], s.clients.history.BeginAppend(s.now, request)
	submitCall(s.cluster, lane, func(calls []backend.AppendCall) {
		calls[0].IsLight = true // Each buyer has a connection of its own.
		lane.SubmitAppends(calls)
	}, request, func(result dcb.AppendResult, err error) {
		finish(s.now, result, err)
		s.NoError(err)
		s.latencies = append(s.latencies, s.now-startedAt)
	})
}

// requireLatencies bounds the latency of the purchases that end during run.
func (s *totalsSale) requireLatencies(t *testing.T, run func()) {
	const maxLatency = 100 * time.Millisecond
	s.latencies = nil
	run()
	slices.Sort(s.latencies)
	t.Log("median", s.latencies[len(s.latencies)/2], "p99", s.latencies[len(s.latencies)*99/100], "longest", slices.Max(s.latencies))
	s.LessOrEqual(slices.Max(s.latencies), maxLatency)
}

// runMixingScenario runs script twice, with a change of leader in between.
func runMixingScenario(t *testing.T, start func(s *totalsSale) (script func())) {
	runScenario(t, append(repeatRoles(allRoles, 3), protocol.RoleGateway), func(cluster scenario) {
		s := startTotalsSale(cluster)
		script := start(s)
		script()
		leader := s.findLeader()
		s.killProcess(leader)
		s.startProcess(leader)
		s.waitForCondition("another leader is elected", func() bool { return s.findLeader() != nil })
		s.advanceTime(2 * time.Second)
		script()
		s.clients.isRunning = false
	})
}

func TestTotalsAreNotStalledByProcessesThatFoldTheShow(t *testing.T) {
	runMixingScenario(t, func(s *totalsSale) func() {
		folded := &sale{scenario: s.scenario, isIsolated: true}
		folded.startSale()
		s.advanceTime(500 * time.Millisecond)
		return func() {
			s.requireLatencies(t, func() { s.GreaterOrEqual(folded.measureGoodput(), 90, "goodput of the folds in percent") })
		}
	})
}

func (s *totalsSale) acquireHotLock(client *backend.LockClient, chainID uint64) {
	lane := s.getGateway().lanes[0]
	isGranted := false
	lane.SubmitLocks([]backend.LockCall{{
		Client: client, Request: &dcb.LockRequest{ChainID: chainID, Name: dcb.LockName{Tag: "show:hot"}, Types: hotShowItem.Types},
		Done: func(_ dcb.LockGrant, err error) { isGranted = err == nil },
	}})
	s.waitForCondition("the lock is granted", func() bool { return isGranted })
}

// appendAfterHead reads the head, and appends after decisionTime unless the show has changed since.
func (s *totalsSale) appendAfterHead(decisionTime time.Duration, link *dcb.ChainLink) error {
	head, err := waitForAnswer(s.cluster, s.submitCount(s.getGateway().lanes[0], new(dcb.CountRequest)))
	s.NoError(err)
	s.advanceTime(decisionTime)
	request := s.buildHotPurchase()
	request.Condition = &dcb.AppendCondition{FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{hotShowItem}}, After: head.Position, Chain: link}
	_, err = s.executeAppend(request)
	return err
}

func TestTotalsAreNotStalledByAHolderThatHasStopped(t *testing.T) {
	runMixingScenario(t, func(s *totalsSale) func() {
		return func() {
			client := &backend.LockClient{Yield: func(uint64, dcb.LockName) {}}
			s.acquireHotLock(client, s.random.Uint64())
			s.requireLatencies(t, func() { s.advanceTime(2 * dcb.LockYieldTimeout) })
			s.getGateway().lanes[0].SubmitLocks([]backend.LockCall{{Client: client}}) // Its stream ends.
		}
	})
}

func TestSlowHolderGetsItsAnswerBesideTotals(t *testing.T) {
	runMixingScenario(t, func(s *totalsSale) func() {
		client := &backend.LockClient{Caller: backend.Caller{MayRead: true}, Yield: func(uint64, dcb.LockName) {}}
		return func() {
			for attemptCount := 1; ; attemptCount++ {
				s.LessOrEqual(attemptCount, 4)
				link := &dcb.ChainLink{ID: s.random.Uint64(), Index: 1}
				if s.acquireHotLock(client, link.ID); s.appendAfterHead(300*time.Millisecond, link) == nil {
					return
				}
			}
		}
	})
}

// The buyers' condition names the lock of the show too, but other types.
func TestPlainWriterGetsItsAnswerBesideTotals(t *testing.T) {
	runMixingScenario(t, func(s *totalsSale) func() {
		return func() {
			for range 5 {
				for attemptCount := 1; s.appendAfterHead(20*time.Millisecond, nil) != nil; attemptCount++ {
					s.Less(attemptCount, 6)
				}
			}
		}
	})
}
