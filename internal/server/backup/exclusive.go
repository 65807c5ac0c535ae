package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// getSourceID is equal for all backups of one cluster, so that an extended one continues a restore.
func (d *directory) getSourceID() uint64 {
	if d.ClusterID == "" {
		return 1 // An earlier release may have begun the restore.
	}
	return xxhash.Sum64String(d.ClusterID)<<2 | 1
}

// unknownSharedPosition stands for that of a source which does not state it, as no backup or export of the fourth release does.
const unknownSharedPosition uint64 = 0

var errOtherSource = errors.New("the cluster has an unfinished restore or import of other data; finish that, or run `tagstore cancel-restore`")

// exclusiveWrite is a restore or import during which the cluster refuses all other
// clients. That state is in the sequencer's log, so it outlasts this process and
// any restart of the cluster. Each change fences the appends of earlier versions.
type exclusiveWrite struct {
	store *Store
	// state is the latest one that the cluster reported, and initial the first.
	state, initial *tagstorev1.RestoreState
	// isRestore is set if the source is a backup, which holds the whole history.
	isRestore bool
}

func (s *Store) newExclusiveWrite(ctx context.Context) (*exclusiveWrite, error) {
	state, err := s.GetRestoreState(ctx)
	if err == nil && state.ClusterId == "" {
		// The fourth release would accept the write, and ignore its shared position.
		err = errEarlierRelease
	}
	return &exclusiveWrite{store: s, state: state, initial: state}, err
}

func (w *exclusiveWrite) isInProgress() bool { return w.state.SourceId != 0 }

// getSharedPosition returns protocol.NoFork for nil.
func getSharedPosition(position *uint64) uint64 {
	if position == nil {
		return protocol.NoFork
	}
	return *position
}

// selectEarlierFork returns the lower of two shared positions, either of which may be nil.
func selectEarlierFork(first, second *uint64) *uint64 {
	if getSharedPosition(second) < getSharedPosition(first) {
		return second
	}
	return first
}

// beginWrite starts or resumes the write of sourceID. It replaces that of another source only if it has written nothing.
// sourceShared is the shared position of the source's history. The cluster records it first, so that it outlasts a cancellation.
func (w *exclusiveWrite) beginWrite(ctx context.Context, sourceID uint64, sourceShared *uint64) error {
	request := &tagstorev1.ChangeRestoreStateRequest{SourceId: sourceID}
	if getSharedPosition(sourceShared) < getSharedPosition(w.state.SharedPosition) {
		request.SharedPosition = sourceShared
	} else if w.state.SourceId == sourceID {
		return nil
	}
	return w.changeState(ctx, request)
}

// getInheritedPosition returns the shared position that remains once the store, which ended at
// startPosition, continues the source. A fork at startPosition is void: no position was assigned again.
// A backup also replaces unknownSharedPosition. If that was a real fork at 0, the backup has it too.
func (w *exclusiveWrite) getInheritedPosition(startPosition uint64, sourceShared *uint64) uint64 {
	if own := getSharedPosition(w.state.SharedPosition); own < startPosition && (own != unknownSharedPosition || !w.isRestore) {
		return min(own, getSharedPosition(sourceShared))
	}
	return getSharedPosition(sourceShared)
}

// changesFork reports whether endCopy, without isComplete, would change the shared position at the current head.
func (w *exclusiveWrite) changesFork(sourceShared *uint64) bool {
	return min(w.getInheritedPosition(w.state.Head, sourceShared), w.state.Head) != getSharedPosition(w.state.SharedPosition)
}

// endCopy ends a write that has kept the positions of its source. Unless isComplete is set, the source may have had further events.
func (w *exclusiveWrite) endCopy(ctx context.Context, sourceShared *uint64, isComplete bool) error {
	inherited := w.getInheritedPosition(w.state.ChangePosition, sourceShared)
	return explainInterruption(w.changeState(ctx, &tagstorev1.ChangeRestoreStateRequest{SharedPosition: &inherited, InheritsPositions: !isComplete}))
}

// endWrite lets the cluster serve clients again, with the shared position that it had before this run, or sourceShared if that is lower.
func (w *exclusiveWrite) endWrite(ctx context.Context, sourceShared *uint64) error {
	shared := getSharedPosition(selectEarlierFork(w.initial.SharedPosition, sourceShared))
	return explainInterruption(w.changeState(ctx, &tagstorev1.ChangeRestoreStateRequest{SharedPosition: &shared}))
}

// endIfUnwritten is endWrite, unless any run of the write has committed an append.
func (w *exclusiveWrite) endIfUnwritten(ctx context.Context) (hasEnded bool, err error) {
	// The sequencer admits another source only while nothing is written. That fences the appends in flight.
	const otherSourceBit = 1 << 63
	if err := w.changeState(ctx, &tagstorev1.ChangeRestoreStateRequest{SourceId: w.state.SourceId ^ otherSourceBit}); errors.Is(err, errOtherSource) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, w.endWrite(ctx, nil)
}

func (w *exclusiveWrite) changeState(ctx context.Context, request *tagstorev1.ChangeRestoreStateRequest) error {
	request.ExpectedVersion = w.state.Version
	err := w.store.retryOnGateways(ctx, func(ctx context.Context, service tagstorev1.BackupClient, _ func()) error {
		state, err := service.ChangeRestoreState(ctx, request)
		if err == nil {
			w.state = state
		}
		return err
	})
	if err == nil && w.state.SourceId != request.SourceId {
		return errOtherSource
	}
	return err
}

// explainInterruption adds to err, unless it is nil, the state in which it leaves the cluster.
func explainInterruption(err error) error {
	switch {
	case err == nil || errors.Is(err, errOtherSource):
		return err
	case dcb.GetCode(err) == dcb.CodeFenced:
		return fmt.Errorf("%w; `tagstore status` shows whether one is still unfinished", err)
	}
	return fmt.Errorf("%w; the cluster refuses clients until this command succeeds, or until `tagstore cancel-restore`", err)
}

// CancelRestore ends an unfinished restore or import, and returns the head. The cluster then serves the incomplete history.
func (s *Store) CancelRestore(ctx context.Context) (head uint64, err error) {
	w, err := s.newExclusiveWrite(ctx)
	if err != nil {
		return 0, err
	}
	if !w.isInProgress() {
		return 0, errors.New("the cluster has no unfinished restore or import")
	}
	err = explainInterruption(w.changeState(ctx, &tagstorev1.ChangeRestoreStateRequest{
		SharedPosition: new(getSharedPosition(w.state.SharedPosition)), InheritsPositions: (&protocol.Restore{SourceID: w.state.SourceId}).KeepsPositions(),
	}))
	return w.state.Head, err
}
