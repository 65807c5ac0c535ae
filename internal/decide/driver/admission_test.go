package driver

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	core "github.com/wildgate/tagstore/internal/decide"
)

// modelProcess has an admission in front of one queue, and advances in steps of a millisecond.
type modelProcess struct {
	admission *admission
	// holdsCalls is set for routed commands.
	holdsCalls bool
	// The queue serves capacity calls per step, whose answers then take latency. Every sixth takes hotLatency more.
	capacity            int
	latency, hotLatency time.Duration
	now                 time.Duration
	// queued and the elements of served are the times at which calls passed the window.
	heldCount, activeCount, servedCount int64
	queued                              []time.Duration
	served                              map[time.Duration][]time.Duration
}

type modelResult struct {
	answerCount, refusalCount, maxCallCount int64
	maxLatency                              time.Duration
}

func runModels(t *testing.T, test func(*testing.T, *modelProcess)) {
	for name, holdsCalls := range map[string]bool{"direct": false, "routed": true} {
		t.Run(name, func(t *testing.T) {
			p := &modelProcess{admission: newAdmission(func() bool { return false }), holdsCalls: holdsCalls, capacity: 25, latency: 20 * time.Millisecond, served: map[time.Duration][]time.Duration{}}
			require.Zero(t, p.runLoad(20, 5*time.Second).refusalCount)
			test(t, p)
		})
	}
}

// runLoad takes the arrivals per step.
func (p *modelProcess) runLoad(arrivalCount int, duration time.Duration) (result modelResult) {
	a := p.admission
	for end := p.now + duration; p.now < end; p.now += time.Millisecond {
		for range arrivalCount {
			if a.admitsCall(p.heldCount+p.activeCount, p.now) {
				p.heldCount++
			} else {
				result.refusalCount++
			}
		}
		for ; p.heldCount > 0 && (!p.holdsCalls || p.activeCount < a.windowSize.Load()); p.heldCount-- {
			p.queued, p.activeCount = append(p.queued, p.now), p.activeCount+1
		}
		if a.heldCount.Store(p.heldCount); p.heldCount > 0 {
			a.hasHeld.Store(true)
			a.advanceTime(p.heldCount+p.activeCount, p.now)
		}
		p.serveCalls()
		for _, startedAt := range p.served[p.now] {
			a.recordAnswer(&core.Answer{Verdict: core.Committed}, p.now-startedAt)
			p.activeCount, result.answerCount, result.maxLatency = p.activeCount-1, result.answerCount+1, max(result.maxLatency, p.now-startedAt)
		}
		delete(p.served, p.now)
		result.maxCallCount = max(result.maxCallCount, p.heldCount+p.activeCount)
	}
	return result
}

func (p *modelProcess) serveCalls() {
	count := min(p.capacity, len(p.queued))
	for startedAt := range slices.Values(p.queued[:count]) {
		answerAt := p.now + p.latency
		if p.servedCount++; p.servedCount%6 == 0 {
			answerAt += p.hotLatency
		}
		p.served[answerAt] = append(p.served[answerAt], startedAt)
	}
	p.queued = p.queued[count:]
}

func TestOverloadIsRefusedAtFullRateWithAShortQueue(t *testing.T) {
	for _, factor := range []int{2, 5} {
		runModels(t, func(t *testing.T, p *modelProcess) {
			require.Less(t, p.runLoad(25*factor, 8*time.Second).maxCallCount, int64(4*25_000), "the backlog of the first seconds")
			steady := p.runLoad(25*factor, 20*time.Second)
			require.Greater(t, steady.answerCount, int64(20*24_500))
			require.Less(t, steady.maxLatency, 200*time.Millisecond)

			p.runLoad(20, 2*time.Second)
			require.False(t, p.admission.isOverloaded.Load())
			require.Equal(t, p.latency, p.runLoad(20, time.Second).maxLatency)
		})
	}
}

func TestNoCallIsRefusedWithoutASustainedOverload(t *testing.T) {
	for name, injectFault := range map[string]func(*modelProcess) modelResult{
		"burst": func(p *modelProcess) modelResult { return p.runLoad(500, 200*time.Millisecond) },
		"stall": func(p *modelProcess) modelResult {
			defer func() { p.capacity = 25 }()
			p.capacity = 0
			return p.runLoad(20, 3*time.Second)
		},
		"lost capacity": func(p *modelProcess) modelResult {
			defer func() { p.capacity = 25 }()
			p.capacity = 2
			return p.runLoad(20, 5*time.Second)
		},
		"slow network":  func(p *modelProcess) modelResult { p.latency = 300 * time.Millisecond; return modelResult{} },
		"one slow item": func(p *modelProcess) modelResult { p.hotLatency = 2 * time.Second; return modelResult{} },
	} {
		t.Run(name, func(t *testing.T) {
			runModels(t, func(t *testing.T, p *modelProcess) {
				require.Zero(t, injectFault(p).refusalCount)
				require.Zero(t, p.runLoad(20, 30*time.Second).refusalCount)
				require.Less(t, p.heldCount, int64(5000))
			})
		})
	}
}

func TestBacklogOfAnOutageWaitsInFrontOfTheWindow(t *testing.T) {
	p := &modelProcess{admission: newAdmission(func() bool { return false }), holdsCalls: true, capacity: 50, latency: 20 * time.Millisecond, served: map[time.Duration][]time.Duration{}}
	p.runLoad(20, 5*time.Second)
	p.capacity = 0
	p.runLoad(20, 5*time.Second)
	require.Less(t, p.activeCount, int64(2*initialCallWindow))
	p.capacity = 50
	require.Zero(t, p.runLoad(20, time.Second).refusalCount)
	require.True(t, p.admission.isRecovering.Load())
	require.Zero(t, p.runLoad(20, 4*time.Second).refusalCount)
	require.Zero(t, p.heldCount)
	require.False(t, p.admission.isRecovering.Load())

	p.capacity = 0
	p.runLoad(10, 10*time.Second)
	require.Zero(t, p.heldCount, "the commands of a long outage must reach their timeouts")
}

func TestOverloadEndsAlthoughTheLatencyStaysHigh(t *testing.T) {
	runModels(t, func(t *testing.T, p *modelProcess) {
		p.runLoad(100, 5*time.Second)
		p.latency = 400 * time.Millisecond
		p.runLoad(20, 10*time.Second)
		require.Zero(t, p.runLoad(20, 30*time.Second).refusalCount)
	})
}

func TestCallsForADownPartitionCauseNoRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &Driver{admission: newAdmission(func() bool { return false }), startedAt: time.Now()}
		for step := range 20_000 {
			time.Sleep(time.Millisecond)
			for range 10 {
				_, err := d.CheckAdmission()
				require.NoError(t, err, "step %d", step)
			}
			d.callCount.Add(9)
			d.BlockedCount.Add(9)
			// The answers become later than the first ones.
			d.admission.recordAnswer(&core.Answer{Verdict: core.Committed}, time.Duration(min(step, 300)+1)*time.Millisecond)
		}
	})
}

func TestSilentWindowGrowsWhileAPartitionIsDown(t *testing.T) {
	for _, hasDownPartition := range []bool{false, true} {
		w := callWindow{size: minCallWindow, beforeShrinking: windowSample{isLate: true}}
		for range 20 {
			w.adjustSize(windowSample{activeCount: w.size, isFull: true, hasDownPartition: hasDownPartition})
		}
		require.Equal(t, hasDownPartition, w.size > initialCallWindow)
	}
}
