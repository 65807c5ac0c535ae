package decide

import (
	"errors"
	"fmt"
	"reflect"
	"time"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
)

// maxCommandBytes bounds a serialized command. A larger one runs in the process that received it.
const maxCommandBytes = 256 << 10

// maxCopyingBatchDuration bounds a batch whose runs copy their states, so that the executor keeps serving its locks.
const maxCopyingBatchDuration = dcb.LockYieldTimeout / 10

// rules is a Decider without type parameters, whose functions return panics as errors. Its commands are of type *Command.
type rules struct {
	name, version string
	codeHash      uint64
	query         func(command any) ([]core.Item, error)
	decide        func(command any, run *core.Run, states []State)
	// commandCodec and resultCodec count their failures to encode.
	commandCodec, resultCodec Codec[any]
	// replyCodec carries the result of a forwarded command, which resultCodec stores.
	replyCodec         Codec[any]
	hasResultCodec     bool
	hashUnstoredResult func(result any) uint64
	counters           counters
	stateKeeper
	// states is the reused argument of decide.
	states []State
	// isBatchFull leaves the remaining runs of the current batch to the next one.
	isBatchFull    bool
	batchStartedAt time.Time
}

func eraseDecider[Command, Result any](decider Decider[Command, Result], options Options) *rules {
	cloneResult := newCloner[Result](copyNoPointers)
	cloneCommand := newCloner[Command](copyNoPointers)
	r := &rules{
		name: decider.Name, version: decider.Version, codeHash: hashDecider(&decider),
		commandCodec:       newCommandCodec(decider.CommandCodec),
		resultCodec:        eraseCodec(decider.ResultCodec, newResultCodec[Result]()),
		replyCodec:         newReplyCodec(decider.ResultCodec),
		hasResultCodec:     decider.ResultCodec.isComplete(),
		hashUnstoredResult: hashUnstoredResult[Result],
		query: func(command any) (items []core.Item, err error) {
			defer recoverPanic(&err)
			return unwrapItems(decider.Query(*command.(*Command)))
		},
		decide: func(value any, run *core.Run, states []State) {
			defer recoverPanic(&run.Err)
			// A run that sorts or filters a slice in place must not change the command of the next one.
			command := cloneCommand(*value.(*Command))
			events, result, err := decider.Decide(command, states)
			run.Events, run.Result, run.Err = events, cloneResult(result), err
			if decider.Limits != nil && len(events) > 0 && err == nil {
				run.Limits = cloneLimits(decider.Limits(command))
			}
		},
	}
	r.stateKeeper = stateKeeper{trustsDecide: options.TrustsDecide, events: eventCache{maxByteCount: options.CacheEventBytes}, stats: &r.counters}
	r.counters.initialize(options.Logger, decider.Name)
	if resultType := reflect.TypeFor[Result](); !decider.ResultCodec.isComplete() && hasJSONPointer(resultType, map[reflect.Type]bool{}) {
		// The caller would get the stored result, whose pointers are not those that Decide returned.
		err := fmt.Errorf("the result type %s has a pointer, which another process cannot return without a ResultCodec", resultType)
		r.commandCodec.Encode = func(any) ([]byte, error) { return nil, err }
	}
	r.replyCodec.Encode = observeEncoder(r.replyCodec.Encode, dcb.MaxResultBytes, &r.counters.results)
	r.commandCodec.Encode = observeEncoder(r.commandCodec.Encode, maxCommandBytes, &r.counters.commands)
	r.resultCodec.Encode = observeEncoder(r.resultCodec.Encode, dcb.MaxResultBytes, &r.counters.results)
	return r
}

var cloneLimits = newCloner[[]dcb.Limit](copyAllPointers)

// observeEncoder returns an encoder that fails above maxBytes, records its failures, and never returns nil data otherwise.
func observeEncoder(encode func(any) ([]byte, error), maxBytes int, failures *slowPath) func(any) ([]byte, error) {
	return func(value any) ([]byte, error) {
		data, err := encode(value)
		if err == nil && len(data) > maxBytes {
			err = fmt.Errorf("the encoding has %d bytes; the maximum is %d", len(data), maxBytes)
		}
		if err != nil {
			failures.recordUse(err)
			return nil, err
		}
		if data == nil {
			data = []byte{}
		}
		return data, nil
	}
}

// unwrapItems validates items, since the executor neither reads nor locks all of them through the store.
func unwrapItems(items []Item) ([]core.Item, error) {
	if len(items) == 0 || len(items) > dcb.MaxQueryItems {
		return nil, dcb.Errorf(dcb.CodeInvalidArgument, "Decider.Query returned %d items; expected 1 to %d", len(items), dcb.MaxQueryItems)
	}
	query := dcb.Query{Items: make([]dcb.QueryItem, len(items))}
	for i, item := range items {
		if item.item.Fold == nil {
			return nil, dcb.Errorf(dcb.CodeInvalidArgument, "item %d of Decider.Query was not made by Fold.Select", i)
		}
		query.Items[i] = dcb.QueryItem{Types: item.item.Fold.Types, Tags: item.item.Tags}
	}
	if err := (&dcb.ReadRequest{Query: query}).Validate(); err != nil {
		return nil, err
	}
	// An Item has no other field.
	return unsafe.Slice(&items[0].item, len(items)), nil
}

// hashIdentity is equal for the processes that may exchange states.
func (r *rules) hashIdentity() uint64 {
	return xxhash.Sum64String(fmt.Sprintf("%x %q %q", r.codeHash, r.name, r.version)) | 1
}

func (r *rules) evaluateBatch(batch *core.Batch) error {
	r.batchStartedAt, r.isBatchFull = time.Now(), false
	batch.Evaluate(r)
	return nil
}

// Decide implements core.Rules.
func (r *rules) Decide(run *core.Run) {
	// The executor fails a command whose call has ended before it runs again.
	run.IsSkipped = r.isBatchFull || !useCommand(run.Command, func(command any) { r.evaluateRun(command, run) })
}

func (r *rules) evaluateRun(command any, run *core.Run) {
	var hasCopies bool
	r.states, hasCopies, run.Err = r.appendStates(r.states[:0], run.Inputs)
	elapsed := time.Since(r.batchStartedAt)
	if r.isBatchFull = elapsed > core.MaxBatchDuration || hasCopies && elapsed > maxCopyingBatchDuration; run.Err != nil {
		return
	}
	r.decide(command, run, r.states)
	run.Events = cloneEvents(run.Events)
	if len(run.Events) > 0 && run.Err == nil {
		if data, err := r.resultCodec.Encode(run.Result); err == nil {
			run.EncodedResult = data
		} else {
			run.ResultHash = r.hashUnstoredResult(run.Result)
		}
	}
}

func (r *rules) encodeCommand(value any) (data []byte, err error) {
	if !useCommand(value, func(command any) { data, err = r.commandCodec.Encode(command) }) {
		return nil, errCommandReleased
	}
	return data, err
}

func (r *rules) decodeCommand(data []byte) (value any, items []core.Item, err error) {
	if value, err = r.commandCodec.Decode(data); err == nil {
		items, err = r.query(value)
	}
	return value, items, err
}

// deliverAnswer ends the call of a command of this process.
func (r *rules) deliverAnswer(command *core.Command) {
	answer := &command.Answer
	if answer.Verdict == core.Repeated || answer.Verdict == core.KeyReused {
		r.decodeStoredAnswer(command.Key, answer)
	}
	command.Call.(answerReceiver).receiveAnswer(answer)
}

// decodeStoredAnswer sets the result and the error of an answer from a receipt.
func (r *rules) decodeStoredAnswer(key string, answer *core.Answer) {
	// The result of the call's own run also has its addresses. A custom codec may omit more, in which the runs can differ.
	if answer.Result != nil && !r.hasResultCodec {
		return
	}
	answer.Result = nil
	err := errors.New("ResultCodec could not encode it within dcb.MaxResultBytes")
	if answer.EncodedResult != nil {
		if answer.Result, err = r.resultCodec.Decode(answer.EncodedResult); err != nil {
			answer.Result = nil
		}
	}
	firstPosition, lastPosition := answer.DecidedAt+1, answer.DecidedAt+uint64(answer.EventCount)
	if answer.Verdict == core.KeyReused {
		// The result of a reused key may be that of another decider, so it need not decode.
		answer.Err = dcb.NewKeyReusedError(key, firstPosition, lastPosition)
	} else if err != nil {
		// The commit may be that of this call, so the error must not have the code of a refusal.
		committed := dcb.Errorf(dcb.CodeOutcomeUnknown, "the command committed with idempotency key %q at positions %d to %d", key, firstPosition, lastPosition)
		answer.Err = fmt.Errorf("%w, but %w: %w", committed, ErrResultUnavailable, err)
	}
}
