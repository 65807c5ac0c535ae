package standby

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLagIsTheAgeOfTheLatestHeadThatTheStandbyHas(t *testing.T) {
	var tracker lagTracker
	start := time.Unix(1e9, 0)
	requireLag := func(expected time.Duration) {
		t.Helper()
		lag, isKnown := tracker.getLag(start.Add(time.Minute))
		require.True(t, isKnown)
		require.Equal(t, expected, lag)
	}
	for second := range uint64(3) {
		tracker.addSample(headSample{100 * (second + 1), start.Add(time.Duration(second) * time.Second)})
	}
	_, isKnown := tracker.getLag(start)
	require.False(t, isKnown)
	tracker.lastEventAt = start.Add(-time.Hour)
	requireLag(time.Hour + time.Minute)
	tracker.recordOwnHead(299)
	requireLag(59 * time.Second)
	tracker.recordOwnHead(300)
	tracker.addSample(headSample{300, start.Add(50 * time.Second)})
	requireLag(10 * time.Second)

	for index := range uint64(2 * maxSampleCount) {
		tracker.addSample(headSample{301 + index, start.Add(time.Minute)})
	}
	require.Len(t, tracker.samples, maxSampleCount)
	requireLag(10 * time.Second)
}

func TestRestartedStandbyReportsItsLag(t *testing.T) {
	for sourceHead, problemCount := range map[uint64]int{0: 0, 9: 1} {
		f := &Follower{isWatching: true, lag: lagTracker{ownHead: 5, sourceHead: sourceHead, lastEventAt: time.Now().Add(-2 * maxHealthyLag)}}
		_, problems := f.GetReport()
		require.Len(t, problems, problemCount, "source head %d", sourceHead)
	}
}
