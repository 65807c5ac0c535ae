package decide

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
)

// maxCopyingBatchDuration bounds a batch whose runs copy their states, so that the executor keeps serving its locks.
const maxCopyingBatchDuration = dcb.LockYieldTimeout / 10

// rules is a Decider without type parameters, whose functions return panics as errors. Its commands are of type *Command.
type rules struct {
	name, version string
	codeHash      uint64
	query         func(command any) ([]core.Item, error)
	decide        func(command any, run *core.Run, states []State)
	codecs
	counters *counters
	stateManager
	// states is the reused argument of decide.
	states []State
	// isBatchFull leaves the remaining runs of the current batch to the next one.
	isBatchFull    bool
	batchStartedAt time.Time
}

func eraseDecider[Command, Result any](decider Decider[Command, Result], options Options, stats *counters) (*rules, error) {
	switch {
	case decider.Name == "" || max(len(decider.Name), len(decider.Version)) > dcb.MaxNameBytes:
		return nil, dcb.Errorf(dcb.CodeInvalidArgument, "Decider.Name has %d bytes and Version has %d; expected 1 to %d and 0 to %[3]d",
			len(decider.Name), len(decider.Version), dcb.MaxNameBytes)
	case decider.Query == nil || decider.Decide == nil:
		return nil, dcb.Errorf(dcb.CodeInvalidArgument, "decider %q must have both Query and Decide", decider.Name)
	case min(options.CacheItemCount, options.CacheEventBytes, options.OwnerCount) < 0:
		return nil, dcb.Errorf(dcb.CodeInvalidArgument, "Options.CacheItemCount is %d, CacheEventBytes is %d and OwnerCount is %d; expected 0 or more",
			options.CacheItemCount, options.CacheEventBytes, options.OwnerCount)
	}
	commands, results := compileTypedCoder[Command](decider.CopiesPointers), compileTypedCoder[Result](decider.CopiesPointers)
	if commands.typeErr != nil {
		return nil, newValueError[Command](commands.typeErr)
	} else if results.typeErr != nil {
		return nil, newValueError[Result](results.typeErr)
	}
	r := &rules{
		name: decider.Name, version: decider.Version, counters: stats,
		query: func(command any) (items []core.Item, err error) {
			defer recoverPanic(&err)
			return unwrapItems(decider.Query(*command.(*Command)))
		},
		decide: func(value any, run *core.Run, states []State) {
			defer recoverPanic(&run.Err)
			// A run that sorts or filters a slice in place must not change the command of the next one.
			command, err := commands.cloneValue(*value.(*Command))
			if run.Err = err; err != nil {
				return
			}
			events, result, err := decider.Decide(command, states)
			result, cloneErr := results.cloneValue(result)
			run.Events, run.Result, run.Err = events, result, cmp.Or(err, cloneErr)
			if decider.Limits != nil && len(events) > 0 && run.Err == nil {
				run.Limits, run.Err = limitsCoder.cloneValue(decider.Limits(command))
			}
		},
	}
	r.stateManager = stateManager{trustsDecide: options.TrustsDecide, events: eventCache{maxByteCount: options.CacheEventBytes}, stats: stats}
	r.codecs = newCodecs(&decider, commands, results, stats)
	return r, nil
}

var limitsCoder = compileTypedCoder[[]dcb.Limit](true)

var validationRequests = sync.Pool{New: func() any { return new(dcb.ReadRequest) }}

// unwrapItems validates items, since the executor neither reads nor locks all of them through the store.
func unwrapItems(items []Item) ([]core.Item, error) {
	if len(items) == 0 || len(items) > dcb.MaxQueryItems {
		return nil, dcb.Errorf(dcb.CodeInvalidArgument, "Decider.Query returned %d items; expected 1 to %d", len(items), dcb.MaxQueryItems)
	}
	request := validationRequests.Get().(*dcb.ReadRequest)
	defer validationRequests.Put(request)
	request.Query.Items = request.Query.Items[:0]
	for i, item := range items {
		if item.item.Fold == nil {
			return nil, dcb.Errorf(dcb.CodeInvalidArgument, "item %d of Decider.Query was not made by Fold.Select or Total.Select", i)
		}
		request.Query.Items = append(request.Query.Items, dcb.QueryItem{Types: item.item.Fold.Types, Tags: item.item.Tags})
	}
	if err := request.Validate(); err != nil {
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
	if run.IsSkipped = r.isBatchFull || r.dropUncopyableStates(run.Inputs); run.IsSkipped {
		return
	}
	var hasCopies bool
	r.states, hasCopies, run.Err = r.appendStates(r.states[:0], run.Inputs)
	elapsed := time.Since(r.batchStartedAt)
	if r.isBatchFull = elapsed > core.MaxBatchDuration || hasCopies && elapsed > maxCopyingBatchDuration; run.Err != nil {
		return
	}
	if run.GuardedCall != nil {
		run.GuardedCall.(*directCall).decideInExecutor(run, r.states)
	} else {
		r.decide(run.Command, run, r.states)
	}
	run.Events = cloneEvents(run.Events)
	r.encodeResult(run)
}

// encodeResult sets the stored form of the result of a run with events.
func (r *rules) encodeResult(run *core.Run) {
	if len(run.Events) == 0 || run.Err != nil {
		return
	}
	if data, err := r.resultCodec.Encode(run.Result); err == nil {
		run.EncodedResult = data
	} else {
		run.ResultHash = r.hashUnstoredResult(run.Result)
	}
}

func (r *rules) decodeCommand(data []byte) (value any, items []core.Item, err error) {
	if value, err = r.commandCodec.Decode(data); err == nil {
		items, err = r.query(value)
	}
	return value, items, err
}

// deliverAnswer ends the call of a command of this process.
func (r *rules) deliverAnswer(command *core.Command) {
	if command.HasGuards {
		command.Call.(*directCall).executed.Send()
		return
	}
	r.decodeStoredAnswer(command.Key, &command.Answer)
	command.Call.(answerReceiver).receiveAnswer(&command.Answer)
}

// decodeStoredAnswer sets the result and the error of an answer that is from a receipt.
func (r *rules) decodeStoredAnswer(key string, answer *core.Answer) {
	// The result of the call's own run also has its constants. Runs can differ in what a custom codec omits.
	if answer.Verdict != core.Repeated && answer.Verdict != core.KeyReused || answer.Result != nil && !r.hasResultCodec {
		return
	}
	answer.Result = nil
	err := errors.New("it was erased, or ResultCodec could not encode it within dcb.MaxResultBytes")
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
