package disk

import (
	"bytes"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// createSyncedFile returns a disk whose file "/a" durably holds "synced".
func createSyncedFile(t *testing.T, seed uint64) (*Disk, *Mount, vfs.File) {
	d := New(rand.New(rand.NewPCG(seed, 0)))
	mount := d.Mount(func(bool) {})
	created, err := mount.Create("/a", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = created.Write([]byte("synced"))
	require.NoError(t, err)
	require.NoError(t, created.Sync())
	require.False(t, d.HoldsDurably([]byte("synced")), "the directory is not synced yet")
	directory, err := mount.OpenDir("/")
	require.NoError(t, err)
	require.NoError(t, directory.Sync())
	require.True(t, d.HoldsDurably([]byte("synced")))
	return d, mount, created
}

func TestPowerLossKeepsSyncedDataAndAnyPartOfTheRest(t *testing.T) {
	unsynced, outcomes := bytes.Repeat([]byte{1}, 4*sectorBytes), map[string]bool{}
	for seed := range uint64(200) {
		d, mount, created := createSyncedFile(t, seed)
		_, err := created.Write(unsynced)
		require.NoError(t, err)
		require.NoError(t, mount.Rename("/a", "/b"))
		require.False(t, d.HoldsDurably(unsynced))
		d.LosePower()

		names, err := mount.List("/")
		require.NoError(t, err)
		require.Len(t, names, 1, "a rename is atomic")
		reopened, err := mount.Open(names[0])
		require.NoError(t, err)
		content, err := io.ReadAll(reopened)
		require.NoError(t, err)
		tail, hasSynced := bytes.CutPrefix(content, []byte("synced"))
		require.True(t, hasSynced)
		outcomes["name "+names[0]] = true
		outcomes["complete"] = outcomes["complete"] || bytes.Equal(tail, unsynced)
		outcomes["truncated"] = outcomes["truncated"] || len(tail) < len(unsynced)
		outcomes["hole"] = outcomes["hole"] || bytes.Contains(tail, []byte{0, 1})
	}
	require.Equal(t, map[string]bool{"name a": true, "name b": true, "complete": true, "truncated": true, "hole": true}, outcomes)
}

func TestInjectedFaultsReachTheCaller(t *testing.T) {
	d, mount, created := createSyncedFile(t, 1)
	require.Equal(t, "/a", d.FlipBit("/"))
	require.False(t, d.HoldsDurably([]byte("synced")))

	mount.FailsNextSync = true
	require.ErrorIs(t, created.Sync(), syscall.EIO)

	d.Space = SpaceExhausted
	_, err := created.Write([]byte("more"))
	require.ErrorIs(t, err, syscall.ENOSPC)

	mount.Detach()
	require.ErrorIs(t, mount.Remove("/a"), ErrDetached)
}

func TestFailedSyncIsReportedOnceToEachOpenDescriptor(t *testing.T) {
	_, mount, created := createSyncedFile(t, 1)
	openedBefore, err := mount.Open("/a")
	require.NoError(t, err)
	mount.FailsNextSync = true
	require.ErrorIs(t, created.Sync(), syscall.EIO)
	require.NoError(t, created.Sync(), "a retry must hide the loss, as on Linux")

	openedAfter, err := mount.Open("/a")
	require.NoError(t, err)
	require.NoError(t, openedAfter.Sync())
	require.ErrorIs(t, openedBefore.Sync(), syscall.EIO)
	require.NoError(t, openedBefore.Sync())
}
