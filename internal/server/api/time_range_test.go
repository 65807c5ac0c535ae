package api

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wildgate/tagstore/dcb"
)

func TestSearchRangeSelectsExactlyTheTimes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seconds := slices.Sorted(slices.Values(rapid.SliceOf(rapid.Int64Range(2, 9)).Draw(t, "seconds")))
		bounds := rapid.Map(rapid.Int64Range(0, 10), func(second int64) (bound time.Time) {
			if second > 0 {
				bound = time.Unix(second, 0)
			}
			return bound
		})
		times := dcb.TimeRange{Since: bounds.Draw(t, "since"), Until: bounds.Draw(t, "until")}
		positions, err := searchRange(&times, uint64(len(seconds)), func(position uint64) (time.Time, error) { return time.Unix(seconds[position-1], 0), nil })
		require.NoError(t, err)
		require.LessOrEqual(t, positions.Before, uint64(len(seconds))+1)
		for index, second := range seconds {
			timestamp, position := time.Unix(second, 0), uint64(index)+1
			isExpected := !timestamp.Before(times.Since) && (times.Until.IsZero() || timestamp.Before(times.Until))
			require.Equal(t, isExpected, positions.After < position && position < positions.Before)
		}
	})
}

func TestSearchRangeIsLogarithmic(t *testing.T) {
	probeCount := 0
	positions, err := searchRange(&dcb.TimeRange{Since: time.UnixMicro(1000), Until: time.UnixMicro(1 << 39)}, 1<<40, func(position uint64) (time.Time, error) {
		probeCount++
		return time.UnixMicro(int64(position)), nil
	})
	require.NoError(t, err)
	require.Equal(t, dcb.PositionRange{After: 999, Before: 1 << 39}, positions)
	require.LessOrEqual(t, probeCount, 2*41)
}

func TestSearchRangeReportsAFailedProbe(t *testing.T) {
	failure := dcb.Errorf(dcb.CodeUnavailable, "no replica")
	_, err := searchRange(&dcb.TimeRange{Since: time.Unix(1, 0), Until: time.Unix(2, 0)}, 100, func(uint64) (time.Time, error) { return time.Time{}, failure })
	require.Equal(t, failure, err)
}
