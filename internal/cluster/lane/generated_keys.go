package lane

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file keeps an append whose caller has chosen no key independent of the key's partition. The lane generates
// keys on a replica set that the append needs anyway. A client cannot, since it lacks the secret of the hash.
// So the lane fences a client's key if only its partition fails, after which the client may send the append with another.

// generateKey returns a key on the replica set of the first tag of events. Without a tag, it omits the lost partitions.
func (b *batch) generateKey(events []protocol.EventSummary) string {
	known := b.identity
	taggedIndex := slices.IndexFunc(events, func(event protocol.EventSummary) bool { return len(event.Tags) > 0 })
	for {
		key := b.entry.lane.keys.GenerateKey()
		partition := known.hasher.GetPartition(known.hasher.HashKey(key))
		if taggedIndex < 0 && !known.lostPartitions.Contains(partition) ||
			taggedIndex >= 0 && known.setIndexes[partition] == known.setIndexes[known.hasher.GetPartition(events[taggedIndex].Tags[0])] {
			return key
		}
	}
}

// keyFence is the state of a row that only fences its key.
type keyFence struct {
	// events are those of the append, which an earlier send may have committed.
	events []protocol.EventSummary
	// refusal is the result once the key is fenced.
	refusal *dcb.Error
}

// convertToKeyFence reports whether r now fences its key, instead of failing with refusal because partition has no quorum.
func (p *preparer) convertToKeyFence(r *row, partition protocol.PartitionID, refusal *dcb.Error) bool {
	failedSet := p.topology.locations[partition].set
	isNeeded := func(tag protocol.Fingerprint) bool {
		set := p.topology.findSet(tag)
		return set == failedSet || set.isDown()
	}
	switch {
	case !r.isKeyReplaceable || r.isUncertain || r.member != nil || r.hasTombstones() || p.topology.locations[r.keyPartition].set != failedSet:
		return false
	case r.commit.KeyChecked < p.history.windowStart && !slices.ContainsFunc(failedSet.peers, func(replica *peer) bool { return !replica.isDown }):
		// Neither the conflict window nor a replica can tell whether the key has committed.
		return false
	case slices.ContainsFunc(r.commit.Events, func(event protocol.EventSummary) bool { return slices.ContainsFunc(event.Tags, isNeeded) }),
		slices.ContainsFunc(r.commit.Guards, func(guard protocol.Guard) bool { return len(guard.Item.Tags) == 0 || isNeeded(guard.Item.Tags[0]) }):
		return false
	}
	p.intake.releaseRow(r, dcb.AppendResult{})
	refusal.HasFencedKey = true
	r.keyFence, r.skipsWrite = &keyFence{r.commit.Events, refusal}, true
	r.commit.Events, r.commit.Guards, r.commit.IsFence = nil, nil, true
	return true
}
