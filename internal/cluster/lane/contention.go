package lane

import (
	"maps"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
	"github.com/wildgate/tagstore/internal/runtime/credit"
)

// This file holds soft state about the condition items that have recently caused conflicts. It saves the writes of rows
// that are sure or likely to lose, and bounds the rows of a slow item. Chain members are exempt: they expect matching events.

const (
	maxContendedItems = 1 << 14
	// contentionTimeout is how long an item counts as contended after a conflict.
	contentionTimeout = time.Second
	// A conflict suggests a random delay of up to retryDelayPerContender for each
	// unfinished row on the item, so that the contenders do not return together.
	retryDelayPerContender = time.Millisecond
	maxRetryDelay          = 250 * time.Millisecond
	// The writers of an item also get retry times that are retryInterval apart, so those that wait count
	// too. Beyond maxRetryBacklog the time is random, because writers that never wait fill any backlog.
	retryInterval   = 2 * time.Millisecond
	maxRetryBacklog = 8 * time.Second
	// The window of an item has the unit of getWindowCost.
	minItemWindow = 64
	maxItemWindow = 1 << 15
)

var errItemOverloaded = credit.NewRefusal("too many appends already contend for an item of this request")

// contendedItem describes one item, whose key is translate.SumNames.
type contendedItem struct {
	refusedAt time.Duration
	// lastMatch is the latest known committed event that matches the item.
	lastMatch uint64
	// retrySchedule has the writers of the item.
	retrySchedule
	// window counts the unfinished contenders. progressedAt is the latest time at which one finished, or there was none.
	window       credit.Window
	progressedAt time.Duration
	// candidate is in flight since candidateAt. Its commit would fail the deferred contenders, which
	// are therefore not written yet. This decides no order between writers: the lock does.
	candidate   *contender
	candidateAt time.Duration
	deferred    []*contender
	// waiting has the contenders that wait for a lock, oldest first. It may include some whose wait has ended.
	waiting []*contender
	retryQueue
}

// contender is the state of a row whose guard at guardIndex has a contended item.
type contender struct {
	// row is nil once it has left the item.
	row        *row
	item       *contendedItem
	guardIndex int
	// mustStart keeps the row from being deferred again.
	mustStart bool
}

// isSureToLose requires a row.
func (c *contender) isSureToLose() bool {
	return c.item.lastMatch > c.row.commit.Guards[c.guardIndex].Checked
}

func (c *contender) isWaiting() bool { return c.row != nil && c.row.member.isWaiting }

// contentionTable owns the contended items, the deferred rows, and the conflict replies that wait for a lock (retry_claims.go).
type contentionTable struct {
	*laneContext
	intake *intake
	locks  *lockTable
	items  map[protocol.Fingerprint]*contendedItem
	// deferring has the items with deferred contenders. It may repeat some, and include some that have none left.
	deferring []*contendedItem
	// resumed has the contenders that are no longer deferred, until resumeRows.
	resumed []*contender
	// commits has the latency of the lane's fastest commit.
	commits credit.LeastLatency

	retryClaims map[uint64]*retryClaim
	// delayedReplies has the claims whose replies may still be waiting, oldest first.
	delayedReplies []delayedReply
	// delayedGrants has the claims with isGranted. It may include finished ones.
	delayedGrants []*retryClaim
}

// isContended takes the translate.SumNames of an item.
func (t *contentionTable) isContended(item protocol.Fingerprint) bool { return t.items[item] != nil }

// findItem returns the state of the condition item of r at guardIndex, or nil.
func (t *contentionTable) findItem(r *row, guardIndex int) *contendedItem {
	if r.isInChain() {
		return nil
	}
	return t.items[translate.SumNames(r.commit.Guards[guardIndex].Item)]
}

// admitRow takes a new row, which it passes to the intake, defers or refuses.
func (t *contentionTable) admitRow(r *row) {
	var busiest *contendedItem
	guardIndex := 0
	for index := 0; len(t.items) > 0 && index < int(r.conditionCount); index++ {
		if item := t.findItem(r, index); item != nil && (busiest == nil || item.window.Used > busiest.window.Used) {
			busiest, guardIndex = item, index
		}
	}
	switch {
	case busiest == nil:
		t.intake.waiting = append(t.intake.waiting, r)
	case busiest.window.IsFull() && !r.batch.isLight:
		t.env.Probe("gateway.item_overloaded")
		t.intake.failRow(r, errItemOverloaded)
	default:
		if busiest.window.Used == 0 {
			busiest.progressedAt = t.now
		}
		busiest.window.Used += int64(r.getWindowCost())
		r.contender = &contender{row: r, item: busiest, guardIndex: guardIndex}
		r.commit.IsOutOfTurn = busiest.takeOutOfTurnWriter()
		t.startContender(r.contender)
	}
}

func (t *contentionTable) startContender(c *contender) {
	r, item := c.row, c.item
	for index := 0; index < int(r.conditionCount) && !r.hasConflict; index++ {
		if known := t.findItem(r, index); known != nil && known.lastMatch > r.commit.Guards[index].Checked {
			r.markConflict(index, known.lastMatch)
		}
	}
	switch {
	case r.hasConflict && r.hasGeneratedKey:
		// A committed conflict is permanent, and no attempt has used the key.
		t.refuseConflict(r, int(r.conflictGuard))
		return
	case r.hasConflict || c.mustStart || t.locks.preparer.refusals.expectsRefusal(r, t.now):
		// An attempt that is expected to exceed a limit writes nothing, so deferring it would save nothing.
	case item.candidate != nil:
		if item.deferred = append(item.deferred, c); len(item.deferred) == 1 {
			t.deferring = append(t.deferring, item)
		}
		return
	case r.findOwnMatch(c.guardIndex) >= 0:
		item.candidate, item.candidateAt = c, t.now
	}
	t.intake.waiting = append(t.intake.waiting, r)
}

// findOwnMatch returns the index of an event of r that matches the item of its guard at guardIndex, or -1.
func (r *row) findOwnMatch(guardIndex int) int {
	item := &r.commit.Guards[guardIndex].Item
	return slices.IndexFunc(r.commit.Events, func(event protocol.EventSummary) bool { return translate.MatchesEvent(item, &event) })
}

// dropCandidate resumes the deferred contenders of item. Unless the candidate has lost or won, mustStart is set: they
// may share its problem, and one at a time they would time out.
func (t *contentionTable) dropCandidate(item *contendedItem, mustStart bool) {
	for _, c := range item.deferred {
		c.mustStart = mustStart
	}
	t.resumed, item.candidate, item.deferred = append(t.resumed, item.deferred...), nil, nil
}

// resumeRows is a separate step, because a row can finish while another stage iterates over the intake's rows.
func (t *contentionTable) resumeRows() {
	for index := 0; index < len(t.resumed); index++ {
		t.startContender(t.resumed[index])
	}
	clear(t.resumed)
	t.resumed = t.resumed[:0]
}

// leaveItem ends c. firstPosition is 0 unless the events of its row are committed.
func (t *contentionTable) leaveItem(c *contender, firstPosition uint64) {
	r, item := c.row, c.item
	item.window.Used, item.progressedAt = item.window.Used-int64(r.getWindowCost()), t.now
	item.window.RecordLatency(t.now - r.batch.startedAt)
	if index := r.findOwnMatch(c.guardIndex); firstPosition != 0 && index >= 0 {
		item.recordWinner(t.now)
		t.recordMatch(item, firstPosition+uint64(index))
	}
	if item.candidate == c {
		t.dropCandidate(item, true)
	}
	c.row, r.contender = nil, nil
	item.dropEndedWaits()
}

// recordReadMatch takes the position of a committed event that matches item.
func (t *contentionTable) recordReadMatch(item protocol.Item, position uint64) {
	if known := t.items[translate.SumNames(item)]; known != nil {
		t.recordMatch(known, position)
	}
}

func (t *contentionTable) recordMatch(item *contendedItem, position uint64) {
	if position <= item.lastMatch {
		return
	}
	if item.lastMatch = position; item.candidate != nil && item.candidate.isSureToLose() {
		t.dropCandidate(item, false)
	}
	// Otherwise a writer would wait for one pass of the lock to learn of its conflict, and for a second to commit.
	for _, c := range item.waiting {
		if c.isWaiting() && item.hasSeveralWriters && c.isSureToLose() {
			t.locks.endWait(c.row.member)
		}
	}
}

// recordWait takes the VerdictWait of c, and reports whether c must be resubmitted at once.
func (t *contentionTable) recordWait(c *contender) bool {
	item := c.item
	if item.candidate == c {
		// The lock may pass to a plain writer first, whose row must not wait for c.
		t.dropCandidate(item, true)
	}
	item.dropEndedWaits()
	item.waiting = append(item.waiting, c)
	return item.hasUnusedGrant && c.row.commit.WaitCount == 1 || item.hasSeveralWriters && c.isSureToLose()
}

// dropEndedWaits advances item.waiting to the first contender that still waits.
func (item *contendedItem) dropEndedWaits() {
	for len(item.waiting) > 0 && !item.waiting[0].isWaiting() {
		item.waiting[0], item.waiting = nil, item.waiting[1:]
	}
}

// refuseConflict finishes r, whose guard at guardIndex has a committed match.
func (t *contentionTable) refuseConflict(r *row, guardIndex int) {
	position, known := r.ranges[guardIndex].lastMatch, t.findItem(r, guardIndex)
	key := translate.SumNames(r.commit.Guards[guardIndex].Item)
	item := t.items[key]
	if item == nil {
		if item = (&contendedItem{window: credit.NewWindow(minItemWindow, maxItemWindow)}); len(t.items) < maxContendedItems {
			t.items[key] = item
		}
	}
	item.refusedAt = t.now
	t.recordMatch(item, position)
	conflict := translate.NewConflictError(r.getItemIndex(guardIndex), position, t.history.getToken())
	// Rows that only read the item do not refuse each other, and a chain queues for the lock instead.
	conflict.RetryAfter = t.chooseRetryDelay(item, !r.isInChain() && r.findOwnMatch(guardIndex) >= 0)
	if known == nil && !r.isInChain() && r.commit.WaitCount > 0 && t.items[key] == item {
		// The writer has just changed gateways, or is new. With an immediate reply it would race with the holder for which its row has waited.
		known, item.isLocked = item, true
	}
	isDelayed := known != nil && r.batch.Caller.MayRead && t.claimForRetry(r, guardIndex, item, conflict)
	if t.intake.releaseRow(r, dcb.AppendResult{}); !isDelayed {
		t.intake.addResult(r, dcb.AppendResult{}, conflict)
	}
}

func (t *contentionTable) chooseRetryDelay(item *contendedItem, isWriter bool) time.Duration {
	spread := min(retryDelayPerContender*time.Duration(item.window.Used+1), maxRetryDelay)
	delay := retryDelayPerContender + time.Duration(t.env.Random().Int64N(int64(spread)))
	if !isWriter {
		return delay
	}
	return item.reserveRetry(t.laneContext, delay, retryInterval)
}

// retrySchedule spreads the retries of refused callers. Its length follows the number of those that wait.
type retrySchedule struct {
	// lastRetryAt is the latest retry time that a refusal has suggested.
	lastRetryAt time.Duration
}

// reserveRetry returns a delay of at least minDelay, which ends interval after the previous one.
func (s *retrySchedule) reserveRetry(lane *laneContext, minDelay, interval time.Duration) time.Duration {
	if s.lastRetryAt-lane.now >= maxRetryBacklog {
		return minDelay + time.Duration(lane.env.Random().Int64N(int64(maxRetryBacklog)))
	}
	s.lastRetryAt = max(s.lastRetryAt+interval, lane.now)
	return max(minDelay, s.lastRetryAt-lane.now)
}

// sweepItems runs every sweepInterval.
func (t *contentionTable) sweepItems() {
	t.deferring = slices.DeleteFunc(t.deferring, func(item *contendedItem) bool {
		// The deferred rows may not need the replicas for which a late candidate waits.
		if len(item.deferred) > 0 && t.now-item.candidateAt >= prepareResendDelay && (!item.candidate.row.isSubmitted || t.intake.isLate(item.deferred[0].row)) {
			t.dropCandidate(item, true)
		}
		return len(item.deferred) == 0
	})
	// An item is measured against the lane. If all is slow, no window shrinks, and pausing the streams is right.
	if base := t.commits.TakeLatency(); base != 0 {
		for _, item := range t.items {
			latency := item.window.TakeLatency()
			if latency == 0 && item.window.Used > 0 {
				latency = t.now - item.progressedAt
			}
			item.window.AdjustLimit(latency - base)
		}
	}
	t.sweepRetryClaims()
}

func (t *contentionTable) expireItems() {
	maps.DeleteFunc(t.items, func(_ protocol.Fingerprint, item *contendedItem) bool {
		return t.now-max(item.refusedAt, item.lastRetryAt) >= contentionTimeout && len(item.claims) == 0
	})
}
