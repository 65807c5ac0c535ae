package sequencer

import (
	"cmp"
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
//
// A fence also stops the delayed sends of its own call. So it names that call, and the age in a verdict is that of the
// latest fence of any other call. The verdict also states whether that fence is only the floor or of an earlier leader, and whether one follows it whose
// equal ID may be a coincidence. With a scope that the cluster has issued, IDs are unique.

// minFenceCount fences are remembered. The older ones are dropped when there are twice as many.
const minFenceCount = 1 << 17

// ownFenceAge is reported if no other call has fenced the key. It exceeds the age of every call.
const ownFenceAge = 100 * 365 * 24 * time.Hour

// fence is the refusal of a key to a call.
type fence struct {
	keyHash uint64
	callID  callID
}

// callID has the CallScope and CallID of a request. number is 0 if the call is unknown.
type callID struct {
	scope  uint64
	number uint32
}

func getCallID(request *protocol.CommitRequest) callID {
	return callID{request.CallScope, request.CallID}
}

// scopeFlag follows the bits of an encoded number if a scope follows. Data format 4 has no scopes.
const scopeFlag = 1 << 32

func (id *callID) Code(c *protocol.Codec) {
	flagged := uint64(id.number)
	if id.scope != 0 {
		flagged |= scopeFlag
	}
	c.Uvarint(&flagged)
	if c.IsDecoding() {
		id.number = uint32(flagged)
		c.Require(flagged < 2*scopeFlag)
	}
	if flagged&scopeFlag != 0 {
		c.Uvarint(&id.scope)
	}
}

// fenceGroup holds the keys that one log entry fences. It is immutable once that entry is proposed.
type fenceGroup struct {
	// token follows every token that a client could hold while the entry was open.
	token  dcb.FenceToken
	fences []fence
	// knownAt is a local time by which the last key had been fenced. It is not replicated.
	knownAt time.Duration
	// isTimeExact is set if this leader has made the fences. Otherwise they may precede knownAt by any duration.
	isTimeExact bool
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
	f.groups, f.keyCount = append(f.groups, group), f.keyCount+len(group.fences)
	if f.keyCount < 2*minFenceCount {
		return nil
	}
	count := 0
	for ; f.keyCount-len(f.groups[count].fences) >= minFenceCount; count++ {
		f.keyCount -= len(f.groups[count].fences)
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
		if codeFences(&(*group).fences, c); c.IsDecoding() {
			f.keyCount += len((*group).fences)
		}
	})
}

func codeFences(fences *[]fence, c *protocol.Codec) {
	protocol.CodeSlice(c, fences, func(coded *fence, c *protocol.Codec) {
		c.Fixed64(&coded.keyHash)
		coded.callID.Code(c)
	})
}

// fenceIndex is the leader's speculative keyFences, with a search by key.
type fenceIndex struct {
	keyFences
	// open belongs to the open command, or is nil.
	open   *fenceGroup
	latest map[uint64]latestFence
	// otherGroups has, by key, the latest fence of another call than that in latest.
	otherGroups map[uint64]*fenceGroup
	// latestPositions has, by a hash of the key, the position of the latest fence. It spares nearly all appends the map.
	latestPositions [1 << 16]uint64
}

type latestFence struct {
	group  *fenceGroup
	callID callID
}

func (l latestFence) belongsTo(id callID) bool { return id.number != 0 && id == l.callID }

func newFenceIndex(applied keyFences) *fenceIndex {
	f := &fenceIndex{keyFences: applied, latest: make(map[uint64]latestFence, applied.keyCount), otherGroups: map[uint64]*fenceGroup{}}
	f.groups = slices.Clone(f.groups)
	for _, group := range f.groups {
		for _, added := range group.fences {
			f.indexFence(added, group)
		}
	}
	return f
}

func (f *fenceIndex) findLatestPosition(keyHash uint64) *uint64 {
	return &f.latestPositions[keyHash%uint64(len(f.latestPositions))]
}

// prefetchKeys overlaps the cache misses of isFenced.
func (f *fenceIndex) prefetchKeys(requests []protocol.CommitRequest) {
	var checksum uint64
	for index := range requests {
		checksum += *f.findLatestPosition(requests[index].Key.Low)
	}
	runtime.KeepAlive(checksum)
}

func (f *fenceIndex) indexFence(added fence, group *fenceGroup) {
	if previous, exists := f.latest[added.keyHash]; exists && !previous.belongsTo(added.callID) {
		f.otherGroups[added.keyHash] = previous.group
	}
	f.latest[added.keyHash], *f.findLatestPosition(added.keyHash) = latestFence{group, added.callID}, group.token.Position
}

// addFence takes the token of the open command.
func (f *fenceIndex) addFence(added fence, token dcb.FenceToken, now time.Duration) {
	if f.open == nil {
		f.open = &fenceGroup{token: token, isTimeExact: true}
	}
	f.open.fences, f.open.knownAt = append(f.open.fences, added), now
	f.indexFence(added, f.open)
}

// closeGroup returns the fences of the open command.
func (f *fenceIndex) closeGroup() (fences []fence) {
	if f.open == nil {
		return nil
	}
	for _, group := range f.addGroup(f.open) {
		for _, dropped := range group.fences {
			if f.latest[dropped.keyHash].group == group {
				delete(f.latest, dropped.keyHash)
			}
			if f.otherGroups[dropped.keyHash] == group {
				delete(f.otherGroups, dropped.keyHash)
			}
		}
	}
	fences, f.open = f.open.fences, nil
	return fences
}

// isFenced reports whether token precedes the latest fence of a key.
func (f *fenceIndex) isFenced(keyHash uint64, token dcb.FenceToken) bool {
	if token.IsZero() || token.Position > max(f.floor.token.Position, *f.findLatestPosition(keyHash)) {
		return false
	}
	return token.Precedes(cmp.Or(f.latest[keyHash].group, &f.floor).token)
}

// findOtherFence returns the latest fence of a key that may belong to another call than id.
func (f *fenceIndex) findOtherFence(keyHash uint64, id callID) *fenceGroup {
	latest := f.latest[keyHash]
	if latest.belongsTo(id) {
		latest.group = f.otherGroups[keyHash]
	}
	return cmp.Or(latest.group, &f.floor)
}

// fenceKey requires that the key of request is unused.
func (l *leader) fenceKey(request *protocol.CommitRequest) {
	l.fences.addFence(fence{request.Key.Low, getCallID(request)}, dcb.FenceToken{Position: l.open.head, LogIndex: l.nextIndex}, l.env.Now())
}

// refuseAsFenced returns a token that passes no fence which follows this decision.
// The age is that at time 0, until releaseVerdicts adds the time of the reply.
func (l *leader) refuseAsFenced(request *protocol.CommitRequest) protocol.Verdict {
	l.env.Probe("sequencer_key_fenced")
	verdict := protocol.Verdict{Code: protocol.VerdictKeyFenced, Position: l.open.head, LogIndex: l.nextIndex - 1, FenceAge: ownFenceAge}
	verdict.IsFenceAssumed, verdict.HasEqualCallID = true, request.CallScope == 0 && l.fences.latest[request.Key.Low].belongsTo(getCallID(request))
	if other := l.fences.findOtherFence(request.Key.Low, getCallID(request)); request.FenceToken.Precedes(other.token) {
		verdict.FenceAge, verdict.IsFenceAssumed = -other.knownAt, !other.isTimeExact
	}
	return verdict
}
