// Package projection follows a query and appends the events derived from it
// exactly once. See docs/clients.md.
//
// The checkpoint is itself an event, committed in the same append as the derived
// events, on the condition that no later checkpoint exists. Of several instances
// that handle the same events, only one can therefore commit.
//
// A checkpoint has the tag tagstore.projection:NAME, or tagstore.memberINDEX:NAME in a
// group, and the data {"position": POSITION, "query": SIGNATURE}. One is written after 1,024
// handled events or 1 s of calls, and at low rates for each append. An import takes checkpoints
// only if it keeps their positions, and a token with another namespace has its own.
//
// The results for the events of one append commit together, unless they exceed one append.
// After a failure of Handle, the next Run starts at the failed event's append. The result of
// one call must fit in an append with a checkpoint: 4,095 events and just under 8 MiB. It is
// copied, so Handle may reuse its memory.
package projection

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/cursor"
)

const (
	// The append that reaches maxBatchEvents or maxBatchDuration ends a batch. They
	// bound the work that a crash or a lost race repeats.
	maxBatchEvents   = 1024
	maxBatchDuration = time.Second
	// finalCommitTimeout is the time that commits have after the end of Run's context.
	finalCommitTimeout = 2 * time.Second
	// restartDelay follows a lost race or a transient error. It lets the winning
	// instance continue without competition.
	restartDelay = 250 * time.Millisecond
)

// errRestart ends a pass whose checkpoint may be outdated.
var errRestart = errors.New("the checkpoint may be outdated")

var errChangedQuery = errors.New("the query has changed since the checkpoint; restore it, rebuild under a new Name, or set SkipsEarlierEvents")

// Projection derives events from the events that match a query.
type Projection struct {
	// Name identifies the checkpoint. A new name starts from position 1.
	Name string
	// With Query.IncludesErasures, Handle also receives the tombstone of each matching event that is erased.
	// Run refuses a changed Query that matches an event which the checkpoint has passed without it.
	Query dcb.Query
	// SkipsEarlierEvents applies a changed Query to later events only, instead of that refusal.
	SkipsEarlierEvents bool
	// Group, when not nil, makes this one of several members that share the events,
	// each with its own checkpoint. A Run that starts with another TagPrefix or
	// MemberCount than the stored ones continues from the previous members'
	// checkpoints, and the Run of each of those ends with an error.
	Group *dcb.Group
	// Handle returns the events to append for event, if any. It receives events
	// in position order, and never a checkpoint. It may run several times for one
	// event, but the result of exactly one run is committed, so it must not carry
	// state between calls and its other effects must be idempotent, with
	// event.HistoryID and event.Position as their key.
	Handle func(ctx context.Context, event dcb.SequencedEvent) ([]dcb.Event, error)
}

// Run follows the query from the stored checkpoint until ctx ends, Handle fails
// or the store refuses a request permanently. It always returns an error. Any
// number of processes may run the same projection. When ctx ends, Run starts no
// further call of Handle, and takes up to 2 s to commit the results of the finished appends.
func Run(ctx context.Context, store *client.Client, projection Projection) error {
	if projection.Handle == nil {
		return dcb.Errorf(dcb.CodeInvalidArgument, "projection %q has no Handle function", projection.Name)
	}
	if err := (&dcb.ReadRequest{Query: projection.Query}).Validate(); err != nil {
		return fmt.Errorf("projection %q: %w", projection.Name, err)
	}
	signature := cursor.SignQuery(projection.Query)
	commitContext, cancelCommits := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelCommits()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(finalCommitTimeout, cancelCommits) })()
	var wait takeoverWait
	for maySplit := true; ; {
		current := &pass{store: store, Projection: projection, signature: signature, commitContext: commitContext}
		err := classifyStoreError(current.loadProgress(ctx, maySplit, &wait))
		if err == nil {
			maySplit, err = false, current.followQuery(ctx)
		}
		if ctx.Err() == nil && !errors.Is(err, errRestart) {
			return fmt.Errorf("projection %q: %w", projection.Name, err)
		}
		select {
		case <-ctx.Done():
			if handledCount := current.handledCount + current.open.handledCount; handledCount > 0 && dcb.GetCode(err) != dcb.CodeConflict {
				return fmt.Errorf("projection %q: %w, and the next run may repeat %d handled events: %w", projection.Name, ctx.Err(), handledCount, err)
			}
			return ctx.Err()
		case <-time.After(restartDelay):
		}
	}
}

// pass runs a projection from one stored checkpoint until the first error.
type pass struct {
	Projection
	progress
	store     *client.Client
	signature cursor.Signature
	// commitContext ends finalCommitTimeout after the context of Run.
	commitContext context.Context
	// batch covers whole appends. open has the handled events of the next one, which no checkpoint may split.
	batch
	open batch
}

// batch is the work that no checkpoint covers yet.
type batch struct {
	derived                    []dcb.Event
	derivedBytes, handledCount int
	// handledPosition is 0 if there is nothing to commit.
	handledPosition uint64
	// handleDuration is the total duration of the calls of Handle.
	handleDuration time.Duration
}

func (b *batch) addBatch(later batch) {
	b.derived, b.derivedBytes = append(b.derived, later.derived...), b.derivedBytes+later.derivedBytes
	b.handledCount, b.handledPosition = b.handledCount+later.handledCount, max(b.handledPosition, later.handledPosition)
	b.handleDuration += later.handleDuration
}

// loadProgress has the arguments of joinDivision.
func (p *pass) loadProgress(ctx context.Context, maySplit bool, wait *takeoverWait) error {
	latest, err := p.joinDivision(ctx, maySplit, wait)
	if err == nil {
		p.progress, err = readProgress(ctx, p.store, latest, p.Group)
	}
	return err
}

func explainChangedQuery(err error) error {
	return fmt.Errorf("%w: %w", errChangedQuery, err)
}

// formatStart returns the cursor of the stored progress. With isQueryChanged, the store checks it for skipped events.
func (p *pass) formatStart() (start string, isQueryChanged bool, err error) {
	marks, isCommittedCurrent := slices.Clone(p.marks), p.committed.Query == p.signature
	for index, mark := range marks {
		if p.SkipsEarlierEvents || mark.Query == p.signature || isCommittedCurrent && mark.Position <= p.committed.Position {
			marks[index].Query = ""
		}
		isQueryChanged = isQueryChanged || marks[index].Query != ""
	}
	if isQueryChanged {
		return cursor.Cursor{ClusterID: p.store.ClusterID(), Marks: marks}.String(), true, nil
	}
	unsigned, err := cursor.Resume(marks, p.Group)
	if err != nil {
		return "", false, err
	}
	return unsigned.FormatCursor(unsigned.Start, p.store.ClusterID()), false, nil
}

func (p *pass) followQuery(ctx context.Context) error {
	start, isQueryChanged, err := p.formatStart()
	if err != nil {
		return err
	}
	for update, err := range p.store.Subscribe(ctx, client.SubscribeRequest{Query: p.Query, Group: p.Group, Cursor: start}) {
		if isQueryChanged && dcb.GetCode(err) == dcb.CodeInvalidArgument {
			return explainChangedQuery(err)
		} else if err != nil {
			return classifyStoreError(err)
		}
		for index, event := range update.Events {
			if ctx.Err() != nil {
				return cmp.Or(p.commitBatch(), ctx.Err())
			}
			err := p.handleEvent(ctx, event)
			if err == nil && dcb.EndsAppend(update.Events, index) {
				err = p.finishAppend()
			}
			if err != nil {
				return err
			}
		}
		// The checkpoint also passes the events that previous members have handled, since callers may wait for it.
		// An update at the start may precede the check of a changed query, and so must not cause a checkpoint with its signature.
		if update.Position > p.start.Start && len(p.start.GetMarks(max(p.committed.Position, p.start.Start))) > 1 {
			p.handledPosition = update.Position
		}
		if err := p.commitBatch(); err != nil {
			return err
		}
	}
	return errRestart
}

func (p *pass) handleEvent(ctx context.Context, event dcb.SequencedEvent) error {
	// Otherwise each checkpoint of a match-all projection would cause another.
	if event.Type == CheckpointType || event.IsTombstone() && !p.Query.IncludesErasures {
		return nil
	}
	startTime := time.Now()
	derived, err := p.Handle(ctx, event)
	duration, byteCount := time.Since(startTime), 0
	if err == nil {
		byteCount, err = validateDerived(derived)
	}
	if err != nil {
		return cmp.Or(p.commitBatch(), fmt.Errorf("handle the event at position %d: %w", event.Position, err))
	}
	if !fitsInAppend(len(p.open.derived)+len(derived), p.open.derivedBytes+byteCount) {
		// No append can hold the results of all events of this one.
		if err := p.finishAppend(); err != nil {
			return err
		}
	}
	result := batch{derivedBytes: byteCount, handledCount: 1, handledPosition: event.Position, handleDuration: duration}
	for _, event := range derived {
		result.derived = append(result.derived, cloneEvent(event))
	}
	p.open.addBatch(result)
	return nil
}

// finishAppend lets the next checkpoint cover the open append.
func (p *pass) finishAppend() error {
	if !fitsInAppend(len(p.derived)+len(p.open.derived), p.derivedBytes+p.open.derivedBytes) {
		if err := p.commitBatch(); err != nil {
			return err
		}
	}
	p.addBatch(p.open)
	if p.open = (batch{}); p.handledCount >= maxBatchEvents || p.handleDuration >= maxBatchDuration {
		return p.commitBatch()
	}
	return nil
}

// cloneEvent lets Handle reuse its buffers before the batch is committed.
func cloneEvent(event dcb.Event) dcb.Event {
	event.Tags, event.Data, event.Metadata = slices.Clone(event.Tags), slices.Clone(event.Data), maps.Clone(event.Metadata)
	if event.Quantity != nil {
		event.Quantity = new(*event.Quantity)
	}
	return event
}

// fitsInAppend reports whether derived events leave capacity for a checkpoint.
func fitsInAppend(eventCount, byteCount int) bool {
	return eventCount < dcb.MaxAppendEvents && byteCount+maxCheckpointBytes <= dcb.MaxAppendBytes
}

func validateDerived(events []dcb.Event) (byteCount int, err error) {
	if len(events) == 0 {
		return 0, nil
	}
	for index := range events {
		if events[index].Type == CheckpointType {
			return 0, dcb.Errorf(dcb.CodeInvalidArgument, "events[%d].type is %q, which is reserved for checkpoints", index, CheckpointType)
		}
		byteCount += events[index].GetSize()
	}
	if !fitsInAppend(len(events), byteCount) {
		return 0, dcb.Errorf(dcb.CodeInvalidArgument, "%d events of %d bytes and a checkpoint do not fit in one append", len(events), byteCount)
	}
	return byteCount, (&dcb.AppendRequest{Events: events}).Validate()
}

func (p *pass) commitBatch() error {
	if p.handledPosition == 0 {
		return nil
	}
	if err := p.committed.commitSuccessor(p.commitContext, p.store, checkpointData{Position: p.handledPosition, Query: p.signature}, p.derived); err != nil {
		return classifyStoreError(err)
	}
	p.batch = batch{}
	return nil
}

// classifyStoreError adds errRestart if a new pass can succeed. That is safe
// after an unknown outcome too: the old and the new append have the same
// condition, so at most one of them commits.
func classifyStoreError(err error) error {
	if code := dcb.GetCode(err); (code == dcb.CodeConflict || code.IsTransient()) && !errors.Is(err, client.ErrClosed) {
		return fmt.Errorf("%w: %w", errRestart, err)
	}
	return err
}
