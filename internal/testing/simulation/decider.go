package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
)

// This file holds the applications' code. A state is a hash of the folded events in their order, and each
// event and result contains a hash of all states of its decision. So the log exposes any false state.

const (
	soldType     = "Sold"
	refundedType = "Refunded"
	changedType  = "Changed"
	auditedType  = "Audited"
	// callField is the metadata field with the ID of the call whose run wrote an event.
	callField = "call"
	// resultField is the metadata field with the hash of that run's states.
	resultField = "result"
)

type foldKind int

const (
	salesFold foldKind = iota
	// customerFold has the types of salesFold, so its items are narrow ones.
	customerFold
	changesFold
	allTypesFold
	auditsFold
	foldKindCount
)

var (
	foldTypes = [foldKindCount][]string{
		salesFold: {soldType, refundedType}, customerFold: {soldType, refundedType}, changesFold: {changedType}, auditsFold: {auditedType, changedType},
	}
	errRejected     = errors.New("the decider rejects the command")
	errFoldFailed   = dcb.Errorf("fold_failed", "a remote worker reports this error as definite")
	errNotEncodable = errors.New("the value has no encoding")
)

// decider is one version of one decider. Its folds compute other states than those of any other version.
type decider struct {
	name, version string
	codeHash      uint64
	folds         [foldKindCount]decide.Fold
	// While discardedTag is set, folds return mutable states without exact copies. The first run on that tag discards its state, and clears the field.
	discardedTag string
}

func (c *cluster) newDecider(name, version string) *decider {
	d := &decider{name: name, version: version, codeHash: xxhash.Sum64String(name+version) | 1}
	for kind := range d.folds {
		// The versions of a fold have one source, and differ in a value that it captures.
		d.folds[kind] = decide.Fold{
			Types: foldTypes[kind], Initial: xxhash.Sum64String(fmt.Sprint(version, kind)), CodeHash: uint64(kind + 1),
			IsPortable: !c.drawOneIn(8), HasExactEquality: !c.drawOneIn(4),
		}
		if !d.folds[kind].HasExactEquality {
			d.folds[kind].IsMutable = isMutableState
		}
	}
	return d
}

// A state is a uint64, or a *uint64 that its fold modifies in place.
func isMutableState(state any) bool {
	_, isPointer := state.(*uint64)
	return isPointer
}

func getStateHash(state any) uint64 {
	if isMutableState(state) {
		return *state.(*uint64)
	}
	return state.(uint64)
}

// newState makes most states of a fold with IsMutable mutable, as a worker does with the large ones.
func newState(fold *decide.Fold, hash uint64) any {
	if fold.IsMutable != nil && hash%8 != 0 {
		return &hash
	}
	return hash
}

// command is the input of a decider.
type command struct {
	key string
	// items are folded, and totals compared.
	items, totals []commandItem
	comparisons   []comparison
	// events lack their data. Their tags are sorted.
	events []dcb.Event
	limits []dcb.Limit
	// The command is refused in one of refusalRarity states, or never if that is 0.
	refusalRarity    uint64
	refusesWithError bool
	// isLocal and hasLocalResult make the command or its result fail to encode.
	isLocal, hasLocalResult bool
	// With hasConstantData, the store takes a run on other states for a duplicate.
	hasConstantData bool
}

type commandItem struct {
	kind foldKind
	tags []string
}

// decisionResult has no encoding if isLocal is set.
type decisionResult struct {
	hash    uint64
	isLocal bool
}

func (d *decider) listItems(cmd *command) []decide.Item { return d.convertItems(cmd.items) }

func (d *decider) convertItems(sources []commandItem) (items []decide.Item) {
	for _, item := range sources {
		items = append(items, decide.NewItem(&d.folds[item.kind], item.tags))
	}
	return items
}

func foldEvent(state uint64, event *dcb.Event) uint64 {
	return decide.CombineHashes(state, xxhash.Sum64(event.Data))
}

// applyRule returns no events for a refusal.
func (call *decisionCall) applyRule(states []uint64, totals []comparedTotal) (events []dcb.Event, result decisionResult, err error) {
	result = decisionResult{xxhash.Sum64String(call.key), call.hasLocalResult}
	for _, state := range states {
		result.hash = decide.CombineHashes(result.hash, state)
	}
	results, isRefused := call.compareTotals(totals)
	if len(totals) > 0 {
		result.hash = decide.CombineHashes(result.hash, results)
	}
	if isRefused || call.refusalRarity != 0 && result.hash%call.refusalRarity == 0 {
		if call.refusesWithError {
			err = errRejected
		}
		return nil, result, err
	}
	for index, event := range call.events {
		event.Metadata = map[string]string{callField: strconv.Itoa(call.id), resultField: strconv.FormatUint(result.hash, 16)}
		if event.Data = fmt.Appendf(nil, "%s %d ", call.key, index); !call.hasConstantData {
			event.Data = append(event.Data, event.Metadata[resultField]...)
		}
		events = append(events, event)
	}
	return events, result, nil
}

// fillRun sets the results of run.
func (call *decisionCall) fillRun(run *decide.Run, states []uint64, totals []comparedTotal) {
	if run.Events, run.Result, run.Err = call.applyRule(states, totals); len(run.Events) > 0 {
		run.Limits, run.ResultHash = call.limits, run.Result.(decisionResult).hash
		run.EncodedResult, _ = encodeResult(run.Result) // The receipt then has no result.
	}
}

// CopyState implements decide.Rules. One state in five has no exact copy.
func (d *decider) CopyState(_ *decide.Fold, state any) (copied any, isExact bool) {
	return new(getStateHash(state)), getStateHash(state)%5 != 0 && d.discardedTag == ""
}

// ApplyEvent implements decide.Rules.
func (d *decider) ApplyEvent(fold *decide.Fold, state any, event decide.FoldEvent) (any, error) {
	hash := foldEvent(getStateHash(state), event.Event)
	if isMutableState(state) {
		*state.(*uint64) = hash
	}
	if d.discardedTag != "" && fold.IsMutable != nil {
		return &hash, nil
	}
	return newState(fold, hash), nil
}

// Decide implements decide.Rules. It rarely discards a state instead, once per call and state.
func (d *decider) Decide(run *decide.Run) {
	call, states := run.Command.(*decisionCall), make([]uint64, len(run.Inputs))
	for index, input := range run.Inputs {
		states[index] = getStateHash(input.State)
	}
	if run.GuardedCall == nil {
		call.fillRun(run, states, nil)
	} else {
		call.fillRun(run, states, call.direct.beginRun())
		call.direct.plan.GuardRun(run)
		run.CheckGuards = call.direct.plan.BuildCheckGuards()
	}
	isForced := d.discardedTag != "" && slices.Contains(call.items[0].tags, d.discardedTag)
	if isForced {
		d.discardedTag = ""
	}
	if input, hash := &run.Inputs[0], run.Result.(decisionResult).hash; isMutableState(input.State) && (isForced || hash%31 == 0 && hash != call.discardedHash) {
		*input.State.(*uint64), input.State, call.discardedHash = 0, decide.NoState, hash
		*run = decide.Run{Command: run.Command, Inputs: run.Inputs, IsSkipped: true}
	}
}

// EncodeState implements decide.StateCodec.
func (*decider) EncodeState(_ *decide.Fold, state any) ([]byte, error) {
	return strconv.AppendUint(nil, getStateHash(state), 16), nil
}

// DecodeState implements decide.StateCodec.
func (*decider) DecodeState(fold *decide.Fold, data []byte) (any, error) {
	hash, err := strconv.ParseUint(string(data), 16, 64)
	return newState(fold, hash), err
}

func encodeCommand(value any) ([]byte, error) {
	if call := value.(*decisionCall); !call.isLocal {
		return strconv.AppendInt(nil, int64(call.id), 10), nil
	}
	return nil, errNotEncodable
}

func (c *cluster) decodeCommand(data []byte) (any, []decide.Item, error) {
	id, err := strconv.Atoi(string(data))
	if err != nil {
		return nil, nil, err
	}
	call := c.applications.calls[id]
	return call, call.decider.listItems(call.command), nil
}

func encodeResult(value any) ([]byte, error) {
	if result := value.(decisionResult); !result.isLocal {
		return strconv.AppendUint(nil, result.hash, 16), nil
	}
	return nil, errNotEncodable
}

func decodeResult(data []byte) (any, error) {
	hash, err := strconv.ParseUint(string(data), 16, 64)
	return decisionResult{hash: hash}, err
}
