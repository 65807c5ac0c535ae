package sequencer

import (
	"cmp"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer/window"
)

// DefaultMaxDirectGateways busy gateways send the leader 4,000 frames a second.
const DefaultMaxDirectGateways = 64

// Config configures a Sequencer. A zero limit or timeout selects its default.
type Config struct {
	// AdoptVersion is called with the applied cluster version before anything is encoded at it. An error stops the node.
	AdoptVersion func(protocol.ClusterVersion) error
	FS           vfs.FS
	// Directory holds the Raft log and its snapshot.
	Directory string
	// ClusterID, unless 0, is the cluster of the node's other data. New refuses the directory of another one.
	ClusterID uint64
	// IsLogCurrent is the Sequencer.IsLogCurrent of a predecessor that this process has just closed. The
	// directory then cannot be an old copy, so the member does not wait for the other voters' reports.
	IsLogCurrent bool
	// Seeds is the node's join setting. KnownVoters are the voters that the data directory names outside Directory, and KnownPeers its other nodes.
	Seeds, KnownVoters, KnownPeers []protocol.NodeID
	// KnownVersion has the RecoveryCount and Version of the map that named those nodes, or zeros if they are unknown.
	KnownVersion protocol.Roster
	// HasSeveralInitialVoters is set if HasLaterInitialVoter has held for any map of the cluster.
	HasSeveralInitialVoters bool
	// IdentifySeed calls done, as a step of the sequencer, with the nodes of seed in scope. If it is nil, every seed is the ID of a node.
	IdentifySeed func(seed protocol.NodeID, scope protocol.SeedScope, done func([]protocol.NodeID))
	// GetPeerProcesses is that of the transport, or nil if that does not tell processes apart.
	GetPeerProcesses func(node protocol.NodeID) protocol.PeerProcesses
	// WindowCapacity is the event capacity of the leader's conflict window.
	WindowCapacity int
	// ScanLimit is the window's limit on the work for one request.
	ScanLimit uint64
	// A snapshot is taken within SnapshotInterval entries, or after SnapshotBytes
	// of entries if that is at least a quarter of the previous snapshot.
	SnapshotInterval int
	SnapshotBytes    int
	// SnapshotChunkBytes bounds one message of a snapshot transfer.
	SnapshotChunkBytes int
	// MaxFrameCommits bounds a feed frame. Each requested partition may still get one commit.
	MaxFrameCommits int
	// MaxDirectGateways bounds the gateway nodes that reach the leader without a router.
	MaxDirectGateways int
	// GetBusyTime returns the total time for which the machine has run. If it is nil, the machine never counts as busy.
	GetBusyTime func() time.Duration
	// ElectionTimeout is the silence after which a follower abandons its leader.
	// It campaigns after a delay of up to half as much again. While a large
	// cluster forms, placement.ScaleTimeout extends it.
	ElectionTimeout time.Duration
	// LeaseTimeout is the silence after which a gateway's lease expires.
	LeaseTimeout time.Duration
	// DownTimeout and DeadTimeout are those of placement.ControllerConfig.
	DownTimeout time.Duration
	DeadTimeout time.Duration
}

func (c Config) applyDefaults() Config {
	if c.AdoptVersion == nil {
		c.AdoptVersion = protocol.SupportedVersions.CheckVersion
	}
	c.WindowCapacity = cmp.Or(c.WindowCapacity, 1<<19)
	c.ScanLimit = cmp.Or(c.ScanLimit, window.DefaultScanLimit)
	c.SnapshotInterval = cmp.Or(c.SnapshotInterval, 1<<16)
	c.SnapshotBytes = cmp.Or(c.SnapshotBytes, 32<<20)
	c.SnapshotChunkBytes = cmp.Or(c.SnapshotChunkBytes, 1<<20)
	c.MaxFrameCommits = cmp.Or(c.MaxFrameCommits, 1<<17)
	c.MaxDirectGateways = cmp.Or(c.MaxDirectGateways, DefaultMaxDirectGateways)
	c.ElectionTimeout = cmp.Or(c.ElectionTimeout, 300*time.Millisecond)
	c.LeaseTimeout = cmp.Or(c.LeaseTimeout, 2*time.Second)
	return c
}

// deadline schedules periodic work. The zero value is due at once.
type deadline time.Duration

// renewIfDue reports whether the deadline has passed, and if so moves it to now+interval.
func (d *deadline) renewIfDue(now, interval time.Duration) bool {
	if now < time.Duration(*d) {
		return false
	}
	*d = deadline(now + interval)
	return true
}
