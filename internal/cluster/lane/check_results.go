package lane

import (
	"cmp"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file applies the answers to checks, and repeats the checks of attempts that the sequencer has returned.

// startRechecks outputs the attempts in p.rechecks once their checks are recent again. Their rows stay stored.
func (p *preparer) startRechecks() {
	attempts := slices.DeleteFunc(p.rechecks, func(a attempt) bool { return a.getRow() == nil })
	if p.rechecks = nil; len(attempts) == 0 {
		return
	}
	p.checks.startChecks(p.topology, &p.history)
	for index, a := range attempts {
		if p.checks.addRow(a, int32(index), &p.longChecks); a.getRow().pendingCheckCount == 0 {
			p.ready = append(p.ready, a)
		}
	}
	for index, set := range p.topology.sets {
		checks := p.checks.takeChecks(index)
		if checks == nil {
			continue
		}
		checks.request.ID = p.lookups.takeID()
		p.lookups.queueLookup(&lookup{request: &checks.request, id: checks.request.ID, set: set, class: checkClass, done: func(reply protocol.Message, err *dcb.Error) {
			p.applyChecks(checks, func(index int32) attempt { return attempts[index] }, reply, err)
			for _, index := range checks.listRows() {
				if r := attempts[index].getRow(); r != nil && r.pendingCheckCount == 0 {
					p.ready = append(p.ready, attempts[index])
				}
			}
		}})
	}
	p.longChecks.startSums()
}

// listRows returns the distinct indexes of the rows that wait for c, in order.
func (c *setChecks) listRows() []int32 {
	indexes := slices.Clone(c.keyRows)
	for _, waiter := range c.waiters {
		indexes = append(indexes, waiter.rowIndex)
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// applyChecks takes the answer to checks, or err. getAttempt resolves their row indexes.
func (p *preparer) applyChecks(checks *setChecks, getAttempt func(int32) attempt, message protocol.Message, err *dcb.Error) {
	reply, _ := message.(*protocol.EpochReply)
	if err == nil {
		err = checkReplyShape(&checks.request, reply)
	}
	if err != nil {
		p.abandonChecks(checks, getAttempt, err)
		return
	}
	for _, used := range reply.UsedKeys {
		if a := getAttempt(checks.keyRows[used.Index]); a.getRow() != nil && !a.getRow().ignoresKeyUse(used.Position) {
			r := a.getRow()
			a.endAttempt()
			answerUsedKey(p.intake, p.reader, r, used.Position, used.Digest == r.commit.Digest)
		}
	}
	for _, index := range checks.keyRows {
		if r := getAttempt(index).getRow(); r != nil {
			r.commit.KeyChecked = max(r.commit.KeyChecked, reply.Covered)
			r.pendingCheckCount--
		}
	}
	for _, waiter := range checks.waiters {
		if r := getAttempt(waiter.rowIndex).getRow(); r != nil {
			guard, result := &r.commit.Guards[waiter.guardIndex], &reply.Totals[waiter.totalIndex]
			if !result.IsDeclined {
				r.addTotal(waiter.guardIndex, result, cmp.Or(result.Resume, reply.Covered))
			}
			if (result.IsDeclined || result.Resume != 0) && !r.hasConflict {
				p.longChecks.addGuard(getAttempt(waiter.rowIndex), waiter.guardIndex)
			}
			if r.pendingCheckCount--; len(guard.Item.Tags) == 1 {
				p.checks.frequencies.recordCount(guard.Item.Tags[0], result.Total.Count)
			}
		}
	}
	p.longChecks.startSums()
}

// checkReplyShape refuses a reply, possibly nil, that does not have one result for each lookup of request.
func checkReplyShape(request *protocol.EpochRequest, reply *protocol.EpochReply) *dcb.Error {
	if reply == nil || len(reply.Totals) != len(request.Totals) ||
		slices.ContainsFunc(reply.UsedKeys, func(used protocol.UsedKey) bool { return int(used.Index) >= len(request.Keys) }) {
		return dcb.Errorf(dcb.CodeUnavailable, "a replica's reply does not match its request of %d keys and %d totals", len(request.Keys), len(request.Totals))
	}
	return nil
}

// abandonChecks ends the attempts that wait for checks.
func (p *preparer) abandonChecks(checks *setChecks, getAttempt func(int32) attempt, err *dcb.Error) {
	for _, index := range checks.listRows() {
		if r := getAttempt(index).getRow(); r != nil {
			if getAttempt(index).endAttempt(); err == errMapChanged {
				p.intake.retryRow(r)
			} else {
				p.intake.failRow(r, err)
			}
		}
	}
}
