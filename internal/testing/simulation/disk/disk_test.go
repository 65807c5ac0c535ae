package disk

import (
	"bytes"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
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
	require.False(t, holdsDurably(d, []byte("synced")), "the directory is not synced yet")
	directory, err := mount.OpenDir("/")
	require.NoError(t, err)
	require.NoError(t, directory.Sync())
	require.True(t, holdsDurably(d, []byte("synced")))
	return d, mount, created
}

func TestPowerLossKeepsSyncedDataAndAnyPartOfTheRest(t *testing.T) {
	unsynced, outcomes := bytes.Repeat([]byte{1}, 4*sectorBytes), map[string]bool{}
	for seed := range uint64(200) {
		d, mount, created := createSyncedFile(t, seed)
		_, err := created.Write(unsynced)
		require.NoError(t, err)
		require.NoError(t, mount.Rename("/a", "/b"))
		require.False(t, holdsDurably(d, unsynced))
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

func TestConcurrentCreationsOfADirectoryKeepItsEntries(t *testing.T) {
	d := New(rand.New(rand.NewPCG(0, 0)))
	other := d.Mount(func(bool) {})
	interrupted := d.Mount(func(bool) { require.NoError(t, other.MkdirAll("/parent/child", 0)) })
	require.NoError(t, interrupted.MkdirAll("/parent", 0))
	_, err := other.Stat("/parent/child")
	require.NoError(t, err)
}

func TestInjectedFaultsReachTheCaller(t *testing.T) {
	d, mount, created := createSyncedFile(t, 1)
	require.Equal(t, "/a", d.FlipBit("/"))
	require.False(t, holdsDurably(d, []byte("synced")))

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

// readBothWays returns the content of "/a" in the page cache and on the device.
func readBothWays(t *testing.T, mount *Mount) (cached, stored string) {
	cachedBytes, err := durablefs.ReadFile(mount, "/a", math.MaxInt)
	require.NoError(t, err)
	storedBytes, err := durablefs.ReadFile(durablefs.DeviceFS{FS: mount}, "/a", math.MaxInt)
	require.NoError(t, err)
	return string(cachedBytes), string(storedBytes)
}

func TestPagesOfAFailedWritebackStayReadableUntilTheyAreDropped(t *testing.T) {
	lost, lostCount := strings.Repeat("x", 2*pageBytes), 0
	for seed := range uint64(40) {
		d, mount, created := createSyncedFile(t, seed)
		_, err := created.Write([]byte(lost))
		require.NoError(t, err)
		mount.FailsNextSync = true
		require.ErrorIs(t, created.Sync(), syscall.EIO)
		mount.Detach()

		mount = d.Mount(func(bool) {})
		reopened, err := mount.Open("/a")
		require.NoError(t, err)
		require.NoError(t, reopened.Sync())
		cached, stored := readBothWays(t, mount)
		require.Equal(t, "synced"+lost, cached)
		require.Equal(t, cached == stored, holdsDurably(d, []byte(lost)))
		if cached != stored {
			lostCount++
		}
		if seed%2 == 0 {
			d.EvictPages(100)
		} else {
			d.LosePower()
		}
		cached, _ = readBothWays(t, mount)
		require.Equal(t, stored, cached)
	}
	require.Greater(t, lostCount, 20)
}

func TestPageCacheHidesDamageButNotFromDirectReads(t *testing.T) {
	d, mount, _ := createSyncedFile(t, 1)
	d.FlipBit("/")
	cached, stored := readBothWays(t, mount)
	require.Equal(t, "synced", cached)
	require.NotEqual(t, "synced", stored)
	d.EvictPages(100)
	cached, _ = readBothWays(t, mount)
	require.Equal(t, stored, cached)
}

func holdsDurably(d *Disk, content []byte) bool {
	return d.HasDurableFile(func(_ string, synced []byte) bool { return bytes.Contains(synced, content) })
}
