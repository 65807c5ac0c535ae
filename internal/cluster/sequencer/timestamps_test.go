package sequencer

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

func TestSuccessiveForksShareNoTimestamp(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	for _, skew := range []time.Duration{-time.Second, 20 * time.Millisecond, 20*time.Millisecond + time.Microsecond, 100_000 * time.Hour} {
		lastTimestamp := start.Add(skew).UnixMicro()
		forkIndexes := map[int64]int{lastTimestamp: -1}
		for forkIndex := range 40 {
			forkedAt := start.Add(time.Duration(forkIndex) * time.Millisecond)
			timestamp := getForkTimestamp(lastTimestamp, forkedAt)
			require.Greater(t, timestamp, lastTimestamp)
			require.LessOrEqual(t, timestamp, max(forkedAt.UnixMicro(), lastTimestamp+skew.Microseconds()/500+2))
			for elapsed := time.Duration(0); elapsed < time.Millisecond; elapsed += time.Microsecond {
				timestamp = max(timestamp, getClockTimestamp(forkedAt.Add(elapsed)))
				if previousIndex, isUsed := forkIndexes[timestamp]; isUsed {
					require.Equal(t, previousIndex, forkIndex)
				}
				forkIndexes[timestamp] = forkIndex
			}
		}
	}
}

func TestForcedRecoveriesAheadOfTheClockShareNoTimestamp(t *testing.T) {
	const lastTimestamp int64 = 1 << 52
	timestamps := []int64{lastTimestamp}
	for _, delay := range []time.Duration{0, 10 * time.Second} {
		c := loseCommits(t)
		c.nodes[2].state.timestamp = lastTimestamp
		c.runFor(delay)
		require.True(t, c.nodes[0].ForceRecovery())
		leader, _ := c.waitForLeader()
		require.Greater(t, leader.state.timestamp, lastTimestamp)
		require.NotContains(t, timestamps, leader.state.timestamp)
		timestamps = append(timestamps, leader.state.timestamp)
	}
}

// See journal/bug-timestamp-repeats-after-restore.md.
func TestForksInOneMillisecondShareNoTimestamp(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	lastTimestamp := now.Add(time.Hour).UnixMicro()
	var checkError error
	if getForkTimestamp(lastTimestamp, now) == getForkTimestamp(lastTimestamp, now.Add(500*time.Microsecond)) {
		checkError = errors.New("both histories get one timestamp")
	}
	knownbug.Expect(t, "both histories get one timestamp", checkError)
}

// See journal/bug-timestamp-repeats-after-restore.md.
func TestSimultaneousCommitsOfTwoHistoriesShareNoTimestamp(t *testing.T) {
	source, fork := startCluster(t, 3, Config{}), loseCommits(t)
	require.True(t, fork.nodes[0].ForceRecovery())
	fork.waitForLeader()
	fork.registerClient()
	source.commitEvents(fork.readHead())
	commitTime := max(source.now, fork.now) + time.Second
	commitEvent := func(c *testCluster) (timestamp int64) {
		c.runFor(commitTime - c.now)
		leader, _ := c.waitForLeader()
		previousTimestamp := leader.state.timestamp
		c.commitEvents(1)
		require.Greater(t, leader.state.timestamp, previousTimestamp)
		return leader.state.timestamp
	}
	var checkError error
	if commitEvent(source) == commitEvent(fork) {
		checkError = errors.New("both commits get one timestamp")
	}
	require.Equal(t, source.readHead(), fork.readHead())
	knownbug.Expect(t, "both commits get one timestamp", checkError)
}
