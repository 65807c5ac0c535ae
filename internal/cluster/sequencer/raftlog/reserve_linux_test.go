package raftlog

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestReplacementUsesThePreallocatedFile(t *testing.T) {
	d := directory{vfs.Default, t.TempDir()}
	path := filepath.Join(d.path, logFileName)
	var reserve os.FileInfo
	for _, content := range []string{"longest content", "shorter", "last"} {
		file, err := d.replaceFile(logFileName, []byte(content))
		require.NoError(t, err)
		require.NoError(t, file.Close())
		stored, err := d.readFile(logFileName)
		require.NoError(t, err)
		require.Equal(t, content, string(stored))
		current, err := os.Stat(path)
		require.NoError(t, err)
		require.True(t, reserve == nil || os.SameFile(reserve, current))

		// An open descriptor keeps another file from getting the same inode number.
		temporary, err := os.Open(findTemporaryFile(t, d, logFileName))
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, temporary.Close()) })
		reserve, err = temporary.Stat()
		require.NoError(t, err)
		require.GreaterOrEqual(t, measureAllocatedBytes(t, temporary.Name()), reservedBytes[logFileName])
	}
}

// newFillableFS allocates nothing while *isFull. Space that the node frees on a
// full disk goes to another program, or to the file system's reserve for root.
func newFillableFS(isFull *bool) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if *isFull && operation.Kind == errorfs.OpFilePreallocate {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func findTemporaryFile(t *testing.T, d directory, name string) string {
	paths, err := filepath.Glob(filepath.Join(d.path, name+"*"+temporarySuffix))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	return paths[0]
}

func measureAllocatedBytes(t *testing.T, path string) int64 {
	var status syscall.Stat_t
	require.NoError(t, syscall.Stat(path, &status))
	return status.Blocks * 512
}

func TestSnapshotsOnAFullDiskUseReservedSpace(t *testing.T) {
	isFull := false
	d := directory{newFillableFS(&isFull), t.TempDir()}
	require.NoError(t, d.writeFrame(logFileName, &record{}))
	for index, size := range []int{100, 2 << 20, 1 << 20, 10, 3 << 20} {
		if isFull = index > 0; isFull {
			require.Greater(t, measureAllocatedBytes(t, findTemporaryFile(t, d, snapshotFileName)), int64(size))
		}
		snapshot := Snapshot{Index: uint64(index + 1), Term: 1, Data: bytes.Repeat([]byte{1, 0}, size/2)}
		require.NoError(t, d.writeSnapshot(&snapshot))
		require.False(t, d.findDamage([]string{snapshotFileName}, 0))
		reopened, err := Open(nil, d.fs, d.path)
		require.NoError(t, err)
		require.Equal(t, snapshot, reopened.GetSnapshot())
	}
}

func TestReplacementsOnAFullDiskKeepTheirSpace(t *testing.T) {
	isFull := false
	d := directory{newFillableFS(&isFull), t.TempDir()}
	replaceLog := func(content string) []byte {
		file, err := d.replaceFile(logFileName, []byte(content))
		require.NoError(t, err)
		require.NoError(t, file.Close())
		names, err := d.fs.List(d.path)
		require.NoError(t, err)
		require.Len(t, names, 2)
		for _, name := range names {
			require.GreaterOrEqual(t, measureAllocatedBytes(t, filepath.Join(d.path, name)), reservedBytes[logFileName], "%s after writing %q", name, content)
		}
		stored, err := d.readFile(logFileName)
		require.NoError(t, err)
		return stored
	}
	replaceLog("the longest content of all")
	isFull = true
	for _, content := range []string{"long content", "shorter", "last", "longer again"} {
		require.Equal(t, content, string(bytes.TrimRight(replaceLog(content), "\x00")))
	}
	isFull = false
	require.Equal(t, "new", string(replaceLog("new")))
}

func TestInterruptedAllocationDoesNotHideTheReserve(t *testing.T) {
	for replacementCount := 1; replacementCount <= 2; replacementCount++ {
		isFull := false
		d := directory{newFillableFS(&isFull), t.TempDir()}
		for range replacementCount {
			require.NoError(t, d.writeFrame(logFileName, &record{}))
		}
		isFull = true
		// The reserve is empty in the first iteration, and a replaced log in the second.
		for range 2 {
			// A crash in allocateNextFile leaves a file without space under the unused name.
			for _, suffix := range []string{temporarySuffix, alternateSuffix} {
				file, err := d.fs.OpenReadWrite(filepath.Join(d.path, logFileName+suffix), vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				require.NoError(t, file.Close())
			}
			require.NoError(t, d.writeFrame(logFileName, &record{}))
			for _, path := range []string{filepath.Join(d.path, logFileName), findTemporaryFile(t, d, logFileName)} {
				require.GreaterOrEqual(t, measureAllocatedBytes(t, path), reservedBytes[logFileName], path)
			}
		}
	}
}
