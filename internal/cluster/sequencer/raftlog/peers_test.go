package raftlog

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

func TestPeersAreOverwrittenInPlaceAndSurviveATornWrite(t *testing.T) {
	d := directory{vfs.Default, t.TempDir()}
	path := filepath.Join(d.path, peersFileName)
	openPeers := func() (*Log, protocol.PeerProcessList) {
		l := &Log{directory: d}
		peers, _, err := l.LoadPeers()
		require.NoError(t, err)
		return l, peers
	}
	buildPeers := func(nonce uint64) protocol.PeerProcessList {
		return protocol.PeerProcessList{{Node: "node", LatestNonce: nonce}}
	}
	l, peers := openPeers()
	require.Empty(t, peers)
	// An open descriptor keeps another file from getting the same inode number.
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	created, err := file.Stat()
	require.NoError(t, err)
	for nonce := uint64(1); nonce <= 3; nonce++ {
		require.NoError(t, l.StorePeers(buildPeers(nonce), nil))
		l, peers = openPeers()
		require.Equal(t, buildPeers(nonce), peers)
		current, err := os.Stat(path)
		require.NoError(t, err)
		require.True(t, os.SameFile(created, current) && current.Size() == created.Size(), "write %d needed new space", nonce)
	}
	_, err = file.WriteAt([]byte("torn"), peersSlotBytes+8)
	require.NoError(t, err)
	_, peers = openPeers()
	require.Equal(t, buildPeers(2), peers)
}

// unsyncedFS ends each write of a file before its sync, as a kill does.
type unsyncedFS struct{ vfs.FS }

type unsyncedFile struct{ vfs.File }

func (fs unsyncedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category, options...)
	return &unsyncedFile{file}, err
}

func (f *unsyncedFile) WriteAt(content []byte, offset int64) (int, error) {
	count, _ := f.File.WriteAt(content, offset)
	return count, os.ErrClosed
}

func TestDurablePeersSurviveTwoInterruptedWritesAndAPowerLoss(t *testing.T) {
	for seed := range uint64(200) {
		device := disk.New(rand.New(rand.NewPCG(seed, 0)))
		mount := device.Mount(func(bool) {})
		require.NoError(t, directory{mount, testDirectory}.createDirectory())
		restartAndStore := func(fs vfs.FS, nonce uint64) error {
			l := &Log{directory: directory{fs, testDirectory}}
			_, _, err := l.LoadPeers()
			require.NoError(t, err)
			return l.StorePeers(protocol.PeerProcessList{{Node: "node", LatestNonce: nonce, SupersededNonces: slices.Repeat([]uint64{nonce}, 1000)}}, nil)
		}
		require.NoError(t, restartAndStore(mount, 1))
		require.Error(t, restartAndStore(unsyncedFS{mount}, 2))
		if seed%2 == 0 {
			device.FailWriteback()
		}
		require.Error(t, restartAndStore(unsyncedFS{mount}, 3))
		device.LosePower()
		peers, _, err := (&Log{directory: directory{mount, testDirectory}}).LoadPeers()
		require.NoError(t, err)
		require.Len(t, peers, 1, "seed %d", seed)
	}
}

func TestEveryFlippedByteOfThePeersFileIsFoundAndRepaired(t *testing.T) {
	l := &Log{directory: directory{vfs.Default, t.TempDir()}}
	path := filepath.Join(l.directory.path, peersFileName)
	_, _, err := l.LoadPeers()
	require.NoError(t, err)
	peers := protocol.PeerProcessList{{Node: "first", LatestNonce: 1}, {Node: "second", LatestNonce: 2}}
	for _, stored := range []protocol.PeerProcessList{peers, peers, peers[:1]} {
		require.NoError(t, l.StorePeers(stored, nil))
		l.scrubPeers()
		require.False(t, l.HasUnreadablePeers())
	}
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	for offset, value := range intact {
		if value != 0 {
			damaged := slices.Clone(intact)
			damaged[offset] &= value - 1
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			l.scrubPeers()
			require.True(t, l.HasUnreadablePeers(), "offset %d", offset)
		}
	}
	require.NoError(t, l.StorePeers(peers[:1], nil))
	l.scrubPeers()
	require.False(t, l.HasUnreadablePeers())
	loaded, _, err := (&Log{directory: l.directory}).LoadPeers()
	require.NoError(t, err)
	require.Equal(t, peers[:1], loaded)
}

func TestLostContentOfThePeersFileIsFoundAndRepaired(t *testing.T) {
	for name, damageFile := range map[string]func(path string) error{
		"deleted":  os.Remove,
		"empty":    func(path string) error { return os.Truncate(path, 0) },
		"one slot": func(path string) error { return os.Truncate(path, peersSlotBytes) },
		"zeroed":   func(path string) error { return os.WriteFile(path, make([]byte, peersSlotCount*peersSlotBytes), 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			l := &Log{directory: directory{vfs.Default, t.TempDir()}}
			_, _, err := l.LoadPeers()
			require.NoError(t, err)
			peers := protocol.PeerProcessList{{Node: "first", LatestNonce: 1}}
			for range peersSlotCount {
				require.NoError(t, l.StorePeers(peers, nil))
			}
			require.NoError(t, damageFile(filepath.Join(l.directory.path, peersFileName)))
			l.scrubPeers()
			require.True(t, l.HasUnreadablePeers())

			require.NoError(t, l.StorePeers(peers, nil))
			l.scrubPeers()
			require.False(t, l.HasUnreadablePeers())
			loaded, _, err := (&Log{directory: l.directory}).LoadPeers()
			require.NoError(t, err)
			require.Equal(t, peers, loaded)
		})
	}
}

// The caller repeats a write that has lacked resources, but must stop after a failed sync.
func TestLackOfFileDescriptorsHidesNoFailedSyncOfThePeersFile(t *testing.T) {
	mount := disk.New(rand.New(rand.NewPCG(1, 0))).Mount(func(bool) {})
	l := &Log{directory: directory{mount, testDirectory}}
	require.NoError(t, l.directory.createDirectory())
	_, _, err := l.LoadPeers()
	require.NoError(t, err)
	mount.FailsNextSync = true
	l.directory.fs = errorfs.Wrap(mount, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpenDir {
			return syscall.EMFILE
		}
		return nil
	}))
	err = l.StorePeers(protocol.PeerProcessList{{Node: "node", LatestNonce: 1}}, nil)
	require.ErrorIs(t, err, syscall.EIO)
	require.False(t, durablefs.IsOutOfResources(err))
}
