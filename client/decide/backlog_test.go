package decide

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// backlogModel serves the admitted commands in arrival order.
type backlogModel struct {
	backlog
	queue []*int
}

// runPeriods offers arrivalCount commands per heartbeat, on distinct items, and answers at most answerCount.
func (m *backlogModel) runPeriods(periodCount, arrivalCount, answerCount int) (refusalCount int) {
	for range periodCount * backlogPeriodHeartbeats {
		for key := range uint64(arrivalCount) {
			if bucket := m.admitCommand(key); bucket != nil {
				m.queue = append(m.queue, bucket)
			} else {
				refusalCount++
			}
		}
		for range min(answerCount, len(m.queue)) {
			m.removeCommand(m.queue[0])
			m.queue = m.queue[1:]
		}
		m.adjustLimit()
	}
	return refusalCount
}

func TestBurstAndStallAreNotRefused(t *testing.T) {
	var m backlogModel
	require.Zero(t, m.runPeriods(1, 20_000, 2200), "burst")
	require.Zero(t, m.runPeriods(100, 2000, 2200), "after the burst")
	require.Zero(t, m.runPeriods(6, 2000, 200), "stall")
	require.Zero(t, m.runPeriods(100, 2000, 2200), "after the stall")
}

func TestLastingOverloadKeepsAShortBacklog(t *testing.T) {
	var m backlogModel
	require.Positive(t, m.runPeriods(10, 4000, 2000))
	require.Equal(t, 2000*backlogPeriodHeartbeats, m.runPeriods(1, 4000, 2000), "only the excess is refused")
	require.Less(t, m.count, 2000*backlogPeriodHeartbeats)

	m.runPeriods(2, 1000, 2000)
	require.Zero(t, m.runPeriods(1, 20_000, 2000), "burst after the overload")
}

func TestOverloadedItemLeavesRoomForOthers(t *testing.T) {
	var b backlog
	bucket := b.admitCommand(1)
	for b.limit == 0 {
		for range minBacklogLimit {
			b.admitCommand(1)
		}
		b.removeCommand(bucket)
		b.adjustLimit()
	}
	require.Nil(t, b.admitCommand(1))
	require.NotNil(t, b.admitCommand(2))
}
