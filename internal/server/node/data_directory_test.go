package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// fixedUsageFS reports freeMiB as the free space of every path.
type fixedUsageFS struct {
	vfs.FS
	freeMiB uint64
}

func (f fixedUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.freeMiB << 20}, nil
}

func TestRestartDuringAConversionRequiresOnlyTheSmallerMargin(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "replica", "cluster-0000000000000001-v1"), 0o700))
	require.NoError(t, writeIdentity(directory, identity{FormatVersion: 5, Node: "a"}))
	require.ErrorContains(t, checkConversionSpace(fixedUsageFS{vfs.Default, 191}, directory), "needs 193 MiB")
	require.NoError(t, checkConversionSpace(fixedUsageFS{vfs.Default, 193}, directory))

	// The first start raises the format version, and uses a part of the margin.
	store := identityStore{directory: directory, logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, store.loadIdentity("a"))
	require.NoError(t, checkConversionSpace(fixedUsageFS{vfs.Default, 150}, directory))
	require.ErrorContains(t, checkConversionSpace(fixedUsageFS{vfs.Default, 63}, directory), "needs 193 MiB")
}
