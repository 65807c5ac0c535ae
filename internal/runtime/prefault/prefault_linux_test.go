package prefault

import (
	"bytes"
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wildgate/tagstore/internal/testing/race"
)

// MapHeap is for the start of a process. After other tests, the heap has free ranges that it would use first.
func TestHeapGrowsIntoMappedPagesAndKeepsItsContents(t *testing.T) {
	const blockBytes, childVariable = 16 << 20, "TAGSTORE_TEST_HAS_NEW_HEAP"
	if os.Getenv(childVariable) == "" {
		t.Setenv(childVariable, "1")
		output, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	existing := bytes.Repeat([]byte{7}, blockBytes)
	if unix.Madvise(existing, unix.MADV_POPULATE_WRITE) != nil {
		t.Skip("MADV_POPULATE_WRITE needs Linux 5.14")
	}
	MapHeap(4 * blockBytes)
	require.Equal(t, blockBytes, bytes.Count(existing, []byte{7}))

	if race.IsEnabled {
		t.Skip("the race detector's shadow memory causes page faults of its own")
	}
	// Filling an unmapped block would take one fault per page.
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &before))
	require.True(t, bytes.Equal(existing, bytes.Repeat([]byte{7}, blockBytes)))
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &after))
	require.Less(t, int(after.Minflt-before.Minflt), blockBytes/os.Getpagesize()/2)
}

func TestHeapKeepsWhatIsWrittenWhileItIsMapped(t *testing.T) {
	const blockBytes = 16 << 20
	done := MapHeapInBackground(4 * blockBytes)
	block := bytes.Repeat([]byte{7}, blockBytes)
	<-done
	require.Equal(t, blockBytes, bytes.Count(block, []byte{7}))
}

func TestReservationWritesNoPageAlsoInMemoryThatWasUsed(t *testing.T) {
	const usedBytes, byteCount = 128 << 20, 512 << 20
	if race.IsEnabled {
		t.Skip("the race detector's shadow memory causes page faults of its own")
	}
	require.Len(t, bytes.Repeat([]byte{7}, usedBytes)[:1], 1)
	runtime.GC()
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &before))
	reserveHeap(byteCount)
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &after))
	require.Less(t, after.Maxrss-before.Maxrss, int64(byteCount>>10/4))
}

func TestAvailableMemoryIsWithinTheTotal(t *testing.T) {
	var info unix.Sysinfo_t
	require.NoError(t, unix.Sysinfo(&info))
	require.Positive(t, GetAvailableBytes())
	require.Less(t, GetAvailableBytes(), int64(info.Totalram)*int64(info.Unit))
}
