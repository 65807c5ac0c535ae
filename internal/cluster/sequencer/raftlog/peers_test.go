package raftlog

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestPeersAreOverwrittenInPlaceAndSurviveATornWrite(t *testing.T) {
	d := directory{vfs.Default, t.TempDir()}
	path := filepath.Join(d.path, peersFileName)
	openPeers := func() (*Log, protocol.PeerProcessList) {
		l := &Log{directory: d}
		peers, err := l.LoadPeers()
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
		require.NoError(t, l.StorePeers(buildPeers(nonce)))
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
