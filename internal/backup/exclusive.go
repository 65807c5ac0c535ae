package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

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
	if err == nil && state.Histories == nil {
		// An earlier release would accept the write, and ignore its histories.
		err = errEarlierRelease
	}
	if err == nil && (state.Standby != nil || state.SuccessorId != "") {
		err = dcb.Errorf(dcb.CodeReadOnly, "the cluster is a standby, or a standby has taken over from it; see `tagstore status`")
	}
	return &exclusiveWrite{store: s, state: state, initial: state}, err
}

func (w *exclusiveWrite) isInProgress() bool { return w.state.SourceId != 0 }

// mergeHistories returns the list of the store once it continues a source with the list source.
// It lowers the store's forks to the head, since an unfinished write of another source may have left higher ones.
func (w *exclusiveWrite) mergeHistories(source dcb.Histories) dcb.Histories {
	own := w.state.Histories.ToDCB().Truncate(w.state.Head)
	if _, hasUnknown := source.Find(""); w.isRestore && !hasUnknown {
		own = own.Remove("") // A backup holds the whole history, so its list names every ancestor.
	}
	return own.Merge(source...).Remove(w.state.ClusterId)
}

func (w *exclusiveWrite) changesHistories(source dcb.Histories) bool {
	return !slices.Equal(w.mergeHistories(source), w.state.Histories.ToDCB())
}

// beginWrite starts or resumes the write of sourceID. It replaces that of another source only if it has written nothing.
// It records source only through the head that the caller has compared, since a client may append before the write begins.
func (w *exclusiveWrite) beginWrite(ctx context.Context, sourceID uint64, source dcb.Histories) error {
	if w.state.SourceId == sourceID {
		return nil
	}
	return w.changeState(ctx, sourceID, tagstorev1.FromHistories(w.mergeHistories(source.Truncate(w.state.Head))))
}

// recordHistories precedes the first append, so that the list outlasts a cancellation.
func (w *exclusiveWrite) recordHistories(ctx context.Context, source dcb.Histories) error {
	if !w.changesHistories(source) {
		return nil
	}
	return w.changeState(ctx, w.state.SourceId, tagstorev1.FromHistories(w.mergeHistories(source)))
}

// endWrite lets the cluster serve clients again. The cluster lowers the forks of histories to its head.
func (w *exclusiveWrite) endWrite(ctx context.Context, histories dcb.Histories) error {
	return explainInterruption(w.changeState(ctx, 0, tagstorev1.FromHistories(histories)))
}

// undoWrite is endWrite with the list that the cluster had before this run.
func (w *exclusiveWrite) undoWrite(ctx context.Context) error {
	return w.endWrite(ctx, w.initial.Histories.ToDCB())
}

// endIfUnwritten is undoWrite, unless any run of the write has committed an append.
func (w *exclusiveWrite) endIfUnwritten(ctx context.Context) (hasEnded bool, err error) {
	// The sequencer admits another source only while nothing is written. That fences the appends in flight.
	const otherSourceBit = 1 << 63
	if err := w.changeState(ctx, w.state.SourceId^otherSourceBit, w.state.Histories); errors.Is(err, errOtherSource) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, w.undoWrite(ctx)
}

func (w *exclusiveWrite) changeState(ctx context.Context, sourceID uint64, histories *tagstorev1.Histories) error {
	request := &tagstorev1.ChangeRestoreStateRequest{ExpectedVersion: w.state.Version, SourceId: sourceID, Histories: histories}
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
	histories := w.state.Histories.ToDCB()
	if (&protocol.Restore{SourceID: w.state.SourceId}).KeepsPositions() && histories.AcceptsBarePositions() {
		histories = histories.Merge(unknownHistories...) // An earlier release has begun the write.
	}
	err = w.endWrite(ctx, histories)
	return w.state.Head, err
}
