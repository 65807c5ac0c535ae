package prefault

import (
	"bytes"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wildgate/tagstore/internal/testing/race"
)

// countResidentPages reads the page tables, so it causes no fault, and its result does not depend on the size of huge pages.
func countResidentPages(t *testing.T, address uintptr, pageCount int) (residentCount int) {
	states := make([]byte, pageCount)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, address, uintptr(pageCount*os.Getpagesize()), uintptr(unsafe.Pointer(&states[0])))
	require.Zero(t, errno)
	for _, state := range states {
		residentCount += int(state & 1)
	}
	return residentCount
}

// MapHeap is for the start of a process. After other tests, the heap has free ranges that it would use first.
func TestHeapGrowsIntoMappedPagesAndKeepsItsContents(t *testing.T) {
	const blockBytes, childVariable = 16 << 20, "TAGSTORE_TEST_HAS_NEW_HEAP"
	if os.Getenv(childVariable) == "" {
		// The kernel validates the advice even for an empty range.
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, 0, 0, unix.MADV_POPULATE_WRITE); errno != 0 {
			t.Skipf("MADV_POPULATE_WRITE needs Linux 5.14: %v", errno)
		}
		t.Setenv(childVariable, "1")
		output, err := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$").CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), "--- PASS: "+t.Name())
		return
	}
	existing := bytes.Repeat([]byte{7}, blockBytes)
	MapHeap(4 * blockBytes)
	require.Equal(t, blockBytes, bytes.Count(existing, []byte{7}))

	// Unlike make, Grow does not write the block.
	var block strings.Builder
	block.Grow(blockBytes)
	block.WriteByte(0)
	pageCount := blockBytes / os.Getpagesize()
	residentCount := countResidentPages(t, uintptr(unsafe.Pointer(unsafe.StringData(block.String()))), pageCount)
	runtime.KeepAlive(&block)
	require.Greater(t, residentCount, pageCount/2)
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
