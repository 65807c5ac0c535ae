package sequencer

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file makes the refusal of an idempotency key final for the earlier calls with that key.
//
// The log entry with the refusal lists the key. A later request with that key commits only if its
// fence token does not precede the entry. Every voter keeps the recent fences, so a change of
// leader forgets none. Older ones pass to a fenceSummary, and then to the floor, which fences every key:
// dropping a fence can refuse an append needlessly, but never admits one. The same holds for a collision of key hashes.
//
// A fence also stops the delayed sends of its own call. So it names that call, and the age in a verdict is that of the
// latest fence of any other call. The verdict also states whether that fence is only a summary, the floor or of an earlier leader, and whether one follows it whose
// equal ID may be a coincidence. With a scope that the cluster has issued, IDs are unique.

// minFenceCount fences are remembered with their calls and tokens.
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

// isSameCall is false if either call is unknown.
func (id callID) isSameCall(other callID) bool { return id.number != 0 && id == other }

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

// omitKeys returns a bound for the fences of g and of earlier groups.
func (g *fenceGroup) omitKeys() fenceGroup { return fenceGroup{token: g.token, knownAt: g.knownAt} }

// keyFences is the part of the replicated state that holds the fences.
type keyFences struct {
	// floor is the latest group that was forgotten, without its keys.
	floor fenceGroup
	// summaries and then groups hold the later ones, oldest first. keyCount counts the fences of groups.
	summaries []*fenceSummary
	groups    []*fenceGroup
	keyCount  int
}

// addGroup takes the timestamp of the entry of group.
func (f *keyFences) addGroup(group *fenceGroup, timestamp int64) {
	f.groups, f.keyCount = append(f.groups, group), f.keyCount+len(group.fences)
	for f.keyCount-len(f.groups[0].fences) >= minFenceCount {
		f.summarizeGroup(f.groups[0], timestamp)
		f.groups, f.keyCount = f.groups[1:], f.keyCount-len(f.groups[0].fences)
	}
}

func (f *keyFences) summarizeGroup(group *fenceGroup, timestamp int64) {
	for rest := group.fences; len(rest) > 0; {
		if len(f.summaries) == 0 || f.summaries[len(f.summaries)-1].isFull() {
			f.summaries = append(f.summaries, newFenceSummary())
		}
		summary := f.summaries[len(f.summaries)-1]
		rest, summary.latest, summary.timestamp = summary.addKeys(rest), group.omitKeys(), timestamp
	}
}

// forgetSummaries takes the timestamp of the latest entry.
func (f *keyFences) forgetSummaries(timestamp int64) {
	for len(f.summaries) > maxSummaryCount || len(f.summaries) > 0 && timestamp-f.summaries[0].timestamp > summaryLifetime.Microseconds() {
		f.floor = f.summaries[0].latest
		f.summaries = slices.Delete(f.summaries, 0, 1)
	}
}

// getSummarizedToken returns that of the latest group that has left f.groups.
func (f *keyFences) getSummarizedToken() dcb.FenceToken {
	if len(f.summaries) == 0 {
		return f.floor.token
	}
	return f.summaries[len(f.summaries)-1].latest.token
}

// findSummarizedFence returns a bound of the fences of a key that follow token and have left f.groups, or nil if there is none.
func (f *keyFences) findSummarizedFence(keyHash uint64, token dcb.FenceToken) *fenceGroup {
	for _, summary := range slices.Backward(f.summaries) {
		if !token.Precedes(summary.latest.token) {
			return nil
		}
		if summary.mayContain(keyHash) {
			return &summary.latest
		}
	}
	if token.Precedes(f.floor.token) {
		return &f.floor
	}
	return nil
}

// cloneFences returns a copy that later changes of f do not affect.
func (f *keyFences) cloneFences() keyFences {
	frozen := *f
	frozen.summaries = slices.Clone(f.summaries)
	if last := len(f.summaries) - 1; last >= 0 {
		frozen.summaries[last] = new(*f.summaries[last])
		frozen.summaries[last].slots = slices.Clone(f.summaries[last].slots)
	}
	return frozen
}

// setKnownAt dates the fences of a snapshot that has just been decoded.
func (f *keyFences) setKnownAt(now time.Duration) {
	f.floor.knownAt = now
	for _, summary := range f.summaries {
		summary.latest.knownAt = now
	}
	for _, group := range f.groups {
		group.knownAt = now
	}
}

// codeGroups codes all but the summaries, which earlier releases lack.
func (f *keyFences) codeGroups(c *protocol.Codec) {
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

func (f *keyFences) Code(c *protocol.Codec) {
	f.codeGroups(c)
	protocol.CodeSlice(c, &f.summaries, codeFenceSummary)
}

func codeFences(fences *[]fence, c *protocol.Codec) {
	protocol.CodeSlice(c, fences, func(coded *fence, c *protocol.Codec) {
		c.Fixed64(&coded.keyHash)
		coded.callID.Code(c)
	})
}

// fenceKey requires that the key of request is unused.
func (d *decider) fenceKey(request *protocol.CommitRequest) {
	d.fences.addFence(fence{request.Key.Low, getCallID(request)}, d.openToken, d.env.Now())
}

// fenceProvisionalKey reports whether it has fenced the unused key of request, whose call may still decide to append.
// That call must be able to pass its own fence, which needs a scope. A call that is fenced
// itself fences nothing, so two calls that both append afterwards do not stop each other.
func (d *decider) fenceProvisionalKey(request *protocol.CommitRequest) bool {
	if request.CallScope == 0 || request.CallID == 0 || d.fences.isFenced(request.Key.Low, request.FenceToken) {
		return false
	}
	d.env.Probe("sequencer_provisional_fence")
	d.fenceKey(request)
	return true
}

// refuseAsFenced returns a token that passes no fence which follows this decision.
// The age is that at time 0, until dateFences adds the time of the reply.
func (d *decider) refuseAsFenced(request *protocol.CommitRequest) protocol.Verdict {
	d.env.Probe("sequencer_key_fenced")
	verdict := protocol.Verdict{Code: protocol.VerdictKeyFenced, Position: d.openToken.Position, LogIndex: d.openToken.LogIndex - 1, FenceAge: ownFenceAge}
	other, hasSkipped := d.fences.findFence(request.Key.Low, request.FenceToken, getCallID(request))
	var fenceIndex uint64
	if verdict.IsFenceAssumed, verdict.HasEqualCallID = true, request.CallScope == 0 && hasSkipped; other != nil {
		verdict.FenceAge, verdict.IsFenceAssumed, fenceIndex = -other.knownAt, !other.isTimeExact, other.token.LogIndex
	}
	d.fenceIndexes = append(d.fenceIndexes, fenceIndex)
	return verdict
}
