package node

import (
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestBallastOnReusedPagesOccupiesNoMemory(t *testing.T) {
	const ballastBytes = 1 << 30
	getResidentBytes := func() int {
		process, err := procfs.Self()
		require.NoError(t, err)
		statistics, err := process.Stat()
		require.NoError(t, err)
		return statistics.ResidentMemory()
	}
	before := getResidentBytes()
	for range 8 {
		require.GreaterOrEqual(t, newBallast(ballastBytes).Cap(), ballastBytes)
		require.Less(t, getResidentBytes()-before, ballastBytes/2)
		// The next ballast can reuse the pages of this one.
		runtime.GC()
	}
}
