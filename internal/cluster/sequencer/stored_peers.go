package sequencer

import (
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// A report lets a new process of a voter act, so the reporter must never again count an earlier one, which
// may only hang. The transport and the epochs exclude those. A restart must not forget either, so both are stored before the report.
// For the exception, see process_epochs.go.

// maxStoredPeerCount bounds the file. It exceeds the voters of several rosters.
const maxStoredPeerCount = 32

// peersFile stores the processes and the epochs of the voters.
type peersFile struct {
	*localNode
	// peers is in the order of the writes.
	peers        protocol.PeerProcessList
	storedEpochs protocol.ProcessEpochs
	isWriting    bool
	// isDurable is set by the first write. An earlier process may not have synced what was loaded.
	isDurable bool
	// err is the result of the latest write. retryTime follows a failed one.
	err       error
	retryTime deadline
}

func (f *peersFile) loadPeers() (err error) {
	f.peers, f.storedEpochs, err = f.log.LoadPeers()
	f.epochs = f.storedEpochs
	return err
}

// GetStoredPeers returns the processes that the transport must know. It must precede the first step of the machine.
func (s *Sequencer) GetStoredPeers() protocol.PeerProcessList { return s.peersFile.peers }

// storePeer reports whether the epoch of node and the transport's knowledge of it are durable, and otherwise starts that write.
// The rank of a process changes when it registers. That is stored too, but delays no report.
func (f *peersFile) storePeer(node protocol.NodeID) (isStored bool) {
	var current protocol.PeerProcesses
	if f.config.GetPeerProcesses != nil {
		current = f.config.GetPeerProcesses(node)
	}
	peers := f.peers
	index := slices.IndexFunc(peers, func(peer protocol.PeerProcesses) bool {
		return peer.Node == node && peer.LatestNonce == current.LatestNonce && slices.Equal(peer.SupersededNonces, current.SupersededNonces)
	})
	isStored = f.isDurable && f.storedEpochs.FindEpoch(node) == f.epochs.FindEpoch(node) && (index >= 0 || current.LatestNonce == 0)
	if isStored && (index < 0 || peers[index].LatestRank == current.LatestRank) {
		return true
	}
	if current.LatestNonce != 0 {
		peers = append(slices.DeleteFunc(slices.Clone(peers), func(peer protocol.PeerProcesses) bool { return peer.Node == node }), current)
	}
	f.writePeers(peers[max(0, len(peers)-maxStoredPeerCount):])
	return isStored
}

// storeEpochsIfChanged also stores the epochs that no report awaits, such as the node's own. A group of one needs none.
func (f *peersFile) storeEpochsIfChanged() {
	if len(f.roster.Voters) > 1 && !slices.Equal(f.storedEpochs, f.epochs) {
		f.writePeers(f.peers)
	}
}

func (f *peersFile) repairIfNeeded() {
	if f.log.HasUnreadablePeers() || f.err != nil && f.isInRoster() {
		f.writePeers(f.peers)
	}
}

// writePeers starts a write of peers and the epochs, unless one is running or has just failed.
func (f *peersFile) writePeers(peers protocol.PeerProcessList) {
	epochs := f.epochs
	if f.isWriting || deadline(f.env.Now()) < f.retryTime {
		return
	}
	f.isWriting = true
	var err error
	f.env.RunInBackground(func() { err = f.log.StorePeers(peers, epochs) }, func() {
		switch f.isWriting, f.err = false, err; {
		case err == nil:
			f.peers, f.storedEpochs, f.isDurable = peers, epochs, true
		case durablefs.IsOutOfSpace(err) || durablefs.IsOutOfResources(err):
			f.env.Logger().Warn("cannot store the processes of the voters, so a restarted voter may not become ready", "error", err)
			f.retryTime = deadline(f.env.Now() + rosterRetryInterval)
		default:
			f.env.Fail(fmt.Errorf("store the processes of the voters in %s: %w", f.config.Directory, err))
		}
	})
}
