package gateway

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

// isAcknowledged reports whether p, in its current incarnation, acknowledged a
// for the participant at index.
func (a *appendOperation) isAcknowledged(p *peer, index int) bool {
	for _, d := range a.deliveries {
		if reply := d.batch.reply; d.batch.peer == p && reply != nil &&
			reply.Status == protocol.PrepareStored && reply.Incarnation == p.incarnation &&
			reply.Ready.Contains(a.participants[index]) && a.getNeededPart(index)&^d.parts == 0 {
			return true
		}
	}
	return false
}

// hasQuorum reports whether a majority acknowledged a for the participant at index.
func (t *topology) hasQuorum(a *appendOperation, index int) bool {
	return hasMajority(t.replicas[a.participants[index]], func(p *peer) bool { return a.isAcknowledged(p, index) })
}

// verifiedQuorums counts the first participants of an append that have a quorum in the map with mapVersion.
type verifiedQuorums struct {
	mapVersion uint64
	count      int32
	isComplete bool
}

func (t *topology) hasVerifiedQuorums(a *appendOperation) bool {
	return a.quorums.isComplete && a.quorums.mapVersion == t.clusterMap.Version
}

// findMissingQuorum returns a participant of which no majority acknowledged a.
func (t *topology) findMissingQuorum(a *appendOperation) (protocol.PartitionID, bool) {
	q := &a.quorums
	if version := t.clusterMap.Version; q.mapVersion != version {
		*q = verifiedQuorums{mapVersion: version}
	}
	for ; int(q.count) < len(a.participants); q.count++ {
		if !t.hasQuorum(a, int(q.count)) {
			return a.participants[q.count], true
		}
	}
	q.isComplete = true
	return 0, false
}

// findBlockedPartition returns a participant that has no majority without the
// peers for which isBlocked holds.
func (t *topology) findBlockedPartition(participants []protocol.PartitionID, isBlocked func(*peer) bool) (protocol.PartitionID, bool) {
	for _, partition := range participants {
		if !hasMajority(t.replicas[partition], func(p *peer) bool { return !isBlocked(p) }) {
			return partition, true
		}
	}
	return 0, false
}

// checkQuorums fails if a majority of the replicas of a participant is known to be down.
func (t *topology) checkQuorums(participants []protocol.PartitionID) *dcb.Error {
	if partition, found := t.findBlockedPartition(participants, func(p *peer) bool { return p.down }); found {
		return translate.NewNoQuorumError(partition, "are down")
	}
	return nil
}

func hasMajority(replicas []*peer, isCounted func(*peer) bool) bool {
	count := 0
	for _, p := range replicas {
		if isCounted(p) {
			count++
		}
	}
	return count > len(replicas)/2
}
