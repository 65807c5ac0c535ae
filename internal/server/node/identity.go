package node

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/cluster/conversion"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer"
	"github.com/wildgate/tagstore/internal/storage/divergence"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

const (
	// formatVersion identifies the layout of the data directory. Every version
	// from oldestFormatVersion is read as it is. Version 2 changed the index runs and the log segments.
	// Version 3 added the evidence of divergent history to the snapshot, the applied batches and the checkpoint.
	// Version 4 added the history to the sequencer's entries and snapshot.
	// Version 5 added a fork at position 0, and the fork of a restore's source, to both.
	// It also added content hashes and the log's end to the index runs.
	// Version 6 replaced the forks in the sequencer's entries and snapshot by the list of histories.
	// It also added the bounds of appends to the index runs.
	// It is the last: later encodings follow the cluster version, which versionMarker stores.
	formatVersion       = 6
	oldestFormatVersion = 1
	// maxKnownPeerCount bounds the remembered peers, besides the voters.
	maxKnownPeerCount = 8
)

// identity binds a data directory to one node of one cluster.
type identity struct {
	FormatVersion int             `json:"formatVersion"`
	Node          protocol.NodeID `json:"node"`
	// ClusterID is 0 until the node has registered.
	ClusterID uint64 `json:"clusterId,string"`
	// KnownPeers extend the seeds, which may all have been replaced.
	KnownPeers []protocol.NodeID `json:"knownPeers"`
	// KnownVoters tell a sequencer with an older directory whom to ask.
	KnownVoters []protocol.NodeID `json:"knownVoters,omitempty"`
	// RecoveryCount and MapVersion identify the map from which both lists were taken.
	RecoveryCount uint64 `json:"recoveryCount,omitempty"`
	MapVersion    uint64 `json:"mapVersion,omitempty"`
	// HasSeveralInitialVoters is set once a map has shown that the cluster never had only one voter.
	HasSeveralInitialVoters bool `json:"hasSeveralInitialVoters,omitempty"`
	// Initializers have queried the node for an init. They are dropped once it has registered.
	Initializers []protocol.NodeID `json:"initializers,omitempty"`
	// ChosenVoters has the voters of each init that ran on the node, for as long.
	ChosenVoters [][]protocol.NodeID `json:"chosenVoters,omitempty"`
}

// openDataDirectory locks the directory and loads or creates its identity.
func (n *Node) openDataDirectory() error {
	directory := n.config.DataDirectory
	if err := durablefs.CreateRootDirectory(vfs.Default, directory); err != nil {
		return fmt.Errorf("data-dir: %w", err)
	}
	lock, err := vfs.Default.Lock(n.getPath("LOCK"))
	if err != nil {
		return fmt.Errorf("data-dir: cannot lock %s, which another node may be using: %w", directory, err)
	}
	n.closers = append(n.closers, lock.Close)

	n.versionMarker = &versionMarker{fileSystem: vfs.Default, directory: directory, supported: protocol.SupportedVersions, onFailure: n.reportFailure}
	if err := n.versionMarker.loadVersion(); err != nil {
		return fmt.Errorf("data-dir: %s: %w", directory, err)
	}
	// The replica checks this only after the node has registered, which would disturb the cluster at each restart.
	if err := divergence.Check(vfs.Default, n.getPath("replica")); err != nil {
		return fmt.Errorf("data-dir: %w", err)
	}
	// The previous release can still open a directory that this check refuses.
	if err := conversion.CheckSpace(vfs.Default, n.getPath("replica")); err != nil {
		return fmt.Errorf("data-dir: %w", err)
	}
	n.identity = identity{FormatVersion: formatVersion, Node: n.info.ID}
	exists, needsWrite, err := n.readIdentity(vfs.Default)
	switch {
	case err != nil:
		return fmt.Errorf("data-dir: %w", err)
	case !exists:
		return writeIdentity(directory, n.identity)
	case n.identity.FormatVersion < oldestFormatVersion || n.identity.FormatVersion > formatVersion:
		return fmt.Errorf("data-dir: %s has format version %d, but this binary reads versions %d to %d",
			directory, n.identity.FormatVersion, oldestFormatVersion, formatVersion)
	case n.identity.Node != n.info.ID:
		return fmt.Errorf("data-dir: %s belongs to node %s, not %s; restore advertise-address or use an empty directory", directory, n.identity.Node, n.info.ID)
	case n.identity.FormatVersion < formatVersion && !protocol.SupportedVersions.Contains(protocol.FirstClusterVersion):
		return fmt.Errorf("data-dir: %s: %w", directory, protocol.SupportedVersions.CheckVersion(protocol.FirstClusterVersion))
	case needsWrite || n.identity.FormatVersion < formatVersion:
		return n.rewriteIdentity()
	}
	return nil
}

// rewriteIdentity fails only in an upgrade. Under the old version number, the
// previous binary would open the directory and ignore the newer files.
func (n *Node) rewriteIdentity() error {
	directory, storedVersion := n.config.DataDirectory, n.identity.FormatVersion
	n.identity.FormatVersion = formatVersion
	if err := writeIdentity(directory, n.identity); err != nil {
		if storedVersion < formatVersion {
			return fmt.Errorf("data-dir: cannot upgrade %s from format version %d to %d: %w", directory, storedVersion, formatVersion, err)
		}
		n.config.Logger.Warn("cannot repair the identity file", "error", err)
	}
	return nil
}

func (n *Node) getPath(name string) string { return filepath.Join(n.config.DataDirectory, name) }

func (n *Node) listConfiguredSeeds() (seeds []protocol.NodeID) {
	for _, seed := range n.config.Seeds {
		seeds = append(seeds, protocol.NodeID(seed))
	}
	slices.Sort(seeds)
	return slices.Compact(seeds)
}

// updateIdentity runs as a step of the membership machine. A failed write, as
// on a full disk, does not stop the node, and is repeated with the next view.
func (n *Node) updateIdentity() {
	clusterMap := n.view.Load().Map
	updated := n.identity
	updated.ClusterID, updated.KnownPeers, updated.KnownVoters = clusterMap.ClusterID, listKnownPeers(clusterMap), listKnownVoters(clusterMap)
	updated.HasSeveralInitialVoters = updated.HasSeveralInitialVoters || sequencer.HasLaterInitialVoter(clusterMap.Voters)
	if n.isWritingIdentity || updated.ClusterID == n.identity.ClusterID && slices.Equal(updated.KnownPeers, n.identity.KnownPeers) &&
		slices.Equal(updated.KnownVoters, n.identity.KnownVoters) && updated.HasSeveralInitialVoters == n.identity.HasSeveralInitialVoters {
		return
	}
	updated.RecoveryCount, updated.MapVersion = clusterMap.GetRoster().RecoveryCount, clusterMap.Version
	updated.Initializers, updated.ChosenVoters = nil, nil
	n.storeIdentity(updated, func(err error) {
		if err != nil {
			n.config.Logger.Warn("cannot update the identity file", "error", err)
		}
	})
}

// storeInitializers implements membership.Config.StoreInitializers. An agent without a cluster has no view, so no other write is running.
func (n *Node) storeInitializers(initializers []protocol.NodeID, done func(error)) {
	updated := n.identity
	updated.Initializers = initializers
	n.storeIdentity(updated, done)
}

// storeChosenVoters implements membership.Config.StoreChosenVoters, under the conditions of storeInitializers.
func (n *Node) storeChosenVoters(voterSets [][]protocol.NodeID, done func(error)) {
	updated := n.identity
	updated.ChosenVoters = voterSets
	n.storeIdentity(updated, done)
}

// storeIdentity calls done as a step of the membership machine. A success is followed by the update for the latest view.
func (n *Node) storeIdentity(updated identity, done func(error)) {
	n.isWritingIdentity = true
	var err error
	n.loops[protocol.ActorMembership].RunInBackground(func() { err = writeIdentity(n.config.DataDirectory, updated) }, func() {
		if n.isWritingIdentity = false; err == nil {
			n.identity = updated
		}
		if done(err); err == nil && n.view.Load() != nil {
			n.updateIdentity()
		}
	})
}

func listKnownVoters(clusterMap *protocol.ClusterMap) (voters []protocol.NodeID) {
	for _, voter := range clusterMap.Voters {
		if !voter.Learner {
			voters = append(voters, voter.Node)
		}
	}
	return voters
}

func listKnownPeers(clusterMap *protocol.ClusterMap) (peers []protocol.NodeID) {
	for _, voter := range clusterMap.Voters {
		peers = append(peers, voter.Node)
	}
	for index := range min(len(clusterMap.Nodes), maxKnownPeerCount) {
		peers = append(peers, clusterMap.Nodes[index].ID)
	}
	slices.Sort(peers)
	return slices.Compact(peers)
}
