package sequencer

import (
	"runtime"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file makes the refusal of an idempotency key final for the earlier calls with that key.
//
// The log entry with the refusal lists the key. A later request with that key commits only if its
// fence token does not precede the entry. Every voter keeps the recent fences, so a change of
// leader forgets none. Older ones are covered by the floor, which fences every key: dropping a
// fence can refuse an append needlessly, but never admits one. The same holds for a collision of
// the 64-bit key hashes.

// minFenceCount fences are remembered. The older ones are dropped when there are twice as many.
const minFenceCount = 1 << 17

// fenceGroup holds the keys that one log entry fences. It is immutable once that entry is proposed.
type fenceGroup struct {
	// token follows every token that a client could hold while the entry was open.
	token     dcb.FenceToken
	keyHashes []uint64
	// knownAt is a local time by which the last key had been fenced. It is not replicated.
	knownAt time.Duration
}

// keyFences is the part of the replicated state that holds the fences.
type keyFences struct {
	// floor is the latest group that was dropped, without its keys.
	floor    fenceGroup
	groups   []*fenceGroup
	keyCount int
}

// addGroup returns the groups that it drops. It changes no element of an earlier copy of f.
func (f *keyFences) addGroup(group *fenceGroup) (dropped []*fenceGroup) {
	f.groups, f.keyCount = append(f.groups, group), f.keyCount+len(group.keyHashes)
	if f.keyCount < 2*minFenceCount {
		return nil
	}
	count := 0
	for ; f.keyCount-len(f.groups[count].keyHashes) >= minFenceCount; count++ {
		f.keyCount -= len(f.groups[count].keyHashes)
		f.floor = fenceGroup{token: f.groups[count].token, knownAt: f.groups[count].knownAt}
	}
	dropped, f.groups = f.groups[:count], slices.Clone(f.groups[count:])
	return dropped
}

// setKnownAt dates the fences of a snapshot that has just been decoded.
func (f *keyFences) setKnownAt(now time.Duration) {
	f.floor.knownAt = now
	for _, group := range f.groups {
		group.knownAt = now
	}
}

func (f *keyFences) Code(c *protocol.Codec) {
	protocol.CodeFenceToken(&f.floor.token, c)
	protocol.CodeSlice(c, &f.groups, func(group **fenceGroup, c *protocol.Codec) {
		if c.IsDecoding() {
			*group = new(fenceGroup)
		}
		protocol.CodeFenceToken(&(*group).token, c)
		if codeKeyHashes(&(*group).keyHashes, c); c.IsDecoding() {
			f.keyCount += len((*group).keyHashes)
		}
	})
}

func codeKeyHashes(hashes *[]uint64, c *protocol.Codec) {
	protocol.CodeSlice(c, hashes, func(hash *uint64, c *protocol.Codec) { c.Fixed64(hash) })
}

// fenceIndex is the leader's speculative keyFences, with a search by key.
type fenceIndex struct {
	keyFences
	// open belongs to the open command, or is nil.
	open         *fenceGroup
	latestGroups map[uint64]*fenceGroup
	// latestPositions has, by a hash of the key, the position of the latest fence. It spares nearly all appends the map.
	latestPositions [1 << 16]uint64
}

func newFenceIndex(applied keyFences) *fenceIndex {
	f := &fenceIndex{keyFences: applied, latestGroups: make(map[uint64]*fenceGroup, applied.keyCount)}
	f.groups = slices.Clone(f.groups)
	for _, group := range f.groups {
		for _, keyHash := range group.keyHashes {
			f.indexKey(keyHash, group)
		}
	}
	return f
}

func (f *fenceIndex) findLatestPosition(keyHash uint64) *uint64 {
	return &f.latestPositions[keyHash%uint64(len(f.latestPositions))]
}

// prefetchKeys overlaps the cache misses of findFence.
func (f *fenceIndex) prefetchKeys(requests []protocol.CommitRequest) {
	var checksum uint64
	for index := range requests {
		checksum += *f.findLatestPosition(requests[index].Key.Low)
	}
	runtime.KeepAlive(checksum)
}

func (f *fenceIndex) indexKey(keyHash uint64, group *fenceGroup) {
	f.latestGroups[keyHash], *f.findLatestPosition(keyHash) = group, group.token.Position
}

// addFence takes the token of the open command.
func (f *fenceIndex) addFence(keyHash uint64, token dcb.FenceToken, now time.Duration) {
	if f.open == nil {
		f.open = &fenceGroup{token: token}
	}
	f.open.keyHashes, f.open.knownAt = append(f.open.keyHashes, keyHash), now
	f.indexKey(keyHash, f.open)
}

// closeGroup returns the keys that the open command fences.
func (f *fenceIndex) closeGroup() (keyHashes []uint64) {
	if f.open == nil {
		return nil
	}
	for _, dropped := range f.addGroup(f.open) {
		for _, keyHash := range dropped.keyHashes {
			if f.latestGroups[keyHash] == dropped {
				delete(f.latestGroups, keyHash)
			}
		}
	}
	keyHashes, f.open = f.open.keyHashes, nil
	return keyHashes
}

// findFence returns the latest fence of a key if token precedes it, and otherwise nil.
func (f *fenceIndex) findFence(keyHash uint64, token dcb.FenceToken) *fenceGroup {
	if token.IsZero() || token.Position > max(f.floor.token.Position, *f.findLatestPosition(keyHash)) {
		return nil
	}
	latest := f.latestGroups[keyHash]
	if latest == nil {
		latest = &f.floor
	}
	if token.Precedes(latest.token) {
		return latest
	}
	return nil
}

// fenceKey requires that key is unused.
func (l *leader) fenceKey(key protocol.Fingerprint) {
	l.fences.addFence(key.Low, dcb.FenceToken{Position: l.open.head, LogIndex: l.nextIndex}, l.env.Now())
}

// refuseAsFenced returns a token that passes no fence which follows this decision.
// The age is that at time 0, until releaseVerdicts adds the time of the reply.
func (l *leader) refuseAsFenced(fence *fenceGroup) protocol.Verdict {
	l.env.Probe("sequencer_key_fenced")
	return protocol.Verdict{Code: protocol.VerdictKeyFenced, Position: l.open.head, LogIndex: l.nextIndex - 1, FenceAge: -fence.knownAt}
}
