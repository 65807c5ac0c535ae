package sequencer

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// maxLeases bounds the live leases. Further requests are dropped.
const maxLeases = 1 << 16

// leaderLease is the leader's speculative view of a lease whose expiry it has not proposed.
type leaderLease struct {
	watermarks watermarks
	// silence grows with each maintenance run, not with the clock, so that a
	// leader that was paused does not expire the leases of live gateways.
	silence time.Duration
	// pendingBatches holds the MapVersion of each batch that is decided but not applied.
	pendingBatches map[uint64]uint64
	committed      sequenceSet
	// refused holds the chain members that their gateway will not submit again, or only to be refused.
	// failed omits those of them that it may count as committed by an earlier attempt.
	refused, failed sequenceSet
	// mayReclaim is set for a lease of an earlier leader, until its gateway has reclaimed its locks.
	mayReclaim bool
	// notices are sent to address, the sender of the latest batch.
	address     protocol.Address
	notices     []protocol.LockNotice
	noticeBytes int
}

// recordRefusal records the verdict of a chain member if no further submission of it can commit.
func (t *leaderLease) recordRefusal(request *protocol.CommitRequest, code protocol.VerdictCode) {
	switch code {
	case protocol.VerdictDuplicate, protocol.VerdictKeyReused:
		if request.HasGeneratedKey {
			t.refused.addSequence(request.Sequence)
			return
		}
	case protocol.VerdictDependencyFailed:
		if !slices.ContainsFunc(request.DependsOn, t.hasFailed) {
			return
		}
	case protocol.VerdictGuardFailed, protocol.VerdictLeaderChanged, protocol.VerdictBeyondHead:
	default:
		return
	}
	t.refused.addSequence(request.Sequence)
	t.failed.addSequence(request.Sequence)
}

// hasFailed reports whether no dependent of sequence can commit. No attempt has sequence 0.
func (t *leaderLease) hasFailed(sequence uint64) bool {
	return sequence == 0 || t.failed.containsAll([]uint64{sequence})
}

func (t *leaderLease) isDecided(sequence uint64) bool {
	return t.committed.containsAll([]uint64{sequence}) || t.refused.containsAll([]uint64{sequence})
}

func (l *leader) trackLease(granted *lease) {
	l.leases[granted.id] = &leaderLease{watermarks: granted.watermarks, pendingBatches: map[uint64]uint64{}}
	l.leaseIDs[granted.nonce] = granted.id
}

func (l *leader) handleLeaseRequest(from protocol.Address, nonce uint64) {
	if id, found := l.leaseIDs[nonce]; found {
		l.leases[id].silence = 0
		if id <= l.state.getLeaseID(l.state.applied.Index) {
			l.env.Send(from, &protocol.LeaseGrant{Nonce: nonce, Lease: id, Head: l.state.head})
		}
		return
	}
	if l.isOverloaded() || len(l.leases) >= maxLeases {
		l.env.Probe("sequencer_overloaded")
		return
	}
	id := l.state.getLeaseID(l.nextIndex)
	l.trackLease(&lease{id: id, nonce: nonce})
	l.replies = append(l.replies, pendingReply{index: l.nextIndex, to: from, message: &protocol.LeaseGrant{Nonce: nonce, Lease: id}})
	l.open.grantNonce = &nonce
	l.proposeCommand()
}

// expireLeases fences silent leases at once, and logs their expiry.
func (l *leader) expireLeases() {
	for index := range l.state.leases {
		granted := &l.state.leases[index]
		tracked := l.leases[granted.id]
		if tracked == nil {
			continue
		}
		if tracked.silence += maintenanceInterval; tracked.silence > l.member.config.LeaseTimeout {
			l.env.Probe("sequencer_lease_expired")
			delete(l.leases, granted.id)
			delete(l.leaseIDs, granted.nonce)
			l.open.expired = append(l.open.expired, granted.id)
		}
	}
}

// hasExpired reports whether the expiry of lease id has been applied.
func (s *state) hasExpired(id protocol.LeaseID) bool {
	return id <= s.getLeaseID(s.applied.Index) && s.findLease(id) == nil
}

// getLeaseID returns the ID of the lease that the entry at index grants.
func (s *state) getLeaseID(index uint64) protocol.LeaseID {
	return protocol.LeaseID(s.clusterMap.History.LeaseOffset + index)
}
