package api

import (
	"hash/fnv"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// lockRights are required because a grant describes events, and a hold delays appends.
	lockRights = RightRead | RightAppend
	// maxUnsentNotices bounds the notices of a client that does not read. Its locks are revoked anyway.
	maxUnsentNotices = 1 << 14
)

func (t *Token) describeCaller() backend.Caller {
	hash := fnv.New64a()
	hash.Write([]byte(t.formatIdentity()))
	return backend.Caller{ID: hash.Sum64(), MayRead: t.Rights&RightRead != 0, Name: t.Name}
}

// getReadTagPrefixes returns nil if the scope of t does not restrict the tags that it may lock.
func (t *Token) getReadTagPrefixes() []string {
	if t.Scope == nil {
		return nil
	}
	return t.Scope.Read.TagPrefixes
}

func (p *pipeline) collectLockRequest(call *pipelineCall, request *dcb.LockRequest) error {
	err := call.admitRequest(lockRights, request)
	if err == nil {
		p.hasRequestedLocks = true
		p.locks = append(p.locks, backend.LockCall{Client: &p.lockClient, Request: request, Done: func(grant dcb.LockGrant, err error) {
			call.finishLockRequest(request, grant, err)
		}})
	}
	return err
}

// collectLockRelease also works during a shutdown, and ends a call that has no result.
func (p *pipeline) collectLockRelease(call *pipelineCall, release *dcb.LockRelease) error {
	err := release.Validate()
	if err == nil {
		p.releaseCalls([]*pipelineCall{call})
		if p.hasRequestedLocks {
			p.locks = append(p.locks, backend.LockCall{Client: &p.lockClient, Release: release})
		}
	}
	return err
}

// releaseAllLocks must follow the last submission of the stream's calls.
func (p *pipeline) releaseAllLocks() {
	if p.hasRequestedLocks {
		p.lane.SubmitLocks([]backend.LockCall{{Client: &p.lockClient}})
	}
}

func (c *pipelineCall) finishLockRequest(request *dcb.LockRequest, grant dcb.LockGrant, err error) {
	if err != nil {
		c.enqueueResult(err)
		return
	}
	c.result.AcquireLock = tagstorev1.FromLockGrant(grant)
	missed := backend.GetMissedRead(request, &grant)
	if missed == nil || !request.ReturnMissedEvents {
		c.enqueueResult(nil)
		return
	}
	// A lane's callback must not wait for that lane's input queue.
	go c.pipeline.submitReads([]backend.ReadCall{{Request: missed, BarePosition: c.barePosition, Done: func(page dcb.ReadPage, readError error) {
		if readError == nil {
			c.page = &page
		}
		c.enqueueResult(nil)
	}}})
}

func (p *pipeline) enqueueYieldNotice(chainID uint64, name dcb.LockName) {
	p.mutex.Lock()
	if len(p.notices) < maxUnsentNotices {
		p.notices = append(p.notices, &tagstorev1.YieldNotice{ChainId: chainID, Tag: name.Tag, Type: name.Type})
	}
	p.mutex.Unlock()
	p.wakeSender()
}
