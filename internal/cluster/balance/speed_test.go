package balance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBenchmarkIncludesOnlyRecentlyStolenTime(t *testing.T) {
	now, stolenTime := time.Hour, time.Minute
	measure := IncludeStolenTime(func() time.Duration { return 100 }, func() time.Duration { return stolenTime }, func() time.Duration { return now })
	require.EqualValues(t, 100, measure())
	now, stolenTime = now+time.Second, stolenTime+time.Second/8
	require.EqualValues(t, 150, measure())
	require.EqualValues(t, 150, measure())
	now += time.Second
	require.EqualValues(t, 100, measure())
}
