package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/lane"
	"github.com/wildgate/tagstore/internal/cluster/sequencer"
)

// handover is when a lock passes from one chain to the next.
type handover string

const (
	afterResults handover = "after-results"
	afterCommit  handover = "after-commit"
	afterVerdict handover = "after-verdict"
	tentatively  handover = "tentative"
)

// sharedItem is one tag that several processes write, each through its own lock requests.
type sharedItem struct {
	scenario
	handover handover
	// clientDelay is the time from a gateway's answer to the arrival of the client's next call.
	clientDelay time.Duration
	// queues holds the arrival times of the commands that wait for the lock, by process.
	queues    [16][]time.Duration
	latencies []time.Duration
}

// runCommands waits until commandCount commands, which arrive at random, have committed at their first attempt.
func (i *sharedItem) runCommands(commandCount int, meanInterval time.Duration) {
	for range commandCount {
		i.advanceTime(time.Duration(i.random.ExpFloat64() * float64(meanInterval)))
		process := i.random.IntN(len(i.queues))
		if i.queues[process] = append(i.queues[process], i.now); len(i.queues[process]) == 1 {
			i.requestLock(process)
		}
	}
	i.waitForCondition("all commands have committed", func() bool { return len(i.latencies) == commandCount })
	slices.Sort(i.latencies)
}

func (i *sharedItem) requestLock(process int) {
	lanes := i.listLanes()
	h := &lockHolder{cluster: i.cluster, lane: lanes[process%len(lanes)], request: dcb.LockRequest{
		ChainID: i.random.Uint64() | 1, Name: dcb.LockName{Tag: "promo"}, NoteFormat: 1,
		AcceptsHandoff: i.handover == tentatively || i.handover == afterVerdict, AwaitsVerdict: i.handover == afterVerdict,
	}}
	h.client.Yield = func(uint64, dcb.LockName) {}
	h.useLock = func() {
		arrivals := i.queues[process]
		i.queues[process] = nil
		for index, arrival := range arrivals {
			i.awaitCommit(h.sendMember("promo"), func() {
				if i.latencies = append(i.latencies, i.now-arrival); index == len(arrivals)-1 {
					i.scheduleAction(i.addJitter(i.clientDelay), h.releaseLock)
				}
			})
		}
		if i.handover != afterResults {
			h.releaseLock()
		}
	}
	h.requestLock(i.clientDelay)
}

func (i *sharedItem) awaitCommit(answer *outcome[dcb.AppendResult], action func()) {
	if errors.Is(answer.err, errUnanswered) {
		i.scheduleAction(time.Millisecond/2, func() { i.awaitCommit(answer, action) })
		return
	}
	i.NoError(answer.err)
	action()
}

func TestHandoversCauseNoConflictAndNeedNoTimeout(t *testing.T) {
	for _, kind := range []handover{afterResults, afterCommit, tentatively} {
		t.Run(string(kind), func(t *testing.T) {
			runScenario(t, listSeparateRoles(3, 3, 3), func(s scenario) {
				(&sharedItem{scenario: s, handover: kind, clientDelay: time.Millisecond}).runCommands(60, 4*time.Millisecond)
				s.Equal(kind == tentatively, s.counters["gateway.handoff_awaited"] > 0)
				for _, timeout := range []string{"lock_revoked", "lock_handoff_timeout", "lock_grant_resent", "lock_append_waited"} {
					s.Zero(s.counters[timeout], timeout)
				}
			})
		})
	}
}

func TestChangeOfLeaderCutsNoChain(t *testing.T) {
	for name, test := range map[string]struct {
		kind         handover
		changeLeader func(s scenario)
	}{
		"Transfer": {afterVerdict, func(s scenario) { s.startHandover(s.findLeader().process) }},
		"Pause":    {afterCommit, func(s scenario) { s.scheduleAction(600*time.Millisecond, s.findLeader().process.pauseProcess()) }},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, listSeparateRoles(3, 3, 3), func(s scenario) {
				for range 6 {
					previous := s.findLeader()
					s.scheduleAction(s.addJitter(50*time.Millisecond), func() { test.changeLeader(s) })
					(&sharedItem{scenario: s, handover: test.kind, clientDelay: time.Millisecond}).runCommands(40, 4*time.Millisecond)
					s.waitUntilConverged()
					s.NotSame(previous, s.findLeader())
				}
			})
		})
	}
}

// BenchmarkHandover reports simulated latencies on one promo code, in a cluster with round trips of 3 ms.
func BenchmarkHandover(b *testing.B) {
	for _, rate := range []time.Duration{10, 40, 80, 160, 1000} {
		for _, kind := range []handover{afterResults, afterCommit, tentatively} {
			b.Run(fmt.Sprintf("rate=%d/%s", rate, kind), func(b *testing.B) {
				s := scenario{newCluster(1, nil), require.New(b)}
				s.settings = settings{
					nodeRoles: listSeparateRoles(3, 6, 8), partitionCount: 8, laneCount: 1,
					gateway:        lane.Config{FrameInterval: 2 * time.Millisecond, MaxEpochWait: 5 * time.Millisecond},
					sequencer:      sequencer.Config{WindowCapacity: 4096},
					networkLatency: 1500 * time.Microsecond, syncLatency: 4 * time.Millisecond, flushDelay: 200 * time.Microsecond,
				}
				item := &sharedItem{scenario: s, handover: kind, clientDelay: 5 * time.Millisecond}
				s.NoError(s.runScript(func() {
					s.waitUntilConverged()
					for _, p := range s.listProcesses() {
						s.demandProgress(p)
					}
					item.runCommands(1000, time.Second/rate)
				}).Err)
				b.ReportMetric(item.latencies[len(item.latencies)/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(item.latencies[len(item.latencies)*99/100].Seconds()*1000, "p99-ms")
			})
		}
	}
}
