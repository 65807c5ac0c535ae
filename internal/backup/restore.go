package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/wildgate/tagstore/dcb"
)

const restoreAdvice = "restore into an empty cluster"

// RestoreOptions configures RestoreBackup.
type RestoreOptions struct {
	// Through, unless 0, selects the appends that end at or before it.
	Through uint64
	// StaysOffline leaves the restore unfinished, for a later run with an extended backup.
	StaysOffline bool
	// IsComplete states that no client holds a position of an event that the backup lacks, so that none is ambiguous.
	IsComplete bool
}

// RestoreBackup commits the appends of the backup in path. The store must hold a prefix of
// the backup, which may be empty. It refuses other clients until a run has succeeded.
func (s *Store) RestoreBackup(ctx context.Context, path string, options RestoreOptions) (Summary, error) {
	d, err := openBackup(path, options.Through)
	if err != nil {
		return Summary{}, err
	}
	through := cmp.Or(options.Through, d.Position)
	write, err := s.newExclusiveWrite(ctx)
	if err != nil {
		return Summary{}, err
	}
	if version := write.state.ClusterVersion; version < d.ClusterVersion {
		return Summary{}, fmt.Errorf("the backup has cluster version %d, but the store only %d: upgrade the store, and run `tagstore raise-version %[1]d`", d.ClusterVersion, version)
	}
	write.isRestore = true
	head := write.state.Head
	if !write.needsRestore(d, through, options) {
		_, err := s.compareHistory(ctx, d, head, write.hasSameSource(d), restoreAdvice)
		return Summary{SkippedCount: head, Position: head}, err
	}
	if err := s.beginRestore(ctx, write, d, through); err != nil {
		return Summary{}, err
	}
	if err = write.enforceThrough(ctx, options.Through); err == nil {
		err = write.recordHistories(ctx, d.listHistories(through, false))
	}
	if err != nil {
		return Summary{}, explainInterruption(err)
	}
	summary, err := s.writeAppends(ctx, writeFence{restoreVersion: write.state.Version}, through-head, func(emit func(*storedAppend) error) error {
		// An interrupted backup may have tombstones that it has not applied, also beyond through.
		unapplied, err := d.listUnappliedErasures()
		if err != nil {
			return err
		}
		erasures := restoredErasures{directory: d, head: head, unapplied: unapplied, earlier: map[segment][]uint64{}}
		return d.readAppends(head, through, func(stored *storedAppend) error {
			if stored.GetLastPosition() > through {
				return nil
			}
			if err := cmp.Or(erasures.prepareAppend(stored), checkOrdinaryEvents(stored, write.state.ClusterVersion)); err != nil {
				return err
			}
			return emit(stored)
		})
	})
	summary.SkippedCount += head
	summary.Position = summary.SkippedCount + summary.EventCount
	if dcb.GetCode(err) == dcb.CodeConflict {
		err = fmt.Errorf("position %d holds an event of another backup; %s", summary.Position+1, restoreAdvice)
	}
	if err == nil {
		err = write.enforceThrough(ctx, options.Through)
	}
	if err != nil || options.StaysOffline {
		return summary, explainInterruption(err)
	}
	return summary, write.endWrite(ctx, write.mergeHistories(d.listHistories(through, options.IsComplete)))
}

// enforceThrough fences the other runs of the restore, and fails if one has passed through. It does nothing if through is 0.
func (w *exclusiveWrite) enforceThrough(ctx context.Context, through uint64) error {
	if through == 0 {
		return nil
	}
	if err := w.changeState(ctx, w.state.SourceId, w.state.Histories); err != nil {
		return err
	}
	return checkHead(w.state.Head, through)
}

func checkHead(head, through uint64) error {
	if head > through {
		return fmt.Errorf("the store has %d events, more than the %d to restore; %s", head, through, restoreAdvice)
	}
	return nil
}

// hasSameSource reports whether the store is the source of d, or is being restored from that source.
func (w *exclusiveWrite) hasSameSource(d *directory) bool {
	return d.ClusterID != "" && (d.ClusterID == w.state.ClusterId || d.getSourceID() == w.state.SourceId)
}

// needsRestore is false if a restore would neither add an event nor change the list of histories.
func (w *exclusiveWrite) needsRestore(d *directory, through uint64, options RestoreOptions) bool {
	switch head := w.state.Head; {
	case w.isInProgress() || head != through:
		return true
	case d.ClusterID == w.state.ClusterId:
		return false
	case options.StaysOffline:
		return true
	case d.ClusterID == "" && w.state.ChangePosition != head && !options.IsComplete:
		return false // The manifest does not name its source, but the last event was appended in this cluster.
	default:
		return w.changesHistories(d.listHistories(through, options.IsComplete))
	}
}

// beginRestore compares the histories before it begins write, so that a wrong endpoint causes no outage.
// It verifies the checksums afterwards, since that takes long and clients must not use the store meanwhile.
func (s *Store) beginRestore(ctx context.Context, write *exclusiveWrite, d *directory, through uint64) error {
	head, isResumed := write.state.Head, write.isInProgress()
	if err := checkHead(head, through); err != nil {
		return err
	}
	if err := s.checkRestoredPrefix(ctx, d, head, through, write.hasSameSource(d)); err != nil {
		return err
	}
	if isResumed && (d.ClusterID == "" || d.getSourceID() != write.state.SourceId) {
		if err := s.fenceOtherSource(ctx, write, d, through); err != nil {
			return err
		}
	}
	if err := write.beginWrite(ctx, d.getSourceID(), d.listHistories(through, false)); err != nil {
		return err
	}
	err := fmt.Errorf("another client appended at position %d; %s", head+1, restoreAdvice)
	if isResumed || write.state.ChangePosition == head {
		err = d.verifyChecksums(ctx, head, through)
	}
	if err == nil || isResumed || ctx.Err() != nil {
		return explainInterruption(err)
	}
	return errors.Join(fmt.Errorf("%w; nothing was restored", err), write.undoWrite(ctx))
}

// checkRestoredPrefix fails if the store differs from d through head, or would keep data that d has erased, because no tombstone in (head, through] names it.
func (s *Store) checkRestoredPrefix(ctx context.Context, d *directory, head, through uint64, hasSameSource bool) error {
	erased, err := s.compareHistory(ctx, d, head, hasSameSource, restoreAdvice)
	if err != nil || head == 0 {
		return err
	}
	isRestored := map[uint64]bool{}
	err = d.visitTombstones(head, func(tombstoneAppend *storedAppend, position uint64) {
		if lastPosition := tombstoneAppend.GetLastPosition(); position <= head && lastPosition > head {
			isRestored[position] = isRestored[position] || lastPosition <= through
			erased.onlyInBackup = append(erased.onlyInBackup, position)
		}
	})
	if err != nil {
		return err
	}
	for _, position := range erased.onlyInBackup {
		if isRestored[position] {
			continue
		}
		stored, err := s.readAppendAt(ctx, position)
		if err != nil {
			return err
		}
		if !stored.Events[position-stored.Position].Erased {
			return fmt.Errorf("the store has the data of position %d, which the backup has erased, and no tombstone through position %d erases it; %s", position, through, restoreAdvice)
		}
	}
	return nil
}

// fenceOtherSource stops a run that may have written another backup's appends since the comparison with d, and compares those too.
func (s *Store) fenceOtherSource(ctx context.Context, write *exclusiveWrite, d *directory, through uint64) error {
	// No run writes under this ID, and each that continues it compares every append. Its lowest bits are those of a backup.
	const unverifiedSourceID = 1<<2 | 1
	comparedHead := write.state.Head
	if err := write.changeState(ctx, unverifiedSourceID, write.state.Histories); err != nil || write.state.Head == comparedHead {
		return err
	}
	err := checkHead(write.state.Head, through)
	if err == nil {
		err = s.checkRestoredPrefix(ctx, d, write.state.Head, through, false)
	}
	if err != nil {
		return fmt.Errorf("%w; the restore that was running has been stopped, and resumes if you repeat its command", err)
	}
	return nil
}
