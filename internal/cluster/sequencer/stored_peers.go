package sequencer

import (
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// A report lets a new process of a voter act, so the reporter must never again count an earlier one, which
// may only hang. The transport and the epochs exclude those. A restart must not forget either, so both are stored before the report.
// For the exception, see epochs.go.

// maxStoredPeerCount bounds the file. It exceeds the voters of several rosters.
const maxStoredPeerCount = 32

// storedPeers is the state of the peers file.
type storedPeers struct {
	// peers is in the order of the writes.
	peers     protocol.PeerProcessList
	epochs    protocol.Epochs
	isWriting bool
	// isDurable is set by the first write. An earlier process may not have synced what was loaded.
	isDurable bool
	// err is the result of the latest write. retryTime follows a failed one.
	err       error
	retryTime deadline
}

func (s *Sequencer) loadPeers() (err error) {
	s.storedPeers.peers, s.storedPeers.epochs, err = s.log.LoadPeers()
	s.epochs = s.storedPeers.epochs
	return err
}

// GetStoredPeers returns the processes that the transport must know. It must precede the first step of the machine.
func (s *Sequencer) GetStoredPeers() protocol.PeerProcessList { return s.storedPeers.peers }

// storePeer reports whether the epoch of node and the transport's knowledge of it are durable, and otherwise starts that write.
// The rank of a process changes when it registers. That is stored too, but delays no report.
func (s *Sequencer) storePeer(node protocol.NodeID) (isStored bool) {
	var current protocol.PeerProcesses
	if s.config.GetPeerProcesses != nil {
		current = s.config.GetPeerProcesses(node)
	}
	stored, peers := &s.storedPeers, s.storedPeers.peers
	index := slices.IndexFunc(peers, func(peer protocol.PeerProcesses) bool {
		return peer.Node == node && peer.LatestNonce == current.LatestNonce && slices.Equal(peer.SupersededNonces, current.SupersededNonces)
	})
	isStored = stored.isDurable && stored.epochs.FindEpoch(node) == s.epochs.FindEpoch(node) && (index >= 0 || current.LatestNonce == 0)
	if isStored && (index < 0 || peers[index].LatestRank == current.LatestRank) {
		return true
	}
	if current.LatestNonce != 0 {
		peers = append(slices.DeleteFunc(slices.Clone(peers), func(peer protocol.PeerProcesses) bool { return peer.Node == node }), current)
	}
	s.writePeers(peers[max(0, len(peers)-maxStoredPeerCount):])
	return isStored
}

// storeEpochsIfChanged also stores the epochs that no report awaits, such as the node's own. A group of one needs none.
func (s *Sequencer) storeEpochsIfChanged() {
	if len(s.roster.Voters) > 1 && !slices.Equal(s.storedPeers.epochs, s.epochs) {
		s.writePeers(s.storedPeers.peers)
	}
}

func (s *Sequencer) repairPeersFile() {
	if s.log.HasUnreadablePeers() || s.storedPeers.err != nil && s.isInRoster() {
		s.writePeers(s.storedPeers.peers)
	}
}

// writePeers starts a write of peers and the epochs, unless one is running or has just failed.
func (s *Sequencer) writePeers(peers protocol.PeerProcessList) {
	stored, epochs := &s.storedPeers, s.epochs
	if stored.isWriting || deadline(s.env.Now()) < stored.retryTime {
		return
	}
	stored.isWriting = true
	var err error
	s.env.RunInBackground(func() { err = s.log.StorePeers(peers, epochs) }, func() {
		switch stored.isWriting, stored.err = false, err; {
		case err == nil:
			stored.peers, stored.epochs, stored.isDurable = peers, epochs, true
		case durablefs.IsOutOfSpace(err) || durablefs.IsOutOfResources(err):
			s.env.Logger().Warn("cannot store the processes of the voters, so a restarted voter may not become ready", "error", err)
			stored.retryTime = deadline(s.env.Now() + rosterRetryInterval)
		default:
			s.env.Fail(fmt.Errorf("store the processes of the voters in %s: %w", s.config.Directory, err))
		}
	})
}
