package simulation

import (
	"container/heap"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"time"
)

const (
	// pollInterval is the period at which waitUntil tests its condition.
	pollInterval = 20 * time.Millisecond
	// maxTimerCount is about 100 times what a typical simulation needs. It ends
	// one in which messages multiply or circulate without delay.
	maxTimerCount = 5_000_000
)

// scheduler runs actions in the order of simulated time, and is the only source
// of randomness.
type scheduler struct {
	random *rand.Rand
	now    time.Duration
	timers timerHeap
	// timerCount orders the timers that are due at the same time.
	timerCount uint64
	// extraTimerCount raises maxTimerCount for a cluster of thousands of nodes.
	extraTimerCount uint64
	// err is the first violation. No action runs after it.
	err error
}

type timer struct {
	dueAt  time.Duration
	serial uint64
	action func()
}

type timerHeap []*timer

func (h timerHeap) Len() int      { return len(h) }
func (h timerHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *timerHeap) Push(x any)   { *h = append(*h, x.(*timer)) }

func (h timerHeap) Less(i, j int) bool {
	return h[i].dueAt < h[j].dueAt || h[i].dueAt == h[j].dueAt && h[i].serial < h[j].serial
}

func (h *timerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (s *scheduler) scheduleAction(delay time.Duration, action func()) {
	if s.timerCount++; s.timerCount > maxTimerCount+s.extraTimerCount {
		s.reportViolation("message storm: more than %d actions were scheduled", s.timerCount-1)
	}
	heap.Push(&s.timers, &timer{s.now + delay, s.timerCount, action})
}

func (s *scheduler) advanceTime(duration time.Duration) {
	end := s.now + duration
	for s.err == nil && len(s.timers) > 0 && s.timers[0].dueAt <= end {
		next := heap.Pop(&s.timers).(*timer)
		s.now = next.dueAt
		next.action()
	}
	s.now = end
}

// waitUntil advances time until check returns nil. If timeout elapses first,
// the last error of check is a violation.
func (s *scheduler) waitUntil(timeout time.Duration, check func() error) {
	for deadline := s.now + timeout; s.err == nil; s.advanceTime(pollInterval) {
		err := check()
		if err == nil {
			return
		}
		if s.now >= deadline {
			s.reportViolation("after a timeout of %v: %w", timeout, err)
		}
	}
}

// runWhen runs action once condition holds, without advancing time itself.
func (s *scheduler) runWhen(condition func() bool, action func()) {
	if condition() {
		action()
	} else {
		s.scheduleAction(pollInterval, func() { s.runWhen(condition, action) })
	}
}

func (s *scheduler) reportViolation(format string, arguments ...any) {
	if s.err == nil {
		s.err = fmt.Errorf("at %v: %w", s.now, fmt.Errorf(format, arguments...))
	}
}

func (s *scheduler) drawOneIn(count int) bool { return s.random.IntN(count) == 0 }

// drawDuration returns a roughly log-uniform duration in [minimum, maximum]. It
// avoids floating point, whose functions round differently between processors.
func (s *scheduler) drawDuration(minimum, maximum time.Duration) time.Duration {
	low := minimum << s.random.IntN(bits.Len64(uint64(maximum/minimum)))
	return low + time.Duration(s.random.Int64N(int64(min(low, maximum-low))+1))
}

// addJitter returns a uniform duration within half of mean.
func (s *scheduler) addJitter(mean time.Duration) time.Duration {
	return mean/2 + time.Duration(s.random.Int64N(int64(mean)+1))
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}
