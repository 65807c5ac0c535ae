package sequencer

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// maxGenerationFences bounds each of the two generations of keyFences, to about 10 MiB.
const maxGenerationFences = 1 << 17

// keyFences holds the moment at which each idempotency key was last fenced. It
// exists only in the leader's memory. What it has dropped, or an earlier leader
// held, is covered by floor, which fences every key. So forgetting a fence can
// refuse an append needlessly, but never admits one.
type keyFences struct {
	floor             dcb.FenceToken
	current, previous map[protocol.Fingerprint]dcb.FenceToken
	// previousEnd is the latest moment in previous.
	previousEnd dcb.FenceToken
	// latestPositions has, by a hash of the key, the position of the latest fence.
	// It stays in the processor's cache, and spares nearly all appends the maps.
	latestPositions [1 << 12]uint64
}

func (f *keyFences) findLatestPosition(key protocol.Fingerprint) *uint64 {
	return &f.latestPositions[key.Low%uint64(len(f.latestPositions))]
}

// isFenced reports whether token precedes the minimum of key.
func (f *keyFences) isFenced(key protocol.Fingerprint, token dcb.FenceToken) bool {
	return token.Position <= max(f.floor.Position, *f.findLatestPosition(key)) && token.Precedes(f.getMinimumToken(key))
}

// addFence requires that now precedes no earlier argument, nor floor.
func (f *keyFences) addFence(key protocol.Fingerprint, now dcb.FenceToken) {
	if *f.findLatestPosition(key) = now.Position; f.current == nil {
		f.current = map[protocol.Fingerprint]dcb.FenceToken{}
	}
	if f.current[key] = now; len(f.current) < maxGenerationFences {
		return
	}
	if f.previous != nil {
		f.floor = f.previousEnd
	}
	f.previous, f.current, f.previousEnd = f.current, nil, now
}

// getMinimumToken returns the earliest token with which key may commit.
func (f *keyFences) getMinimumToken(key protocol.Fingerprint) dcb.FenceToken {
	if token, found := f.current[key]; found {
		return token
	}
	if token, found := f.previous[key]; found {
		return token
	}
	return f.floor
}

// getCurrentToken returns the moment of the next decision. It follows every token that
// a client can hold, because clients learn positions and tokens from committed entries only.
func (l *leader) getCurrentToken() dcb.FenceToken {
	return dcb.FenceToken{Position: l.window.Head(), LogIndex: l.nextIndex}
}

// isFenceInvolved reports whether request sets a fence or is stopped by one.
func (l *leader) isFenceInvolved(request *protocol.CommitRequest) bool {
	return request.IsFence || !request.FenceToken.IsZero() && l.fences.isFenced(request.Key, request.FenceToken)
}

// decideFence decides a request for which isFenceInvolved holds. A key that has committed takes precedence.
func (l *leader) decideFence(request *protocol.CommitRequest) protocol.Verdict {
	if verdict, isUnused := l.window.CheckKey(request); !isUnused {
		return verdict
	}
	if request.IsFence {
		l.fences.addFence(request.Key, l.getCurrentToken())
	}
	token := l.fences.getMinimumToken(request.Key)
	return protocol.Verdict{Code: protocol.VerdictKeyFenced, Position: token.Position, LogIndex: token.LogIndex}
}
