package durablefs_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
