// Package projection follows a query and appends the events derived from it
// exactly once. See docs/projections.md.
//
// The checkpoint is itself an event, committed in the same append as the derived
// events, on the condition that no later checkpoint exists. Of several instances
// that handle the same events, only one can therefore commit.
package projection

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
)

const (
	// maxBatchEvents bounds the handled events per checkpoint, and so the work
	// that a crash or a lost race repeats.
	maxBatchEvents = 1024
	// restartDelay follows a lost race or a transient error. It lets the winning
	// instance continue without competition.
	restartDelay = 250 * time.Millisecond
)

// errRestart ends a pass whose checkpoint may be outdated.
var errRestart = errors.New("restart from the stored checkpoint")

// Projection derives events from the events that match a query.
type Projection struct {
	// Name identifies the checkpoint. A new name starts from position 1.
	Name  string
	Query dcb.Query
	// Group, when not nil, makes this one of several members that share the events,
	// each with its own checkpoint. It may be added to an existing projection, but
	// its TagPrefix and MemberCount can never change under the same Name.
	Group *dcb.Group
	// Handle returns the events to append for event, if any. It receives events
	// in position order, and never a checkpoint. It may run several times for one
	// event, but the result of exactly one run is committed, so it must not carry
	// state between calls and its other effects must be idempotent.
	Handle func(ctx context.Context, event dcb.SequencedEvent) ([]dcb.Event, error)
}

// Run follows the query from the stored checkpoint until ctx ends, Handle fails
// or the store refuses a request permanently. It always returns an error. Any
// number of processes may run the same projection.
func Run(ctx context.Context, store *client.Client, projection Projection) error {
	if projection.Handle == nil {
		return dcb.Errorf(dcb.CodeInvalidArgument, "projection %q has no Handle function", projection.Name)
	}
	for {
		err := (&pass{store: store, Projection: projection}).followQuery(ctx)
		if ctx.Err() == nil && !errors.Is(err, errRestart) {
			return fmt.Errorf("projection %q: %w", projection.Name, err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(restartDelay):
		}
	}
}

// pass runs a projection from one stored checkpoint until the first error.
type pass struct {
	Projection
	store     *client.Client
	committed checkpoint
	// derived results from the handledCount events up to handledPosition that
	// no checkpoint covers yet.
	derived                    []dcb.Event
	derivedBytes, handledCount int
	handledPosition            uint64
}

func (p *pass) followQuery(ctx context.Context) (err error) {
	if p.committed, err = loadCheckpoint(ctx, p.store, p.Projection); err != nil {
		return classifyStoreError(err)
	}
	for update, err := range p.store.Subscribe(ctx, client.SubscribeRequest{Query: p.Query, Group: p.Group, Cursor: p.store.NewCursor(p.committed.Position)}) {
		if err != nil {
			return classifyStoreError(err)
		}
		for _, event := range update.Events {
			if err := p.handleEvent(ctx, event); err != nil {
				return err
			}
		}
		if err := p.commitBatch(ctx); err != nil {
			return err
		}
	}
	return errRestart
}

func (p *pass) handleEvent(ctx context.Context, event dcb.SequencedEvent) error {
	// Otherwise each checkpoint of a match-all projection would cause another.
	if event.Type == CheckpointType {
		return nil
	}
	derived, err := p.Handle(ctx, event)
	byteCount := 0
	if err == nil {
		byteCount, err = validateDerived(derived)
	}
	if err != nil || p.handledCount == maxBatchEvents || !fitsInAppend(len(p.derived)+len(derived), p.derivedBytes+byteCount) {
		if err := p.commitBatch(ctx); err != nil {
			return err
		}
	}
	if err != nil {
		return fmt.Errorf("handle the event at position %d: %w", event.Position, err)
	}
	p.derived, p.derivedBytes = append(p.derived, derived...), p.derivedBytes+byteCount
	p.handledCount, p.handledPosition = p.handledCount+1, event.Position
	return nil
}

// fitsInAppend reports whether derived events leave room for a checkpoint.
func fitsInAppend(eventCount, byteCount int) bool {
	return eventCount < dcb.MaxAppendEvents && byteCount+maxCheckpointBytes <= dcb.MaxAppendBytes
}

func validateDerived(events []dcb.Event) (byteCount int, err error) {
	if len(events) == 0 {
		return 0, nil
	}
	for index := range events {
		byteCount += events[index].GetSize()
	}
	if !fitsInAppend(len(events), byteCount) {
		return 0, dcb.Errorf(dcb.CodeInvalidArgument, "%d events of %d bytes and a checkpoint do not fit in one append", len(events), byteCount)
	}
	return byteCount, (&dcb.AppendRequest{Events: events}).Validate()
}

func (p *pass) commitBatch(ctx context.Context) error {
	if p.handledCount == 0 {
		return nil
	}
	if err := p.committed.commitSuccessor(ctx, p.store, checkpointData{Position: p.handledPosition}, p.derived); err != nil {
		return classifyStoreError(err)
	}
	p.derived, p.derivedBytes, p.handledCount = nil, 0, 0
	return nil
}

// classifyStoreError returns errRestart if a new pass can succeed. That is safe
// after an unknown outcome too: the old and the new append have the same
// condition, so at most one of them commits.
func classifyStoreError(err error) error {
	if code := dcb.GetCode(err); (code == dcb.CodeConflict || code.IsTransient()) && !errors.Is(err, client.ErrClosed) {
		return errRestart
	}
	return err
}
