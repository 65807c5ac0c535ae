package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestSuccessiveForksShareNoTimestamp(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	for _, skew := range []time.Duration{-time.Second, 20 * time.Millisecond, 20*time.Millisecond + time.Microsecond, 100_000 * time.Hour} {
		lastTimestamp := start.Add(skew).UnixMicro()
		forkIndexes := map[int64]int{lastTimestamp: -1}
		for forkIndex := range 40 {
			forkedAt := start.Add(time.Duration(forkIndex) * time.Millisecond)
			timestamp := max(getClockTimestamp(forkedAt), getForkConstant(lastTimestamp, forkedAt))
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

const year = 365 * 24 * time.Hour

// getTimestampSkew returns the duration by which the leader's last timestamp is ahead of a correct clock.
func (c *testCluster) getTimestampSkew() time.Duration {
	leader, _ := c.waitForLeader()
	return time.UnixMicro(leader.state.timestamp).Sub(leader.env.WallTime().Add(-leader.env.WallClockOffset))
}

func (c *testCluster) requireCurrentTimestamp() {
	c.t.Helper()
	c.commitEvents(1)
	require.Less(c.t, c.getTimestampSkew().Abs(), 10*roundDuration)
}

func TestOneWrongClockDoesNotAffectTimestamps(t *testing.T) {
	for _, counts := range []struct{ voter, down int }{{3, 0}, {3, 1}, {5, 0}, {5, 1}, {5, 2}} {
		for _, offset := range []time.Duration{year, 2 * protocol.MaxClockSkew, -year} {
			for _, isLeader := range []bool{true, false} {
				t.Run(fmt.Sprintf("%+v %v leader=%t", counts, offset, isLeader), func(t *testing.T) {
					c := startCluster(t, counts.voter, Config{})
					skewed, others := c.waitForLeader()
					if !isLeader {
						skewed = others[len(others)-1]
					}
					for _, node := range others[:counts.down] {
						node.cutPower()
					}
					c.runFor(2 * maxClockReadingAge)
					c.requireCurrentTimestamp()
					skewed.env.WallClockOffset = offset
					c.runFor(time.Second / 4)
					if counts.voter-counts.down == 2 && offset < 0 {
						// Two clocks have no majority, so timestamps pause.
						c.commitEvents(1)
						require.Negative(t, c.getTimestampSkew())
						leader, _ := c.waitForLeader()
						require.Equal(t, leader.state.timestamp+1, leader.member.getForkTimestamp())
					} else {
						c.requireCurrentTimestamp()
					}
					skewed.env.WallClockOffset = 0
					c.runFor(time.Second / 4)
					c.requireCurrentTimestamp()
				})
			}
		}
	}
}

func TestFirstEntryOfALeaderWhoseClockIsAheadHasTheCurrentTime(t *testing.T) {
	for index := range 2 {
		c := startCluster(t, 3, Config{})
		previous, others := c.waitForLeader()
		others[index].env.WallClockOffset = year
		previous.cutPower()
		c.requireCurrentTimestamp()
	}
}

func TestJumpOfBothClocksAdvancesTimestampsByAtMostTheAgeOfAReading(t *testing.T) {
	c := startCluster(t, 3, Config{})
	leader, _ := c.waitForLeader()
	before := leader.env.WallTime()
	leader.env.Time += year
	require.WithinDuration(t, before, time.UnixMicro(leader.member.getTimestamp()), maxClockReadingAge)
}

func TestOneWrongClockDoesNotAdvanceTheTimestampOfAForcedRecovery(t *testing.T) {
	for index := range 3 {
		for _, offset := range []time.Duration{year, -year} {
			c := loseCommits(t)
			c.nodes[index].env.WallClockOffset = offset
			require.True(t, c.nodes[0].ForceRecovery())
			require.LessOrEqual(t, c.getTimestampSkew(), time.Duration(0))
		}
	}
}

func BenchmarkGetTimestamp(b *testing.B) {
	leader, _ := startPartitionedCluster(b, protocol.SupportedVersions.Max, 5, protocol.Hasher{PartitionCount: testPartitionCount}, Config{}).waitForLeader()
	for b.Loop() {
		leader.member.getTimestamp()
	}
}
