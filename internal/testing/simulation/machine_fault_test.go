// These scenarios run on one goroutine, so the race detector would only slow them.

//go:build !race

package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/cluster/lane"
	"github.com/wildgate/tagstore/internal/cluster/sequencer"
)

// See journal/planned-handover.md.

// runPacedScenario runs script on small machines with round trips of 3 ms. They are enough for paced epochs and feed polls.
func runPacedScenario(t testing.TB, seed uint64, script func(s scenario)) {
	s := scenario{newCluster(seed, nil), require.New(t)}
	s.settings = settings{
		nodeRoles: listSeparateRoles(5, 15, 3), partitionCount: 10, laneCount: 1, trustsAcknowledgments: true,
		gateway:        lane.Config{FrameInterval: time.Millisecond, MaxEpochWait: 5 * time.Millisecond},
		sequencer:      sequencer.Config{WindowCapacity: 4096},
		replica:        blockstore.Config{MemoryBytes: 16 << 20, SegmentBytes: 1 << 20},
		networkLatency: 1500 * time.Microsecond, syncLatency: 400 * time.Microsecond, flushDelay: 100 * time.Microsecond,
	}
	s.NoError(s.runScript(func() {
		s.waitUntilConverged()
		script(s)
	}).Err)
}

// measureLoadLatencies submits 2,000 conditional appends a second for duration, and returns their sorted latencies.
func (s scenario) measureLoadLatencies(duration time.Duration) (latencies []time.Duration) {
	lanes, count := s.listLanes(), 0
	for end := s.now + duration; s.now < end; s.advanceTime(time.Millisecond / 2) {
		request, gateway, startTime := s.buildAppend(), drawElement(s.random, lanes...), s.now
		request.Events[0].Tags = []string{"key:" + request.IdempotencyKey}
		request.Condition = buildCondition(request.Events[0].Tags[0], 0)
		finish := s.clients.history.BeginAppend(s.now, request)
		count++
		submitCall(s.cluster, gateway, gateway.SubmitAppends, request, func(result dcb.AppendResult, err error) {
			if finish(s.now, result, err); err != nil {
				s.reportViolation("append %q failed: %w", request.IdempotencyKey, err)
			}
			latencies = append(latencies, s.now-startTime)
		})
	}
	s.waitForCondition("all appends are answered", func() bool { return len(latencies) == count })
	slices.Sort(latencies)
	return latencies
}

// machineFaults return the function that ends them.
var machineFaults = map[string]func(s scenario) (end func()){
	"none": func(scenario) func() { return func() {} },
	"handover": func(s scenario) func() {
		s.startHandover(s.findLeader().process)
		return func() {}
	},
	"silent-leader":   func(s scenario) func() { return s.findLeader().process.pauseProcess() },
	"silent-follower": func(s scenario) func() { return s.findFollower().process.pauseProcess() },
	"silent-storage":  func(s scenario) func() { return s.listReplicas(0)[0].process.pauseProcess() },
	"slow-follower": func(s scenario) func() {
		slow := s.findFollower()
		s.setMachineDelay(slow, slowMachineDelay)
		return func() { s.setMachineDelay(slow, 0) }
	},
}

func (s scenario) findFollower() *node {
	return s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n != s.findLeader() })]
}

// measureFaultLatencies returns the sorted latencies of the second in which injectFault runs.
func (s scenario) measureFaultLatencies(injectFault func(s scenario) (end func())) []time.Duration {
	var endFault func()
	s.measureLoadLatencies(500 * time.Millisecond)
	s.scheduleAction(s.drawDuration(100*time.Millisecond, 150*time.Millisecond), func() { endFault = injectFault(s) })
	latencies := s.measureLoadLatencies(time.Second)
	endFault()
	return latencies
}

// BenchmarkMachineFault reports simulated latencies of the second in which a fault starts.
func BenchmarkMachineFault(b *testing.B) {
	for name, injectFault := range machineFaults {
		for seed := range uint64(4) {
			b.Run(fmt.Sprint(name, "/", seed), func(b *testing.B) {
				runPacedScenario(b, seed, func(s scenario) {
					latencies := s.measureFaultLatencies(injectFault)
					for _, percentile := range []int{50, 90, 99, 100} {
						b.ReportMetric(latencies[(len(latencies)-1)*percentile/100].Seconds()*1000, fmt.Sprintf("p%03d-ms", percentile))
					}
				})
			})
		}
	}
}

func TestHandoverAndLossOfOneFollowerOrReplicaDelayNoAppendBy100Milliseconds(t *testing.T) {
	for _, name := range []string{"handover", "silent-follower", "silent-storage"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runPacedScenario(t, 0, func(s scenario) {
				s.Less(slices.Max(s.measureFaultLatencies(machineFaults[name])), 100*time.Millisecond)
			})
		})
	}
}

// A new leader grants no lock until it has heard from each lane with a lease, whose next heartbeat may be 100 ms away.
func TestIdleLanesDelayNoLockAfterAHandover(t *testing.T) {
	t.Parallel()
	runPacedScenario(t, 0, func(s scenario) {
		s.measureLoadLatencies(100 * time.Millisecond)
		s.startHandover(s.findLeader().process)
		s.advanceTime(20 * time.Millisecond)
		item := &sharedItem{scenario: s, handover: afterCommit, clientDelay: time.Millisecond}
		item.runCommands(1, time.Millisecond)
		t.Log(item.latencies[0])
		s.Less(item.latencies[0], 50*time.Millisecond)
	})
}
