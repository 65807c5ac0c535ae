package raftlog

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
