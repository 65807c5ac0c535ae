package decide

import (
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/dcb"
)

// This file handles idempotency keys: receipts, lookups and fences.
//
// Every append carries a fence token that the caller's process took while the
// call was running. A command whose key an earlier run may hold is refused only
// after a fence for that key, which follows all tokens of ended calls and of
// this call's lost runs. So none of those runs can commit after the refusal.

// ErrResultUnavailable is wrapped by the error for a repeated key whose original
// result was not stored or cannot be decoded. The outcome has the original positions.
var ErrResultUnavailable = errors.New("the original result is unavailable")

// hasResultBit is set in a receipt's command hash if the receipt has the result.
const hasResultBit = 1

// hashCommand returns a hash with hasResultBit.
func hashCommand[Command any](deciderName string, command Command) uint64 {
	return combineHashes(xxhash.Sum64String(deciderName), hashValue(command)) | hasResultBit
}

// getResultlessHash returns the command hash of a receipt without a result. It
// includes the code, since only the same code can compute that result again.
func (e *engine) getResultlessHash(d *decision) uint64 {
	return combineHashes(d.commandHash, e.rules.codeHash) &^ hasResultBit
}

// buildReceipt stores nothing for a generated key, which no later call can repeat.
func (e *engine) buildReceipt(d *decision, result any) dcb.Receipt {
	if d.commandHash == 0 {
		return dcb.Receipt{}
	}
	if encoded, err := e.rules.resultCodec.Encode(result); err == nil && len(encoded) <= dcb.MaxResultBytes {
		return dcb.Receipt{Result: encoded, CommandHash: d.commandHash}
	}
	return dcb.Receipt{CommandHash: e.getResultlessHash(d)}
}

// renewFenceToken prepares d for an append or for its owner. It finishes d and
// reports false if the call has ended, or if only the origin can renew the token.
func (e *engine) renewFenceToken(d *decision) bool {
	if d.origin != nil {
		if d.fenceToken.Precedes(e.minFenceToken) {
			e.finishDecision(d, answer{}, errTokenOutdated)
		}
		return !d.isFinished
	}
	if d.fenceToken = dcb.NewFenceToken(e.seenPosition); d.fenceToken.Precedes(e.minFenceToken) {
		d.fenceToken = e.minFenceToken
	}
	// A blocking call returns at the end of ctx, so this check must follow the token.
	if err := d.ctx.Err(); err != nil {
		e.failDecision(d, err)
	}
	return !d.isFinished
}

func (e *engine) raiseMinFenceToken(token dcb.FenceToken) {
	if e.minFenceToken.Precedes(token) {
		e.minFenceToken = token
	}
}

// lookupKey answers d with the append that holds its key, or calls onUnused.
func (e *engine) lookupKey(d *decision, fences bool, onUnused func()) {
	e.client.LookupKeyAsync(e.lifetime, &dcb.KeyRequest{IdempotencyKey: d.key, Fence: fences}, func(status dcb.KeyStatus, err error) {
		e.postFunc(func() {
			switch {
			case d.isFinished:
			case err != nil:
				e.retryAfterError(d, err)
			case !status.Committed:
				onUnused()
			case d.commandHash != 0 && status.Receipt.CommandHash == d.commandHash:
				d.original = &status
				e.finishDuplicate(d, nil)
			default:
				// The command may differ only in what becomes metadata.
				e.replayDecision(d, &status)
			}
		})
	})
}

// finishDuplicate answers d, which is the command of d.original. Only a receipt
// without a result uses recomputed, the result of a replay.
func (e *engine) finishDuplicate(d *decision, recomputed any) {
	a, err := e.decodeOriginal(d)
	if hash := d.original.Receipt.CommandHash; hash == 0 || hash == e.getResultlessHash(d) {
		a.result, err = recomputed, nil
	}
	if err != nil {
		reused := dcb.NewKeyReusedError(d.key, d.original.FirstPosition, d.original.LastPosition)
		reused.Message = fmt.Sprintf("the command committed with idempotency key %q at positions %d to %d", d.key, reused.Position, reused.LastPosition)
		err = fmt.Errorf("%w, but %w: %w", reused, ErrResultUnavailable, err)
	}
	e.finishDecision(d, a, err)
}

// finishReusedKey answers d, which is not the command of d.original.
func (e *engine) finishReusedKey(d *decision) {
	a, _ := e.decodeOriginal(d) // The result may be that of another decider.
	e.finishDecision(d, a, dcb.NewKeyReusedError(d.key, d.original.FirstPosition, d.original.LastPosition))
}

// decodeOriginal returns the positions of d.original even with an error.
func (e *engine) decodeOriginal(d *decision) (answer, error) {
	a := newCommitAnswer(nil, d.original.FirstPosition, d.original.LastPosition)
	if d.original.Receipt.CommandHash&hasResultBit == 0 {
		return a, errors.New("ResultCodec could not encode it within dcb.MaxResultBytes")
	}
	result, err := e.rules.decodeStoredResult(d.original.Receipt.Result)
	if err == nil {
		a.result = result
	}
	return a, err
}
