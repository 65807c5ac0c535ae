package lane

import (
	"bytes"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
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
	// isMoved is set if the claim only carries the release of a lock that the chain may have acquired through another lane.
	// awaitsLease is set while that release waits for a lease.
	isMoved, awaitsLease bool
}

func (c *lockClaim) getName() claimName { return claimName{c.operation.Writer, c.operation.Name} }

// lockStep is a backend.LockCall with its fingerprints.
type lockStep struct {
	call  backend.LockCall
	name  claimName
	types []protocol.Fingerprint
}

func (l *lockTable) runStep(step *lockStep) {
	switch {
	case step.call.Request != nil:
		l.acquireLock(step)
	case step.call.Release == nil:
		l.releaseClientLocks(step.call.Client)
	case l.claimsByName[step.name] != nil:
		l.releaseLock(l.claimsByName[step.name], step.call.Release)
	default:
		l.releaseMovedLock(step)
	}
}

func (l *lockTable) isAtClaimLimit(token uint64) bool {
	return len(l.claims) >= maxClaimCount || l.claimCounts[token] >= maxTokenClaimCount
}

// releaseMovedLock passes on a release for which the lane has no claim. It omits the note, whose format only that claim has.
func (l *lockTable) releaseMovedLock(step *lockStep) {
	writer := step.name.writer
	if l.isAtClaimLimit(writer.Token) {
		return
	}
	c := &lockClaim{isMoved: true, operation: protocol.LockOperation{ID: l.takeClaimID(), Name: step.name.lock, Writer: writer}}
	l.claims[c.operation.ID] = c
	l.claimCounts[writer.Token]++
	l.releaseLock(c, &dcb.LockRelease{LastIndex: step.call.Release.LastIndex})
}

func newLockStep(hasher protocol.Hasher, call backend.LockCall) lockStep {
	step := lockStep{call: call, name: claimName{writer: protocol.Writer{Token: call.Client.Caller.ID}}}
	var name dcb.LockName
	if request := call.Request; request != nil {
		names := fingerprinter{hasher: hasher}
		name, step.name.writer.Chain, step.types = request.Name, request.ChainID, names.hashItem(dcb.QueryItem{Types: request.Types}).Types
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

func (l *lockTable) acquireLock(step *lockStep) {
	request, token := step.call.Request, step.name.writer.Token
	if c := l.claimsByName[step.name]; c != nil && c.isResumedBy(step) && l.openSets[step.name.writer] == nil {
		l.env.Probe("gateway.lock_request_resumed")
		c.done, c.requestedAt, c.isExpired = step.call.Done, l.now, false
		l.sendClaim(c)
		return
	}
	l.releaseLock(l.claimsByName[step.name], &dcb.LockRelease{})
	if l.isAtClaimLimit(token) {
		step.call.Done(dcb.LockGrant{}, credit.NewRefusal("the gateway tracks %d locks, %d of them for this token", len(l.claims), l.claimCounts[token]))
		return
	}
	c := &lockClaim{
		client: step.call.Client, name: request.Name, done: step.call.Done, requestedAt: l.now, sentAt: l.now,
		operation: protocol.LockOperation{
			Kind: protocol.LockAcquire, ID: l.takeClaimID(), Name: step.name.lock, Item: protocol.Item{Types: step.types}, Writer: step.name.writer,
			Position: request.After, NoteFormat: request.NoteFormat, AcceptsHandoff: request.AcceptsHandoff, AwaitsVerdict: request.AwaitsVerdict,
		},
	}
	l.claims[c.operation.ID], l.claimsByName[step.name], l.ungranted = c, c, append(l.ungranted, c)
	l.claimCounts[token]++
	writer := step.name.writer
	if c.operation.IsInSet = request.ContinuesSet || l.openSets[writer] != nil; !c.operation.IsInSet {
		l.sendClaim(c)
	} else if l.openSets[writer] = append(l.openSets[writer], c); !request.ContinuesSet {
		l.sendSet(writer)
	}
}

// sendSet ends the open set of writer, if there is one. Its requests are adjacent, so the leader applies nothing between them.
func (l *lockTable) sendSet(writer protocol.Writer) {
	for _, c := range l.openSets[writer] {
		l.sendClaim(c)
	}
	delete(l.openSets, writer)
}

func (l *lockTable) sendClaim(c *lockClaim) {
	c.sentAt = l.now
	l.queueOperation(c.operation)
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

func (l *lockTable) handleClaimNotice(notice *protocol.LockNotice) {
	switch c := l.claims[notice.ID]; {
	case c == nil:
		// The release was lost, or a delayed request followed it.
		l.queueOperation(protocol.LockOperation{Kind: protocol.LockRelease, ID: notice.ID, Name: notice.Name})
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
			grant.Note.Position, grant.Note.HandoffID = 0, l.receiveHandoff(c, notice)
		}
		l.history.recordToken(dcb.NewFenceToken(notice.Position), l.env.WallTime())
		c.answerRequest(grant, nil)
	}
}

// releaseLock ends c, which may be nil.
func (l *lockTable) releaseLock(c *lockClaim, release *dcb.LockRelease) {
	if c == nil {
		return
	}
	if c.operation.IsInSet && slices.Contains(l.openSets[c.operation.Writer], c) {
		l.sendSet(c.operation.Writer)
	}
	delete(l.claimsByName, c.getName())
	if c.isYielding, c.isExpired = true, false; c.done != nil {
		c.answerRequest(dcb.LockGrant{}, dcb.Errorf(dcb.CodeUnavailable, "the lock request was canceled or replaced"))
	}
	c.operation.Kind, c.operation.Note, c.operation.Position = protocol.LockRelease, release.Note, release.NotePosition
	if release.LastIndex != 0 {
		slot := l.chains.chains[c.operation.Writer].getSlot(release.LastIndex)
		if m := slot.unfinished; m != nil {
			// The note may alias a large message.
			c.operation.Note, m.releases = bytes.Clone(release.Note), append(m.releases, c)
			if m.attempt.epoch != nil && !m.row.isSubmitted {
				l.sendReleases(m)
			}
			return
		}
		c.operation.Position = slot.lastPosition
	}
	l.sendRelease(c)
}

// sendReleases sends the releases that name m. Either m has finished, or it has an attempt
// of which the leader has no commit request, so that the leader sees the release first.
func (l *lockTable) sendReleases(m *member) {
	for _, c := range m.releases {
		if c.isReleased {
			continue
		}
		if c.operation.Position = m.lastPosition; m.row != nil {
			c.operation.Sequence, m.row.commit.EndsHold = m.row.commit.Sequence, true
		}
		l.sendRelease(c)
	}
}

// reclaimReleases makes the locks that were released behind the attempt of m drain again.
func (l *lockTable) reclaimReleases(m *member) {
	for _, c := range m.releases {
		if c.isReleased && !m.hasFailedDependency {
			l.sendReclaim(c, m.row.commit.Sequence)
		}
	}
	m.resetCount = l.resetCount
}

func (l *lockTable) sendReclaim(c *lockClaim, sequence uint64) {
	reclaim := c.operation
	reclaim.Kind, reclaim.Sequence, reclaim.Note = protocol.LockReclaim, sequence, nil
	l.queueOperation(reclaim)
}

func (l *lockTable) sendRelease(c *lockClaim) {
	o := &c.operation
	if c.awaitsLease = c.isMoved && l.preparer.lease == 0 && o.Sequence == 0; c.awaitsLease {
		return
	}
	c.isReleased = true
	delete(l.claims, o.ID)
	if l.claimCounts[o.Writer.Token]--; l.claimCounts[o.Writer.Token] == 0 {
		delete(l.claimCounts, o.Writer.Token)
	}
	release := protocol.LockOperation{Kind: protocol.LockRelease, ID: o.ID, Name: o.Name, Position: o.Position, Sequence: o.Sequence, Note: o.Note}
	if c.isMoved {
		release.Writer = o.Writer
	}
	l.queueOperation(release)
}

func (l *lockTable) releaseClientLocks(client *backend.LockClient) {
	for _, c := range listByID(l.claims) {
		if c.client == client && c.operation.Kind == protocol.LockAcquire {
			l.releaseLock(c, &dcb.LockRelease{})
		}
	}
}

// resetClaim repeats a request, or reclaims a held lock. A reclaim has no reply, so the client is asked to release the lock.
func (l *lockTable) resetClaim(c *lockClaim) {
	switch {
	case c.awaitsLease:
		l.sendRelease(c)
	case c.done != nil || c.isExpired:
		l.sendClaim(c)
	default:
		l.env.Probe("gateway.lock_lost")
		l.sendReclaim(c, 0)
		c.askToYield()
	}
}

func (l *lockTable) sweepClaims() {
	l.ungranted = slices.DeleteFunc(l.ungranted, func(c *lockClaim) bool {
		switch {
		case c.isExpired && l.now-c.requestedAt >= claimTimeout+dcb.LockYieldTimeout:
			l.releaseLock(c, &dcb.LockRelease{})
		case c.done == nil:
		case l.now-c.requestedAt >= claimTimeout:
			c.isExpired = true
			c.answerRequest(dcb.LockGrant{}, dcb.Errorf(dcb.CodeUnavailable, "the lock request was not granted within %v", claimTimeout))
		case l.now-c.sentAt >= sessionResendDelay:
			l.sendClaim(c)
		}
		return c.done == nil && !c.isExpired
	})
}
