package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLightStreamsBesideAHeavyOneShouldMove(t *testing.T) {
	var detector imbalanceDetector
	for _, step := range []struct {
		second, callCount int
		expected          bool
	}{
		{1, 29_000, false}, {1, 5_000, false},
		{2, 50_000, false}, {2, 16_000, true}, {2, 26_000, false}, {2, 900, false},
		{5, 16_000, false},
	} {
		now := time.Unix(int64(step.second), 0)
		sample := rateSample{startTime: now.Add(-time.Second), callCount: step.callCount}
		require.False(t, detector.checkStream(&sample, now.Add(-time.Millisecond)), "%+v", step)
		require.Equal(t, step.expected, detector.checkStream(&sample, now), "%+v", step)
	}
}
