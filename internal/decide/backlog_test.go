package decide

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBacklogIsLimitedOnlyInALastingOverload(t *testing.T) {
	type period struct{ answerCount, backlog int }
	const rate = 5000
	for name, test := range map[string]struct {
		periods    []period
		isShedding bool
	}{
		"overload":      {[]period{{rate, rate}, {rate, 2 * rate}, {rate, 3 * rate}}, true},
		"after its end": {[]period{{rate, rate}, {rate, 2 * rate}, {rate, 3 * rate}, {0, 100}}, false},
		"burst":         {[]period{{rate, 9 * rate}, {rate, 8 * rate}, {rate, 7 * rate}}, false},
		"failover":      {[]period{{rate, 100}, {0, rate}, {0, 2 * rate}, {0, 3 * rate}, {rate, 4 * rate}}, false},
	} {
		var b Backlog
		hot, other := &Command{Items: []Item{{Key: 1}}, Answer: Answer{Verdict: Committed}}, &Command{Items: []Item{{Key: 2}}}
		for i, p := range test.periods {
			for b.count < p.backlog+p.answerCount {
				b.AddCommand(hot)
			}
			for b.count > p.backlog {
				b.RemoveCommand(hot)
			}
			b.UpdateLimit(time.Duration(i) * backlogPeriod)
		}
		require.Equal(t, test.isShedding, !b.AddCommand(hot), name)
		require.True(t, b.AddCommand(other), name)
	}
}

const stepsPerPeriod = 5

// backlogModel answers the admitted commands in the order of their arrival.
type backlogModel struct {
	Backlog
	queue []*Command
	now   time.Duration
}

// runPeriods offers arrivalCount commands per step, on distinct items, and answers at most answerCount.
func (m *backlogModel) runPeriods(periodCount, arrivalCount, answerCount int) (refusalCount int) {
	commands := make([]Command, arrivalCount)
	for key := range commands {
		commands[key] = Command{Items: []Item{{Key: uint64(key)}}, Answer: Answer{Verdict: Committed}}
	}
	for range periodCount * stepsPerPeriod {
		for i := range commands {
			if m.AddCommand(&commands[i]) {
				m.queue = append(m.queue, &commands[i])
			} else {
				m.RemoveCommand(&Command{Items: commands[i].Items, Answer: Answer{Verdict: Failed}})
				refusalCount++
			}
		}
		for range min(answerCount, len(m.queue)) {
			m.RemoveCommand(m.queue[0])
			m.queue = m.queue[1:]
		}
		m.now += backlogPeriod / stepsPerPeriod
		m.UpdateLimit(m.now)
	}
	return refusalCount
}

func TestBurstAndStallAreNotRefused(t *testing.T) {
	m := backlogModel{Backlog: Backlog{periodEnd: backlogPeriod}}
	require.Zero(t, m.runPeriods(1, 20_000, 2200), "burst")
	require.Zero(t, m.runPeriods(100, 2000, 2200), "after the burst")
	require.Zero(t, m.runPeriods(6, 2000, 200), "stall")
	require.Zero(t, m.runPeriods(100, 2000, 2200), "after the stall")
}

func TestLastingOverloadKeepsAShortBacklog(t *testing.T) {
	m := backlogModel{Backlog: Backlog{periodEnd: backlogPeriod}}
	require.Positive(t, m.runPeriods(10, 4000, 2000))
	require.Equal(t, 2000*stepsPerPeriod, m.runPeriods(1, 4000, 2000), "only the excess is refused")
	require.Less(t, m.count, 2000*stepsPerPeriod)

	m.runPeriods(2, 1000, 2000)
	require.Zero(t, m.runPeriods(1, 20_000, 2000), "burst after the overload")
}
