package lane

import (
	"cmp"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/contract/cursor"
)

// minTokenCount tokens are remembered. A call that is older than all gets the
// first possible token, which is correct and at worst costs a second attempt.
const minTokenCount = 1024

var errRestoreStateChanged = dcb.Errorf(dcb.CodeUnavailable, "the cluster has refused appends, because of a restore, an import or the promotion of a standby")

// knownHistory is what the lane has learned of the committed history.
type knownHistory struct {
	// head is the highest position known to be committed.
	head uint64
	// windowStart is the leader's last reported conflict window start. It is at most head.
	windowStart uint64
	// token passes the fences of all answers of the lane. tokens ends with it.
	token  dcb.FenceToken
	tokens []learnedToken
	// published is token for other goroutines.
	published atomic.Pointer[dcb.FenceToken]
	// restore is the latest state in a map or a head reply.
	restore protocol.Restore
}

// learnedToken is a token that the lane has known since learnedAt.
type learnedToken struct {
	token     dcb.FenceToken
	learnedAt time.Time
}

// recordToken takes the token of a committed entry.
func (h *knownHistory) recordToken(token dcb.FenceToken, now time.Time) {
	h.head = max(h.head, token.Position)
	if token = h.token.Max(token); token == h.token {
		return
	}
	if len(h.tokens) == 2*minTokenCount {
		h.tokens = slices.Delete(h.tokens, 0, minTokenCount)
	}
	h.token, h.tokens = token, append(h.tokens, learnedToken{token, now})
	h.published.Store(new(token))
}

func (h *knownHistory) getToken() dcb.FenceToken { return h.token.Max(dcb.NewFenceToken(0)) }

// findTokenBefore returns a token that the lane knew before moment.
func (h *knownHistory) findTokenBefore(moment time.Time) dcb.FenceToken {
	knownCount := sort.Search(len(h.tokens), func(index int) bool { return !h.tokens[index].learnedAt.Before(moment) })
	if knownCount == 0 {
		return dcb.NewFenceToken(0)
	}
	return h.tokens[knownCount-1].token
}

// getRecentPosition returns the position that a check must cover. The window may
// slide by half its length before the commit request arrives.
func (h *knownHistory) getRecentPosition() uint64 { return h.windowStart + (h.head-h.windowStart)/2 }

func (h *knownHistory) recordRestore(restore *protocol.Restore, now time.Time) {
	if restore.Version >= h.restore.Version {
		h.restore = *restore
	}
	// A promotion fences every key, and the token of its head precedes that fence.
	if restore.PredecessorID != "" {
		h.recordToken(dcb.FenceToken{Position: restore.Position, LogIndex: restore.Version}, now)
	}
}

// explainRestoreMismatch returns the error of a client's append with that verdict. The state may have changed again since.
func (h *knownHistory) explainRestoreMismatch() *dcb.Error {
	if h.restore.IsInProgress() {
		return backend.NewRestoreInProgressError()
	}
	return cmp.Or(h.restore.ExplainReadOnly(), errRestoreStateChanged)
}

// checkBarePosition refuses a backend.Call.BarePosition that a restore has made ambiguous. A read is checked after its head,
// whose reply has the restore state. An append is checked before its commit request, which is retried unless its map has that state.
func (h *knownHistory) checkBarePosition(position uint64) *dcb.Error {
	if position == 0 {
		return nil
	}
	err := cursor.Bound{Field: "a bound of the request", Position: position}.Check(h.restore.Histories)
	if err != nil && h.restore.IsInProgress() {
		return backend.NewRestoreInProgressError()
	}
	return err
}
