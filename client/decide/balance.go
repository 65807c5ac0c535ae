package decide

import (
	"cmp"
	"slices"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// An owner with more than its share of the group's commands sheds keys, but
// keeps its hottest: a key that moves loses its tag filter. Counts are per heartbeat.
const (
	// An owner may take overloadRatio times the mean, and always minOverloadCount (5,000/s).
	overloadRatio    = 1.35
	minOverloadCount = 500
	// It sheds keys once it has taken maxExcessCount commands more than that.
	maxExcessCount = 2000
	// Heartbeats below the allowance earn credit, of up to maxCreditHeartbeats means,
	// so that the uneven burst after a stall moves no keys.
	maxCreditHeartbeats = 10
	// It takes its keys back after maxCoolHeartbeats in a row with under a quarter of the allowance.
	maxCoolHeartbeats = 20
	// voteCount majority votes (Boyer-Moore), each over a part of the keys, find the hottest.
	voteCount = 64
)

type balancer struct {
	shedFraction uint32
	keptKey      uint64
	// dominantKey had over a third of the owner's commands in the last heartbeat, and minOverloadCount. It is 0 if none had.
	dominantKey uint64

	// ownedCount and groupCount are the commands of this owner and of all, since the last heartbeat.
	ownedCount, groupCount uint64
	// unreportedCount is the part of this owner's commands that no gateway has counted.
	unreportedCount uint64
	votes           [voteCount]vote
	excessCount     float64
	coolHeartbeats  int
}

type vote struct{ key, lead uint64 }

func (b *balancer) recordDecision(key uint64) {
	b.ownedCount++
	b.unreportedCount++
	switch v := &b.votes[key%voteCount]; {
	case key == v.key:
		v.lead++
	case v.lead == 0:
		*v = vote{key, 1}
	default:
		v.lead--
	}
}

// updateClaim runs once per heartbeat and reports whether the claim changed.
func (b *balancer) updateClaim(ownerCount int) bool {
	previous := b.shedFraction
	hottest := slices.MaxFunc(b.votes[:], func(a, b vote) int { return cmp.Compare(a.lead, b.lead) })
	if b.dominantKey = 0; hottest.lead > max(b.ownedCount/3, minOverloadCount) {
		b.dominantKey = hottest.key
	}
	owned, mean := float64(b.ownedCount), float64(max(b.groupCount, b.ownedCount))/float64(ownerCount)
	allowance := max(overloadRatio*mean, minOverloadCount)
	b.excessCount = max(b.excessCount+owned-allowance, min(b.excessCount, -maxCreditHeartbeats*mean))
	if b.coolHeartbeats++; owned >= allowance/4 {
		b.coolHeartbeats = 0
	}
	if b.coolHeartbeats > maxCoolHeartbeats {
		b.shedFraction, b.excessCount = 0, 0
	} else if b.excessCount > maxExcessCount {
		b.shedKeys(hottest, owned, mean)
	}
	b.ownedCount, b.groupCount, b.votes = 0, 0, [voteCount]vote{}
	return b.shedFraction != previous
}

// shedKeys keeps as many keys as bring owned down to mean, if all but the hottest are alike.
func (b *balancer) shedKeys(hottest vote, owned, mean float64) {
	keptRatio := max(mean-float64(hottest.lead), 0) / max(owned-float64(hottest.lead), 1)
	b.shedFraction = shedScale - uint32(keptRatio*float64(shedScale-b.shedFraction))
	b.keptKey, b.excessCount = hottest.key, 0
}

func (e *engine) buildClaim() *tagstorev1.Claim {
	return &tagstorev1.Claim{OwnerCount: uint32(e.options.OwnerCount), ShedFraction: e.balancer.shedFraction, KeptKey: e.balancer.keptKey}
}

// balanceLoad runs once per heartbeat.
func (e *engine) balanceLoad() {
	e.admission.adjustShare(e.balancer.ownedCount, e.balancer.groupCount)
	ownerCount := 1
	if e.group.home != nil {
		ownerCount = len(e.group.home.owners)
	}
	if e.balancer.updateClaim(ownerCount) {
		for _, s := range e.group.sessions {
			s.editRequest().Claim = e.buildClaim()
		}
	}
}
