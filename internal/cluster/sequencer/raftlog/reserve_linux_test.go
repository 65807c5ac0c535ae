package raftlog

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/knownbug"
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
		temporary, err := os.Open(path + temporarySuffix)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, temporary.Close()) })
		reserve, err = temporary.Stat()
		require.NoError(t, err)
		var status syscall.Stat_t
		require.NoError(t, syscall.Stat(temporary.Name(), &status))
		require.GreaterOrEqual(t, status.Blocks*512, reservedBytes[logFileName])
	}
}

// checkReserve replaces the file called name, and fails unless the next replacement has preallocated space.
func checkReserve(t *testing.T, d directory, name string) error {
	require.NoError(t, d.writeFrame(name, &EntryID{}))
	var status syscall.Stat_t
	if syscall.Stat(filepath.Join(d.path, name+temporarySuffix), &status) != nil || status.Blocks == 0 {
		return fmt.Errorf("the next %s has no reserved space", name)
	}
	return nil
}

// Space that the node frees on a full disk goes to another program, or to the file system's reserve for root.
func TestReplacementsOnAFullDiskKeepTheirSpace(t *testing.T) {
	d := directory{vfs.Default, t.TempDir()}
	require.NoError(t, checkReserve(t, d, logFileName))
	d.fs = errorfs.Wrap(d.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFilePreallocate {
			return syscall.ENOSPC
		}
		return nil
	}))
	knownbug.Expect(t, "has no reserved space", checkReserve(t, d, logFileName))
}

func TestSnapshotsOnAFullDiskUseReservedSpace(t *testing.T) {
	knownbug.Expect(t, "has no reserved space", checkReserve(t, directory{vfs.Default, t.TempDir()}, snapshotFileName))
}
