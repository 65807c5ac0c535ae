package client

import (
	"context"
	"slices"
	"strings"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/resend"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// AcquireLockAsync queues a chain for an advisory lock. Package decide does this
// for you. The call is never resent, and after an error the chain should release
// the lock or request it again. Otherwise the rules of AppendAsync apply.
func (c *Client) AcquireLockAsync(ctx context.Context, request *dcb.LockRequest, done func(dcb.LockGrant, error)) {
	message := tagstorev1.FromLockRequest(request)
	message.ClusterId = c.selectHistory(ctx, message.ClusterId)
	started := &call{ctx: ctx, sends: resend.Call{IsChained: true}, done: lockCallback(func(grant dcb.LockGrant, err error) {
		c.markPage(grant.Missed)
		done(grant, err)
	})}
	c.submitCall(started, request.Validate(), &tagstorev1.PipelineCall{AcquireLock: message})
}

// ReleaseLock gives up a lock, in order with the appends that were submitted
// before. It drops a note that exceeds dcb.MaxLockNoteBytes. It reports no
// failure: a lock that is not released is revoked once another writer waits.
func (c *Client) ReleaseLock(release *dcb.LockRelease) {
	message := tagstorev1.FromLockRelease(release)
	if len(message.Note) > dcb.MaxLockNoteBytes {
		message.Note = nil
	}
	_ = c.admitCall(&call{ctx: c.ctx, sends: resend.Call{IsChained: true}, hasNoResult: true, done: noCallback{}}, &tagstorev1.PipelineCall{ReleaseLock: message})
}

// MayLockTag reports whether tag is in the read scope of the client's token, as a lock requires.
func (c *Client) MayLockTag(tag string) bool {
	prefixes := c.readTagPrefixes.Load()
	return prefixes == nil || len(*prefixes) == 0 || slices.ContainsFunc(*prefixes, func(prefix string) bool { return strings.HasPrefix(tag, prefix) })
}

// WatchLocks calls yield when the chain should release a lock, because another
// writer waits for it or because it was lost. The zero name means all locks of
// the chain. yield must not block, and may still be running when stop returns.
func (c *Client) WatchLocks(chainID uint64, yield func(dcb.LockName)) (stop func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lockWatchers == nil {
		c.lockWatchers = map[uint64]func(dcb.LockName){}
	}
	c.lockWatchers[chainID] = yield
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.lockWatchers, chainID)
	}
}

func (c *Client) handleYieldNotices(notices []*tagstorev1.YieldNotice, completed *completions) {
	for _, notice := range notices {
		if yield := c.lockWatchers[notice.ChainId]; yield != nil {
			*completed = append(*completed, completion{done: yieldCallback{yield, dcb.LockName{Tag: notice.Tag, Type: notice.Type}}})
		}
	}
}

// yieldAllLocks follows a change of the current session, since a lock belongs to the stream that requested it.
func (c *Client) yieldAllLocks() {
	for _, yield := range c.lockWatchers {
		go yield(dcb.LockName{})
	}
}

type (
	lockCallback  func(dcb.LockGrant, error)
	noCallback    struct{}
	yieldCallback struct {
		yield func(dcb.LockName)
		name  dcb.LockName
	}
)

func (done lockCallback) deliverResult(result *tagstorev1.PipelineResult, err error) {
	done(result.ToLockGrant(), err)
}

func (noCallback) deliverResult(*tagstorev1.PipelineResult, error) {}

func (done yieldCallback) deliverResult(*tagstorev1.PipelineResult, error) { done.yield(done.name) }
