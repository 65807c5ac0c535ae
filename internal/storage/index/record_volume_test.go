package index

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRecordVolumeSurvivesFlushesMergesAndRestarts(t *testing.T) {
	f, random := newFixture(t, newSmallConfig(vfs.NewMem(), "/index")), newRandom()
	requireExactSum := func() {
		records, err := f.index.ListRecords(0, math.MaxUint64, math.MaxInt)
		require.NoError(t, err)
		expected := RecordVolume{RecordCount: uint64(len(records))}
		for _, record := range records {
			expected.ByteCount += uint64(record.Length)
		}
		volume, isKnown := f.index.GetRecordVolume()
		require.True(t, isKnown)
		require.NotZero(t, volume)
		require.Equal(t, expected, volume)
	}
	require.NoError(t, f.appendRandomRecords(random, 500))
	requireExactSum()

	f.index.Close()
	require.NoError(t, f.openIndex())
	require.NoError(t, f.appendRandomRecords(random, 500))
	_, isKnown := f.index.GetRecordVolume()
	require.False(t, isKnown)
	for job := f.index.PlanMeasurement(nil); job != nil; job = f.index.PlanMeasurement(nil) {
		require.NoError(t, runJob(f.index, job))
	}
	requireExactSum()
}
