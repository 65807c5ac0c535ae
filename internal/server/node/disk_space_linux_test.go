package node

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

func TestAllocatedBytesIncludePreallocatedSpace(t *testing.T) {
	const preallocatedBytes = 1 << 20
	path := filepath.Join(t.TempDir(), "reserve")
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	err = file.Preallocate(0, preallocatedBytes)
	require.NoError(t, file.Close())
	if err != nil || durablefs.MeasureAllocatedBytes(vfs.Default, path) < preallocatedBytes {
		t.Skipf("the file system does not preallocate: %v", err)
	}
	fileBytes, allocatedBytes := measureDirectory(filepath.Dir(path))
	require.Zero(t, fileBytes)
	require.GreaterOrEqual(t, allocatedBytes, int64(preallocatedBytes))
}
