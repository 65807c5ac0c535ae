package gateway

import (
	"bytes"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
	"github.com/wildgate/tagstore/internal/runtime/credit"
)

const (
	// maxClaimCount bounds the locks that the chains of a lane hold or wait for.
	maxClaimCount      = 1 << 16
	maxTokenClaimCount = maxClaimCount / 2
	// claimTimeout bounds the wait for a grant.
	claimTimeout = dcb.LockRequestTimeout
)

type claimName struct {
	writer protocol.Writer
	lock   protocol.Fingerprint
}

// lockClaim is a chain's request for a lock, and then its hold.
type lockClaim struct {
	client *backend.LockClient
	name   dcb.LockName
	// operation is the request, and becomes the release.
	operation protocol.LockOperation
	// done is nil once the request has been answered.
	done                func(dcb.LockGrant, error)
	requestedAt, sentAt time.Duration
	// isYielding is set once the client has been asked to release the lock, or has done so.
	isYielding bool
	// isExpired is set while a claim without a grant has been answered, and keeps its position for a repeated request.
	isExpired bool
	// isReleased is set once the release has been sent.
	isReleased bool
}

func (c *lockClaim) getName() claimName { return claimName{c.operation.Writer, c.operation.Name} }

// lockStep is a backend.LockCall with its fingerprints.
type lockStep struct {
	call  backend.LockCall
	name  claimName
	types []protocol.Fingerprint
}

func (l lane) SubmitLocks(calls []backend.LockCall) {
	g := l.gateway
	hasher := g.hasher.Load()
	steps := make([]lockStep, 0, len(calls))
	for _, call := range calls {
		if hasher != nil {
			steps = append(steps, newLockStep(*hasher, call))
		} else if call.Request != nil {
			call.Done(dcb.LockGrant{}, translate.NewNotJoinedError())
		}
	}
	l.post(func() {
		g.now = g.env.Now()
		for index := range steps {
			switch step := &steps[index]; {
			case step.call.Request != nil:
				g.acquireLock(step)
			case step.call.Release != nil:
				g.releaseLock(g.locks.claimsByName[step.name], step.call.Release)
			default:
				g.releaseClientLocks(step.call.Client)
			}
		}
	})
}

func newLockStep(hasher protocol.Hasher, call backend.LockCall) lockStep {
	step := lockStep{call: call, name: claimName{writer: protocol.Writer{Token: call.Client.Caller.ID}}}
	var name dcb.LockName
	if request := call.Request; request != nil {
		names := fingerprinter{hasher: hasher}
		name, step.name.writer.Chain, step.types = request.Name, request.ChainID, names.hashNames(typeName, request.Types...)
	} else if call.Release != nil {
		name, step.name.writer.Chain = call.Release.Name, call.Release.ChainID
	}
	if name.Tag != "" {
		step.name.lock = hasher.HashTag(name.Tag)
	} else {
		step.name.lock = hasher.HashType(name.Type)
	}
	return step
}

// isResumedBy reports whether step repeats the request of c, which has expired.
func (c *lockClaim) isResumedBy(step *lockStep) bool {
	request, o := step.call.Request, &c.operation
	return c.isExpired && c.client == step.call.Client && !request.ContinuesSet && slices.Equal(step.types, o.Item.Types) && request.After == o.Position &&
		request.NoteFormat == o.NoteFormat && request.AcceptsHandoff == o.AcceptsHandoff && request.AwaitsVerdict == o.AwaitsVerdict
}

func (g *Gateway) acquireLock(step *lockStep) {
	l, request, token := &g.locks, step.call.Request, step.name.writer.Token
	if c := l.claimsByName[step.name]; c != nil && c.isResumedBy(step) && l.openSets[step.name.writer] == nil {
		g.env.Probe("gateway.lock_request_resumed")
		c.done, c.requestedAt, c.isExpired = step.call.Done, g.now, false
		g.sendClaim(c)
		return
	}
	g.releaseLock(l.claimsByName[step.name], &dcb.LockRelease{})
	if len(l.claims) >= maxClaimCount || l.claimCounts[token] >= maxTokenClaimCount {
		step.call.Done(dcb.LockGrant{}, credit.NewRefusal("the gateway tracks %d locks, %d of them for this token", len(l.claims), l.claimCounts[token]))
		return
	}
	c := &lockClaim{
		client: step.call.Client, name: request.Name, done: step.call.Done, requestedAt: g.now, sentAt: g.now,
		operation: protocol.LockOperation{
			Kind: protocol.LockAcquire, ID: l.takeID(), Name: step.name.lock, Item: protocol.Item{Types: step.types}, Writer: step.name.writer,
			Position: request.After, NoteFormat: request.NoteFormat, AcceptsHandoff: request.AcceptsHandoff, AwaitsVerdict: request.AwaitsVerdict,
		},
	}
	l.claims[c.operation.ID], l.claimsByName[step.name], l.ungranted = c, c, append(l.ungranted, c)
	l.claimCounts[token]++
	writer := step.name.writer
	if c.operation.IsInSet = request.ContinuesSet || l.openSets[writer] != nil; !c.operation.IsInSet {
		g.sendClaim(c)
	} else if l.openSets[writer] = append(l.openSets[writer], c); !request.ContinuesSet {
		g.sendSet(writer)
	}
}

// sendSet ends the open set of writer, if there is one. Its requests are adjacent, so the leader applies nothing between them.
func (g *Gateway) sendSet(writer protocol.Writer) {
	for _, c := range g.locks.openSets[writer] {
		g.sendClaim(c)
	}
	delete(g.locks.openSets, writer)
}

func (g *Gateway) sendClaim(c *lockClaim) {
	c.sentAt = g.now
	g.queueLockOperation(c.operation)
}

func (c *lockClaim) answerRequest(grant dcb.LockGrant, err error) {
	done := c.done
	c.done = nil
	done(grant, err)
}

func (c *lockClaim) askToYield() {
	if !c.isYielding {
		c.isYielding = true
		c.client.Yield(c.operation.Writer.Chain, c.name)
	}
}

func (g *Gateway) handleClaimNotice(notice *protocol.LockNotice) {
	switch c := g.locks.claims[notice.ID]; {
	case c == nil:
		// The release was lost, or a delayed request followed it.
		g.queueLockOperation(protocol.LockOperation{Kind: protocol.LockRelease, ID: notice.ID, Name: notice.Name})
	case notice.Kind == protocol.NoticeYield:
		// Before the grant, the resent request gets a grant that says the same.
		if c.done == nil && !c.isExpired {
			c.askToYield()
		}
	case c.done != nil:
		c.isYielding = notice.IsContended
		grant := dcb.LockGrant{
			ChangedAt: notice.ChangedAt, Position: notice.Position, MustYield: notice.IsContended,
			Note: dcb.LockNote{Data: notice.Note, Position: notice.NotePosition},
		}
		if notice.Kind == protocol.NoticeHandedOff {
			grant.Note.Position, grant.Note.HandoffID = 0, g.receiveHandoff(c, notice)
		}
		g.head = max(g.head, notice.Position)
		c.answerRequest(grant, nil)
	}
}

// releaseLock ends c, which may be nil.
func (g *Gateway) releaseLock(c *lockClaim, release *dcb.LockRelease) {
	if c == nil {
		return
	}
	if c.operation.IsInSet && slices.Contains(g.locks.openSets[c.operation.Writer], c) {
		g.sendSet(c.operation.Writer)
	}
	delete(g.locks.claimsByName, c.getName())
	if c.isYielding, c.isExpired = true, false; c.done != nil {
		c.answerRequest(dcb.LockGrant{}, dcb.Errorf(dcb.CodeUnavailable, "the lock request was canceled or replaced"))
	}
	c.operation.Kind, c.operation.Note, c.operation.Position = protocol.LockRelease, release.Note, release.NotePosition
	if release.LastIndex != 0 {
		member := g.chains.findChainMember(c.operation.Writer, release.LastIndex)
		if a := member.unfinished; a != nil {
			// The note may alias a large message.
			c.operation.Note, a.releases = bytes.Clone(release.Note), append(a.releases, c)
			if a.commitBatch == nil || a.commitBatch.requests.Count == 0 {
				g.sendReleases(a)
			}
			return
		}
		c.operation.Position = member.lastPosition
	}
	g.sendRelease(c)
}

// sendReleases sends the releases that name a. It requires that the leader has no
// commit request of a, so that it sees the release first, or that a has finished.
func (g *Gateway) sendReleases(a *appendOperation) {
	for _, c := range a.releases {
		if c.isReleased {
			continue
		}
		c.operation.Position = a.lastPosition
		if !a.finished && g.session.lease != 0 {
			c.operation.Sequence, a.commit.EndsHold = g.session.getSequence(a.serial), true
		}
		g.sendRelease(c)
	}
}

// reclaimReleases makes the locks that were released behind a drain again.
func (g *Gateway) reclaimReleases(a *appendOperation) {
	for _, c := range a.releases {
		if c.isReleased && !a.isRefusalCertain() {
			a.commit.EndsHold = true
			g.sendReclaim(c, g.session.getSequence(a.serial))
		}
	}
}

func (g *Gateway) sendReclaim(c *lockClaim, sequence uint64) {
	reclaim := c.operation
	reclaim.Kind, reclaim.Sequence, reclaim.Note = protocol.LockReclaim, sequence, nil
	g.queueLockOperation(reclaim)
}

func (g *Gateway) sendRelease(c *lockClaim) {
	l, o := &g.locks, &c.operation
	c.isReleased = true
	delete(l.claims, o.ID)
	if l.claimCounts[o.Writer.Token]--; l.claimCounts[o.Writer.Token] == 0 {
		delete(l.claimCounts, o.Writer.Token)
	}
	g.queueLockOperation(protocol.LockOperation{Kind: protocol.LockRelease, ID: o.ID, Name: o.Name, Position: o.Position, Sequence: o.Sequence, Note: o.Note})
}

// leaveLocks tells the leader what the locks that wait for the finished append a need to know.
func (g *Gateway) leaveLocks(a *appendOperation) {
	if (a.commit.EndsHold || a.commit.WaitCount > 0) && a.lastPosition == 0 {
		g.queueLockOperation(protocol.LockOperation{Kind: protocol.LockAbandon, Sequence: g.session.getSequence(a.serial)})
	}
	g.sendReleases(a)
	a.releases = nil
}

func (g *Gateway) releaseClientLocks(client *backend.LockClient) {
	for _, c := range listByID(g.locks.claims) {
		if c.client == client && c.operation.Kind == protocol.LockAcquire {
			g.releaseLock(c, &dcb.LockRelease{})
		}
	}
}

// resetClaim repeats a request, or reclaims a held lock. A reclaim has no reply, so the client is asked to release the lock.
func (g *Gateway) resetClaim(c *lockClaim) {
	if c.done != nil || c.isExpired {
		g.sendClaim(c)
	} else {
		g.env.Probe("gateway.lock_lost")
		g.sendReclaim(c, 0)
		c.askToYield()
	}
}

func (g *Gateway) sweepClaims() {
	g.locks.ungranted = slices.DeleteFunc(g.locks.ungranted, func(c *lockClaim) bool {
		switch {
		case c.isExpired && g.now-c.requestedAt >= claimTimeout+dcb.LockYieldTimeout:
			g.releaseLock(c, &dcb.LockRelease{})
		case c.done == nil:
		case g.now-c.requestedAt >= claimTimeout:
			c.isExpired = true
			c.answerRequest(dcb.LockGrant{}, dcb.Errorf(dcb.CodeUnavailable, "the lock request was not granted within %v", claimTimeout))
		case g.now-c.sentAt >= sessionResendDelay:
			g.sendClaim(c)
		}
		return c.done == nil && !c.isExpired
	})
}
