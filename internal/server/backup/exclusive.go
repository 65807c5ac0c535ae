package backup

import (
	"context"
	"errors"
	"fmt"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// backupSourceID is the source ID of every backup. A restore compares the
// histories themselves, so a backup that has been extended can resume it.
const backupSourceID = 1

// exclusiveWrite is a restore or import during which the cluster refuses all other
// clients. That state is in the sequencer's log, so it outlasts this process and
// any restart of the cluster. Each change fences the appends of earlier versions.
type exclusiveWrite struct {
	store *Store
	// state is the latest one that the cluster reported.
	state *tagstorev1.RestoreState
}

func (s *Store) newExclusiveWrite(ctx context.Context) (*exclusiveWrite, error) {
	w := &exclusiveWrite{store: s}
	return w, s.retryOnGateways(ctx, func(ctx context.Context, service tagstorev1.BackupClient, _ func()) (err error) {
		w.state, err = service.GetRestoreState(ctx, &tagstorev1.GetRestoreStateRequest{})
		return err
	})
}

func (w *exclusiveWrite) isInProgress() bool { return w.state.SourceId != 0 }

// beginWrite starts or resumes the write of sourceID. It replaces that of another source only if it has written nothing.
func (w *exclusiveWrite) beginWrite(ctx context.Context, sourceID uint64) error {
	if w.state.SourceId == sourceID {
		return nil
	}
	return w.changeState(ctx, sourceID, false)
}

// endWrite lets the cluster serve clients again.
func (w *exclusiveWrite) endWrite(ctx context.Context, inheritsPositions bool) error {
	return explainInterruption(w.changeState(ctx, 0, inheritsPositions))
}

func (w *exclusiveWrite) changeState(ctx context.Context, sourceID uint64, inheritsPositions bool) error {
	request := &tagstorev1.ChangeRestoreStateRequest{ExpectedVersion: w.state.Version, SourceId: sourceID, InheritsPositions: inheritsPositions}
	err := w.store.retryOnGateways(ctx, func(ctx context.Context, service tagstorev1.BackupClient, _ func()) error {
		state, err := service.ChangeRestoreState(ctx, request)
		if err == nil {
			w.state = state
		}
		return err
	})
	if err == nil && w.state.SourceId != sourceID {
		return errors.New("the cluster has an unfinished restore or import of other data; finish that, or run `tagstore cancel-restore`")
	}
	return err
}

// explainInterruption adds to err, unless it is nil, the state in which it leaves the cluster.
func explainInterruption(err error) error {
	if err == nil {
		return nil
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
	err = w.endWrite(ctx, keepsSourcePositions(w.state.SourceId) && w.state.Head > w.state.ChangePosition)
	return w.state.Head, err
}

// keepsSourcePositions decodes the lowest bit of a source ID.
func keepsSourcePositions(sourceID uint64) bool { return sourceID&1 == 1 }
