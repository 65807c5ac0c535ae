package durablefs_test

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

func TestCreatedAncestorsSurvivePowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	require.NoError(t, durablefs.CreateDirectory(fs, "/a/b/c"))
	require.NoError(t, fs.MkdirAll("/a/b/unsynced", 0o750))
	names, err := fs.CrashClone(vfs.CrashCloneCfg{}).List("/a/b")
	require.NoError(t, err)
	require.Equal(t, []string{"c"}, names)
}

func TestOnlyAnAncestorMayBeOnAFileSystemWithoutFsync(t *testing.T) {
	createWithFailure := func(path string, failure error) error {
		return durablefs.CreateRootDirectory(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync && operation.Path == path {
				return failure
			}
			return nil
		})), "/image/volume/data")
	}
	require.NoError(t, createWithFailure("/image", syscall.EINVAL))
	require.NoError(t, createWithFailure("/image", syscall.EROFS))
	require.ErrorIs(t, createWithFailure("/image", syscall.EIO), durablefs.ErrSyncFailed)
	require.ErrorIs(t, createWithFailure("/image/volume/data", syscall.EINVAL), durablefs.ErrSyncFailed)
}
