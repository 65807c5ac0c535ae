package lane

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
	"github.com/wildgate/tagstore/internal/contract/resend"
)

// This file checks the guards that one reply cannot: those without tags, and those that a replica has summed only in part.
// Such a check delays no epoch. Its row is prepared meanwhile, and does not time out while replies arrive.

const (
	// maxParkedDuration bounds how long the attempt of such a row holds back the watermark. The row then gets another after its check.
	maxParkedDuration = time.Second
	// maxPipelinedCheckDuration ends a check before the client of a Pipeline stream gives up on the gateway, after 20 s.
	maxPipelinedCheckDuration = 15 * time.Second
)

// longCheck is the state of a row with unfinished sums.
type longCheck struct {
	// row is nil once the check has ended.
	row             *row
	pendingSumCount int
	// attempt has no epoch once it has ended. The row then waits here. With isParked, the attempt is prepared.
	attempt  attempt
	isParked bool
	// unrequested has the indexes of the guards that belong to no sum yet.
	unrequested []int32
	// isRepeated is set if the row has had a long check before, which the head has outdated.
	isRepeated bool
	startedAt  time.Duration
}

// sharedSum is one query for the rows that need the same totals.
type sharedSum struct {
	totalQuery
	waiters []sumWaiter
}

// sumWaiter has the index of a guard for each total of its sum.
type sumWaiter struct {
	check        *longCheck
	guardIndexes []int32
}

// longChecker owns the long checks.
type longChecker struct {
	*laneContext
	intake *intake
	reader *reader
	// ready is the committer's input.
	ready *[]attempt
	// added has the checks with unrequested guards. parked may include ended ones.
	added, parked []*longCheck
}

// addGuard makes the next startSums check the guard at guardIndex of the live attempt a.
func (l *longChecker) addGuard(a attempt, guardIndex int32) {
	r := a.getRow()
	if r.longCheck == nil {
		r.longCheck = &longCheck{row: r, attempt: a, isRepeated: r.checkDuration > 0, startedAt: l.now}
	}
	check := r.longCheck
	if check.unrequested = append(check.unrequested, guardIndex); len(check.unrequested) == 1 {
		l.added = append(l.added, check)
	}
}

// endLongCheck makes r ignore the results of its sums, if it has any.
func (r *row) endLongCheck() {
	if r.longCheck != nil {
		r.longCheck.row, r.longCheck = nil, nil
	}
}

func (l *longChecker) startSums() {
	if len(l.added) == 0 {
		return
	}
	var sums []*sharedSum
	byName := map[protocol.Fingerprint]*sharedSum{}
	for _, check := range l.added {
		waiter := sumWaiter{check, check.unrequested}
		if check.unrequested = nil; check.row == nil {
			continue
		}
		guards := check.row.commit.Guards
		name := translate.SumNames(guards[waiter.guardIndexes[0]].Item)
		name.Low += guards[waiter.guardIndexes[0]].Checked
		sum := byName[name]
		if sum == nil || !slices.EqualFunc(sum.totals, waiter.guardIndexes, func(total rangeTotal, index int32) bool {
			return total.after == guards[index].Checked && translate.SumNames(total.item) == translate.SumNames(guards[index].Item)
		}) {
			sum = l.newSum(guards, waiter.guardIndexes)
			byName[name], sums = sum, append(sums, sum)
		} else {
			l.env.Probe("gateway.total_shared")
		}
		sum.waiters = append(sum.waiters, waiter)
		check.pendingSumCount++
	}
	l.added = nil
	for _, sum := range sums {
		l.reader.sumTotals(&sum.totalQuery)
	}
}

func (l *longChecker) newSum(guards []protocol.Guard, indexes []int32) *sharedSum {
	sum := new(sharedSum)
	for _, index := range indexes {
		sum.totals = append(sum.totals, rangeTotal{item: cloneItem(guards[index].Item), after: guards[index].Checked})
	}
	sum.through, sum.shouldContinue = l.history.head, func() bool { return l.recordProgress(sum) }
	sum.done = func(err *dcb.Error) {
		for _, waiter := range sum.waiters {
			if waiter.check.row != nil {
				l.finishSum(sum, waiter, err)
			}
		}
	}
	return sum
}

// cloneItem returns an item that outlives the batch of its row.
func cloneItem(item protocol.Item) protocol.Item {
	return protocol.Item{Types: slices.Clone(item.Types), Tags: slices.Clone(item.Tags)}
}

// recordProgress follows each reply, and reports whether a row still needs sum.
func (l *longChecker) recordProgress(sum *sharedSum) bool {
	sum.waiters = slices.DeleteFunc(sum.waiters, func(waiter sumWaiter) bool {
		switch r := waiter.check.row; {
		case r == nil:
		case l.intake.hasCallEnded(r):
			l.failCheck(waiter.check, backend.ErrCallEnded)
		case r.batch.isPipelined && l.now-r.batch.startedAt >= maxPipelinedCheckDuration:
			l.failCheck(waiter.check, &dcb.Error{Code: dcb.CodeUnavailable, Message: resend.LongChecksMessage})
		case l.isFallingBehind(sum, waiter):
			l.failCheck(waiter.check, dcb.Errorf(dcb.CodeUnavailable, "other appends add events faster than the conditions and limits of this append are checked; use fewer items, or items with one tag"))
		default:
			// A condition needs only its first match.
			r.checkDuration = l.now - r.batch.startedAt
			for index, guardIndex := range waiter.guardIndexes {
				if result := &sum.totals[index].result; result.Total.Count > 0 && r.isPlainCondition(guardIndex) {
					r.markConflict(int(guardIndex), result.Position)
					l.resumeRow(waiter.check, r)
					break
				}
			}
		}
		return waiter.check.row == nil
	})
	return len(sum.waiters) > 0
}

// isFallingBehind reports whether the check that would follow a repeated one is already no shorter, so that its replies are no progress.
func (l *longChecker) isFallingBehind(sum *sharedSum, waiter sumWaiter) bool {
	check := waiter.check
	checked := check.row.commit.Guards[waiter.guardIndexes[0]].Checked
	return check.isRepeated && l.now-check.startedAt >= replicaTimeout && checked < sum.through && l.history.head >= 2*sum.through-checked
}

func (l *longChecker) finishSum(sum *sharedSum, waiter sumWaiter, err *dcb.Error) {
	check, r := waiter.check, waiter.check.row
	if err != nil {
		l.failCheck(check, err)
		return
	}
	for index, guardIndex := range waiter.guardIndexes {
		r.addTotal(guardIndex, &sum.totals[index].result, sum.through)
	}
	if check.pendingSumCount--; check.pendingSumCount == 0 || r.hasConflict {
		r.endLongCheck()
		l.resumeRow(check, r)
	}
}

// resumeRow passes on r, whose check has ended, unless it is still being prepared.
func (l *longChecker) resumeRow(check *longCheck, r *row) {
	if check.attempt.epoch == nil {
		l.intake.retryRow(r)
	} else if check.isParked {
		*l.ready = append(*l.ready, check.attempt)
	}
}

func (l *longChecker) failCheck(check *longCheck, err *dcb.Error) {
	if check.attempt.epoch != nil {
		check.attempt.endAttempt()
	}
	l.intake.failRow(check.row, err)
}

// parkAttempt takes the prepared attempt of check.
func (l *longChecker) parkAttempt(check *longCheck) {
	check.isParked, l.parked = true, append(l.parked, check)
}

func (l *longChecker) sweepChecks() {
	l.parked = slices.DeleteFunc(l.parked, func(check *longCheck) bool {
		if check.row != nil && check.attempt.epoch != nil && l.now-check.attempt.epoch.startedAt >= maxParkedDuration {
			l.env.Probe("gateway.long_check_outlasted_attempt")
			check.attempt.endAttempt()
			l.intake.retryRow(check.row)
		}
		return check.row == nil || check.attempt.epoch == nil
	})
}
