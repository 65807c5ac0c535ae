package sequencer

import (
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// A report lets a new process of a voter act, so the reporter must never again count an earlier one, which
// may only hang. The transport refuses those. A restart must not forget them, so they are stored before the report.

// maxStoredPeerCount bounds the file. It exceeds the voters of several rosters.
const maxStoredPeerCount = 32

// storedPeers is the state of the peers file.
type storedPeers struct {
	// peers is in the order of the writes.
	peers     protocol.PeerProcessList
	isWriting bool
	// isDurable is set by the first write. An earlier process may not have synced what was loaded.
	isDurable bool
	// retryTime follows a failed write.
	retryTime deadline
}

func (s *Sequencer) loadPeers() (err error) {
	if s.config.GetPeerProcesses != nil {
		s.storedPeers.peers, err = s.log.LoadPeers()
	}
	return err
}

// GetStoredPeers returns the processes that the transport must know. It must precede the first step of the machine.
func (s *Sequencer) GetStoredPeers() protocol.PeerProcessList { return s.storedPeers.peers }

// storePeer reports whether the transport's knowledge of node is durable, and otherwise starts that write.
// The rank of a process changes when it registers. That is stored too, but delays no report.
func (s *Sequencer) storePeer(node protocol.NodeID) (isStored bool) {
	if s.config.GetPeerProcesses == nil {
		return true
	}
	stored, current := &s.storedPeers, s.config.GetPeerProcesses(node)
	if current.LatestNonce == 0 {
		return true
	}
	index := slices.IndexFunc(stored.peers, func(peer protocol.PeerProcesses) bool {
		return peer.Node == node && peer.LatestNonce == current.LatestNonce && slices.Equal(peer.SupersededNonces, current.SupersededNonces)
	})
	isStored = stored.isDurable && index >= 0
	if isStored && stored.peers[index].LatestRank == current.LatestRank || stored.isWriting || deadline(s.env.Now()) < stored.retryTime {
		return isStored
	}
	peers := append(slices.DeleteFunc(slices.Clone(stored.peers), func(peer protocol.PeerProcesses) bool { return peer.Node == node }), current)
	peers, stored.isWriting = peers[max(0, len(peers)-maxStoredPeerCount):], true
	var err error
	s.env.RunInBackground(func() { err = s.log.StorePeers(peers) }, func() {
		switch stored.isWriting = false; {
		case err == nil:
			stored.peers, stored.isDurable = peers, true
		case durablefs.IsOutOfSpace(err) || durablefs.IsOutOfResources(err):
			s.env.Logger().Warn("cannot store the process of a voter, which cannot recover until that succeeds", "voter", node, "error", err)
			stored.retryTime = deadline(s.env.Now() + rosterRetryInterval)
		default:
			s.env.Fail(fmt.Errorf("store the processes of %s in %s: %w", node, s.config.Directory, err))
		}
	})
	return isStored
}
