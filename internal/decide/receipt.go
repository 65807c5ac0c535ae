package decide

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/dcb"
)

// Every append stores a receipt, from which a repetition of its key is answered. With a result, its command hash is Command.Hash.
// Without one, it has the high half of that, and the low half of a hash of the result, without HasResultBit.
//
// If the receipt is erased, or has another command hash or no result, the command is replayed: it runs on the log before that append. Its events
// are resent with the used key, so that the store compares them. Its result is the answer if none is stored and the receipt confirms it.

// LocationsPrefix and a closing brace enclose the list of time locations that a Go decider may store after the JSON of a result.
const LocationsPrefix = "\n" + `{"locations":`

// commandHalfMask selects the bits that identify the command in a receipt without a result.
const commandHalfMask uint64 = 0xffffffff << 32

// RecordedRun is a run whose result may be that of the key's commit.
type RecordedRun struct {
	Receipt dcb.Receipt
	Result  any
}

// CombineHashes depends on the order of its arguments. Receipts store its results, so it must not change.
func CombineHashes(first, second uint64) uint64 {
	var buffer [16]byte
	return xxhash.Sum64(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer[:0], first), second))
}

// hasReceipt reports whether original has committed a command with the hash of c.
func (c *Command) hasReceipt(original *dcb.KeyStatus) bool {
	hash := original.Receipt.CommandHash
	if hash&HasResultBit == 0 {
		return hash != 0 && hash&commandHalfMask == c.Hash&commandHalfMask
	}
	return hash == c.Hash
}

// RecordRun returns the receipt and the result of run.
func (c *Command) RecordRun(run *Run) RecordedRun {
	if run.EncodedResult == nil || len(run.EncodedResult) > dcb.MaxResultBytes {
		return RecordedRun{dcb.Receipt{CommandHash: c.Hash&commandHalfMask | run.ResultHash&^commandHalfMask&^HasResultBit}, run.Result}
	}
	return RecordedRun{dcb.Receipt{Result: run.EncodedResult, CommandHash: c.Hash}, run.Result}
}

// AnswerFromReceipt answers c, whose key has committed original. lastRun is nil, or the last run of the call that was sent.
func (c *Command) AnswerFromReceipt(original *dcb.KeyStatus, lastRun *RecordedRun) (answer Answer, needsReplay bool) {
	switch hash := original.Receipt.CommandHash; {
	case hash&HasResultBit != 0 && c.hasReceipt(original) || !hasStoredResult(original.Receipt) && !original.Receipt.IsErased && c.QueryError != nil:
		answer = newStoredAnswer(Repeated, original)
		if lastRun != nil && lastRun.Receipt.CommandHash == hash && bytes.Equal(lastRun.Receipt.Result, answer.EncodedResult) {
			answer.Result = lastRun.Result
		}
		return answer, false
	case c.QueryError != nil:
		return newStoredAnswer(KeyReused, original), false
	default:
		// The command may also differ only in what becomes metadata.
		return Answer{}, true
	}
}

// answerFromReceipt answers or replays d, whose key has committed original.
func (e *Executor) answerFromReceipt(d *decision, original *dcb.KeyStatus) {
	switch answer, needsReplay := d.command.AnswerFromReceipt(original, d.lastRun); {
	case !needsReplay:
		e.finishDecision(d, answer)
	case d.command.HasGuards:
		e.finishDecision(d, Answer{Verdict: Returned})
	default:
		e.startReplay(d, original)
	}
}

// hasStoredResult also holds for a plain append with a result, which has no command hash.
func hasStoredResult(receipt dcb.Receipt) bool {
	return receipt.CommandHash&HasResultBit != 0 || len(receipt.Result) > 0
}

func newStoredAnswer(verdict Verdict, original *dcb.KeyStatus) Answer {
	answer := NewCommitAnswer(verdict, original.FirstPosition, original.LastPosition)
	if hasStoredResult(original.Receipt) {
		answer.EncodedResult = append([]byte{}, original.Receipt.Result...)
	}
	return answer
}

// startReplay runs d on the log before original.
func (e *Executor) startReplay(d *decision, original *dcb.KeyStatus) {
	e.recordProbe("decide.replay")
	e.detachInputs(d, original.FirstPosition)
	d.original, d.needsLookup = original, false
	e.restartDecision(d)
}

// verifyReplay resends the recomputed events with the used key. The store
// cannot commit them, and answers whether they equal the committed ones.
func (e *Executor) verifyReplay(d *decision, run *Run) {
	d.lastRun = new(d.command.RecordRun(run))
	if run.probe != nil {
		run.Events = run.probe.Events
	}
	if len(run.Events) == 0 {
		e.finishReplay(d, false)
		return
	}
	e.sendAppend(&Append{decision: d, request: dcb.AppendRequest{Events: run.Events, IdempotencyKey: d.command.Key}})
}

func (e *Executor) completeReplayAppend(d *decision, m *Append) {
	if m.Err != nil && dcb.GetCode(m.Err) != dcb.CodeIdempotencyKeyReused && !IsRequestRefused(m.Err) {
		e.failDecision(d, m.Err)
	} else {
		e.finishReplay(d, m.Err == nil)
	}
}

// AnswerReplay answers c after run, its replay on the log before original.
func (c *Command) AnswerReplay(original *dcb.KeyStatus, run *RecordedRun, hasSameEvents bool) Answer {
	hash := original.Receipt.CommandHash
	confirmsResult := hash == 0 && !original.Receipt.IsErased || hash != 0 && hash&HasResultBit == 0 && (hash^run.Receipt.CommandHash)&^commandHalfMask == 0
	switch {
	case hasSameEvents && original.IsErasedCopy:
		return c.buildUnprovenAnswer(original)
	case !hasSameEvents && !c.hasReceipt(original):
		return newStoredAnswer(KeyReused, original)
	case hasSameEvents && confirmsResult && !hasStoredResult(original.Receipt):
		answer := NewCommitAnswer(Committed, original.FirstPosition, original.LastPosition)
		if answer.Result = run.Result; hasStoredResult(run.Receipt) {
			answer.Verdict, answer.EncodedResult = Repeated, run.Receipt.Result
		}
		return answer
	default:
		return newStoredAnswer(Repeated, original)
	}
}
