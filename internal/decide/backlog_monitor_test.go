package decide

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// slowStore commits the appends of a harness at a bounded rate.
type slowStore struct {
	*harness
	pending  []*Append
	position uint64
}

// runSale has arrivalCount commands and up to commitCount commits per maintenanceInterval. It returns the refused commands' count.
func (s *slowStore) runSale(duration time.Duration, arrivalCount, commitCount int) (refusedCount int) {
	for end := s.time + duration; s.time < end; s.time += maintenanceInterval {
		for range arrivalCount {
			s.Submit(s.newSale(unlimited, "show"))
		}
		s.flushAll()
		s.pending = append(s.pending, takeRequests[*Append](s.harness)...)
		count := min(commitCount, len(s.pending))
		for _, member := range s.pending[:count] {
			s.position++
			s.commitAppend(member, s.position)
		}
		s.pending = s.pending[count:]
	}
	for _, command := range s.answered {
		if command.Answer.Err != nil {
			require.Equal(s.t, ErrOverloaded, command.Answer.Err)
			refusedCount++
		}
	}
	s.answered = nil
	return refusedCount
}

func startSteadySale(t *testing.T) *slowStore {
	s := &slowStore{harness: newHarness(t), position: 10}
	s.loadShow()
	require.Zero(t, s.runSale(5*time.Second, 300, 300))
	return s
}

func TestSlowdownOfAnOwnerRefusesNoCommand(t *testing.T) {
	s := startSteadySale(t)
	require.Zero(t, s.runSale(5*time.Second, 300, 100))
	require.Greater(t, s.GetQueueDelay(), 2*maxQueueDelay)
	require.Zero(t, s.runSale(5*time.Second, 300, 600))
	require.Zero(t, s.GetQueueDelay())
}

func TestLastingSlowdownIsAnOverload(t *testing.T) {
	s := startSteadySale(t)
	require.Positive(t, s.runSale(16*time.Second, 300, 100))
}

func TestNewDemandIsAnOverloadThatSparesResentCommands(t *testing.T) {
	s := startSteadySale(t)
	require.Positive(t, s.runSale(2500*time.Millisecond, 1500, 300))
	require.Equal(t, ErrOverloaded, s.submitSale(unlimited, "show").Answer.Err)
	resent := s.newSale(unlimited, "show")
	resent.KeyMayBeUsed, resent.MayHaveCommitted = true, true
	s.Submit(resent)
	s.flushAll()
	require.NoError(t, resent.Answer.Err)
}

func TestQueueDelayRefusesAnUnownedCommandWithoutAnOverload(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	for range minWindowSize + 1 {
		h.Submit(h.newSale(unlimited, "show"))
	}
	h.flushAll()
	h.time += maxQueueDelay + 1
	require.NoError(t, h.submitSale(unlimited, "show").Answer.Err)
	unowned := h.newSale(unlimited, "show")
	unowned.IsOwned = false
	h.Submit(unowned)
	h.flushAll()
	require.Equal(t, ErrOverloaded, unowned.Answer.Err)
}
