package decide

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/dcb"
)

// Every append stores a receipt, from which a repetition of its key is answered. Its command hash has one of three forms:
//
//	Result  Command hash
//	exact   Command.Hash
//	lossy   Command.getLossyHash
//	none    the high half of Command.Hash, and the low half of a hash of the result, without HasResultBit
//
// Unless the receipt has the first form and this command's hash, the command is replayed: it runs on the log before
// that append. Its events are resent with the used key, so that the store compares them, and its result is the answer if the receipt confirms it.

// commandHalfMask selects the bits that identify the command in a receipt without a result.
const commandHalfMask uint64 = 0xffffffff << 32

// recordedRun is a run whose append may have committed.
type recordedRun struct {
	receipt dcb.Receipt
	result  any
}

func combineHashes(first, second uint64) uint64 {
	var buffer [16]byte
	return xxhash.Sum64(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer[:0], first), second))
}

func (c *Command) getLossyHash() uint64 { return combineHashes(c.Hash, 0) | HasResultBit }

// hasReceipt reports whether original has committed a command with the hash of c.
func (c *Command) hasReceipt(original *dcb.KeyStatus) bool {
	hash := original.Receipt.CommandHash
	if hash&HasResultBit == 0 {
		return hash != 0 && hash&commandHalfMask == c.Hash&commandHalfMask
	}
	return hash == c.Hash || hash == c.getLossyHash()
}

// hashCommandAndCode stands for a result without Run.ResultHash, which only the same code computes again from the same command.
func (e *Executor) hashCommandAndCode(d *decision) uint64 {
	return combineHashes(d.command.Hash, e.config.CodeHash) &^ HasResultBit
}

func (e *Executor) buildReceipt(d *decision, run *Run) dcb.Receipt {
	switch {
	case run.EncodedResult == nil || len(run.EncodedResult) > dcb.MaxResultBytes:
		resultHash := cmp.Or(run.ResultHash, e.hashCommandAndCode(d))
		return dcb.Receipt{CommandHash: d.command.Hash&commandHalfMask | resultHash&^commandHalfMask&^HasResultBit}
	case run.IsEncodingLossy:
		return dcb.Receipt{Result: run.EncodedResult, CommandHash: d.command.getLossyHash()}
	}
	return dcb.Receipt{Result: run.EncodedResult, CommandHash: d.command.Hash}
}

// recordUnconfirmedRun saves the replay of d if m, whose reply names no new commit, has stored a lossy result.
func (d *decision) recordUnconfirmedRun(m *Append) {
	if m.request.Receipt.CommandHash == d.command.getLossyHash() {
		d.lastRun = &recordedRun{m.request.Receipt, m.result}
	}
}

// hasLossyResultOf reports whether the run has a lossy result whose encoding original has stored.
func (r *recordedRun) hasLossyResultOf(c *Command, original *dcb.KeyStatus) bool {
	return r != nil && r.receipt.CommandHash == c.getLossyHash() && original.Receipt.CommandHash&HasResultBit != 0 && bytes.Equal(r.receipt.Result, original.Receipt.Result)
}

// answerFromReceipt answers or replays d, whose key has committed original.
func (e *Executor) answerFromReceipt(d *decision, original *dcb.KeyStatus) {
	switch c, hash := d.command, original.Receipt.CommandHash; {
	case hash == c.Hash || c.QueryError != nil && (hash&HasResultBit == 0 || c.hasReceipt(original)):
		e.finishDecision(d, newStoredAnswer(Repeated, original))
	case c.QueryError != nil:
		e.finishDecision(d, newStoredAnswer(KeyReused, original))
	case c.hasReceipt(original) && d.lastRun.hasLossyResultOf(c, original):
		e.finishDecision(d, newComputedAnswer(d.lastRun.result, original))
	default:
		// The command may also differ only in what becomes metadata.
		e.startReplay(d, original)
	}
}

func newStoredAnswer(verdict Verdict, original *dcb.KeyStatus) Answer {
	answer := newCommitAnswer(verdict, original.FirstPosition, original.LastPosition)
	if original.Receipt.CommandHash&HasResultBit != 0 {
		answer.EncodedResult = append([]byte{}, original.Receipt.Result...)
	}
	return answer
}

func newComputedAnswer(result any, original *dcb.KeyStatus) Answer {
	answer := newCommitAnswer(Committed, original.FirstPosition, original.LastPosition)
	answer.Result = result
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
	d.lastRun = &recordedRun{e.buildReceipt(d, run), run.Result}
	if len(run.Events) == 0 || d.original.Receipt.CommandHash == d.command.getLossyHash() {
		// The command hash of a receipt with a result needs no comparison of the events.
		e.answerReplay(d, false)
		return
	}
	e.sendAppend(&Append{decision: d, request: dcb.AppendRequest{Events: run.Events, IdempotencyKey: d.command.Key}})
}

func (e *Executor) finishReplay(d *decision, m *Append) {
	if m.Err != nil && dcb.GetCode(m.Err) != dcb.CodeIdempotencyKeyReused {
		e.failDecision(d, m.Err)
	} else {
		e.answerReplay(d, m.Err == nil)
	}
}

func (e *Executor) answerReplay(d *decision, hasSameEvents bool) {
	original, run := d.original, d.lastRun
	hash := original.Receipt.CommandHash
	// Earlier releases stored hashCommandAndCode in all bits of a receipt without a result.
	confirmsResult := hash == 0 || hash == e.hashCommandAndCode(d) || hash&HasResultBit == 0 && (hash^run.receipt.CommandHash)&^commandHalfMask == 0
	switch {
	case !hasSameEvents && !d.command.hasReceipt(original):
		e.finishDecision(d, newStoredAnswer(KeyReused, original))
	case hasSameEvents && confirmsResult || run.hasLossyResultOf(d.command, original):
		e.finishDecision(d, newComputedAnswer(run.result, original))
	default:
		e.finishDecision(d, newStoredAnswer(Repeated, original))
	}
}
