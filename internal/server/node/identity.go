package node

import (
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/cluster/eventloop"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer"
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

// identityStore keeps the identity files equal to the latest view. It belongs to the membership loop once that runs.
type identityStore struct {
	// identity is what the files hold.
	identity
	directory string
	logger    *slog.Logger
	view      *atomic.Pointer[protocol.View]
	// loop is set before the first write in the background.
	loop      *eventloop.Loop
	isWriting bool
}

// loadIdentity creates the files if the directory has none, and refuses those of another node than node.
func (s *identityStore) loadIdentity(node protocol.NodeID) error {
	directory := s.directory
	s.identity = identity{FormatVersion: formatVersion, Node: node}
	exists, needsWrite, err := s.readIdentity(vfs.Default)
	switch {
	case err != nil:
		return fmt.Errorf("data-dir: %w", err)
	case !exists:
		return writeIdentity(directory, s.identity)
	case s.FormatVersion < oldestFormatVersion || s.FormatVersion > formatVersion:
		return fmt.Errorf("data-dir: %s has format version %d, but this binary reads versions %d to %d",
			directory, s.FormatVersion, oldestFormatVersion, formatVersion)
	case s.Node != node:
		return fmt.Errorf("data-dir: %s belongs to node %s, not %s; restore advertise-address or use an empty directory", directory, s.Node, node)
	case s.FormatVersion < formatVersion && !protocol.SupportedVersions.Contains(protocol.FirstClusterVersion):
		return fmt.Errorf("data-dir: %s: %w", directory, protocol.SupportedVersions.CheckVersion(protocol.FirstClusterVersion))
	case needsWrite || s.FormatVersion < formatVersion:
		return s.rewriteIdentity()
	}
	return nil
}

func (s *identityStore) getKnownVersion() protocol.Roster {
	return protocol.Roster{RecoveryCount: s.RecoveryCount, Version: s.MapVersion}
}

// rewriteIdentity fails only in an upgrade. Under the old version number, the
// previous binary would open the directory and ignore the newer files.
func (s *identityStore) rewriteIdentity() error {
	directory, storedVersion := s.directory, s.FormatVersion
	s.FormatVersion = formatVersion
	if err := writeIdentity(directory, s.identity); err != nil {
		if storedVersion < formatVersion {
			return fmt.Errorf("data-dir: cannot upgrade %s from format version %d to %d: %w", directory, storedVersion, formatVersion, err)
		}
		s.logger.Warn("cannot repair the identity file", "error", err)
	}
	return nil
}

// updateIdentity runs as a step of the membership machine. A failed write, as
// on a full disk, does not stop the node, and is repeated with the next view.
func (s *identityStore) updateIdentity() {
	clusterMap := s.view.Load().Map
	updated := s.identity
	updated.ClusterID, updated.KnownPeers, updated.KnownVoters = clusterMap.ClusterID, listKnownPeers(clusterMap), clusterMap.ListVotingNodes()
	updated.HasSeveralInitialVoters = updated.HasSeveralInitialVoters || sequencer.HasLaterInitialVoter(clusterMap.Voters)
	if s.isWriting || updated.ClusterID == s.ClusterID && slices.Equal(updated.KnownPeers, s.KnownPeers) &&
		slices.Equal(updated.KnownVoters, s.KnownVoters) && updated.HasSeveralInitialVoters == s.HasSeveralInitialVoters {
		return
	}
	updated.RecoveryCount, updated.MapVersion = clusterMap.GetRoster().RecoveryCount, clusterMap.Version
	updated.Initializers, updated.ChosenVoters = nil, nil
	s.storeIdentity(updated, func(err error) {
		if err != nil {
			s.logger.Warn("cannot update the identity file", "error", err)
		}
	})
}

// storeInitializers implements membership.Config.StoreInitializers. An agent without a cluster has no view, so no other write is running.
func (s *identityStore) storeInitializers(initializers []protocol.NodeID, done func(error)) {
	updated := s.identity
	updated.Initializers = initializers
	s.storeIdentity(updated, done)
}

// storeChosenVoters implements membership.Config.StoreChosenVoters, under the conditions of storeInitializers.
func (s *identityStore) storeChosenVoters(voterSets [][]protocol.NodeID, done func(error)) {
	updated := s.identity
	updated.ChosenVoters = voterSets
	s.storeIdentity(updated, done)
}

// storeIdentity calls done as a step of the membership machine. A success is followed by the update for the latest view.
func (s *identityStore) storeIdentity(updated identity, done func(error)) {
	s.isWriting = true
	var err error
	s.loop.RunInBackground(func() { err = writeIdentity(s.directory, updated) }, func() {
		if s.isWriting = false; err == nil {
			s.identity = updated
		}
		if done(err); err == nil && s.view.Load() != nil {
			s.updateIdentity()
		}
	})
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
