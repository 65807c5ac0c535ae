package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/wildgate/tagstore/dcb"
)

// The values of ImportOptions.EqualEvents.
const (
	SkipEqualEvents   = "skip"
	AppendEqualEvents = "append"
)

// ImportOptions configures ImportLines.
type ImportOptions struct {
	// KeepsPositions gives each event the position and timestamp of its line.
	KeepsPositions bool
	// AllowsPartial accepts a file that may lack lines, or join several histories.
	AllowsPartial bool
	// ExpectedEventCount is the number of events that the file must have, or 0 if it is unknown.
	// A file that does not state its end requires it or AllowsPartial.
	ExpectedEventCount uint64
	// IsOnline lets other clients use the store, and see a prefix of the file, during the import.
	IsOnline bool
	// EqualEvents treats a line without a key whose event an import of another file has added. By default the file is refused.
	// SkipEqualEvents compares such lines with all events of the store.
	EqualEvents string
}

// ImportLines appends the events of a JSON Lines file, in order, if all lines
// are valid. Repeating it appends only what is missing.
func (s *Store) ImportLines(ctx context.Context, input io.ReadSeeker, options ImportOptions) (Summary, error) {
	file, err := validateFile(ctx, input, options, s.reportProgress)
	if err != nil {
		return Summary{}, explainUnchangedStore(err)
	}
	write, err := s.newExclusiveWrite(ctx)
	if err != nil {
		return Summary{}, explainUnchangedStore(err)
	}
	state := write.state
	file.adoptEarlierImport(state.SourceId)
	isResumed := !options.IsOnline && state.SourceId == file.sourceID
	if !options.IsOnline && !isResumed && write.isInProgress() && state.Head > state.ChangePosition {
		return Summary{}, errOtherSource
	}
	plan, err := s.planImport(ctx, file, state)
	switch {
	case err != nil && isResumed:
		return Summary{}, abandonImport(ctx, write, err)
	case err != nil:
		return Summary{}, explainUnchangedStore(err)
	case plan.newEventCount == 0 && !isResumed && !write.needsHistories(plan):
		return Summary{SkippedCount: file.eventCount, Position: state.Head}, nil
	case !options.IsOnline:
		return s.importExclusively(ctx, write, plan)
	}
	summary, err := s.writeLines(ctx, plan, 0)
	if err == nil {
		state, err = s.GetRestoreState(ctx)
		summary.Position = state.GetHead()
	}
	return summary, err
}

// needsHistories reports whether an import that writes nothing must still change the list of histories.
// A store whose last event was appended by a client is the file's source, not a copy. So may be any other
// store with events, unless the file names another source.
func (w *exclusiveWrite) needsHistories(plan *importPlan) bool {
	head, clusterID := w.state.Head, plan.file.history.current.ClusterID
	mayBeSource := clusterID == w.state.ClusterId || head > 0 && (clusterID == "" || w.state.ChangePosition != head || w.isInProgress())
	return plan.file.options.KeepsPositions && !mayBeSource && w.changesHistories(plan.histories)
}

func explainUnchangedStore(err error) error { return fmt.Errorf("%w; nothing was imported", err) }

func (s *Store) importExclusively(ctx context.Context, write *exclusiveWrite, plan *importPlan) (summary Summary, err error) {
	plannedHead := write.state.Head
	if err := write.beginWrite(ctx, plan.file.sourceID, plan.histories); err != nil {
		return Summary{}, err
	}
	if write.state.Head != plannedHead {
		// A client may have taken a key or a position meanwhile.
		plan, err = s.planImport(ctx, plan.file, write.state)
	}
	if err == nil {
		err = write.recordHistories(ctx, plan.histories)
	}
	if err == nil {
		summary, err = s.writeLines(ctx, plan, write.state.Version)
	}
	if err != nil {
		return summary, abandonImport(ctx, write, err)
	}
	err = write.endWrite(ctx, write.mergeHistories(plan.histories))
	summary.Position = write.state.Head
	return summary, err
}

// abandonImport returns cause. If that is a refusal and no run has written anything, the cluster serves clients again.
func abandonImport(ctx context.Context, write *exclusiveWrite, cause error) error {
	if _, isRefusal := errors.AsType[*lineError](cause); !isRefusal {
		return explainInterruption(cause)
	}
	hasEnded, err := write.endIfUnwritten(ctx)
	if hasEnded {
		return errors.Join(explainUnchangedStore(cause), err)
	}
	return errors.Join(explainInterruption(cause), err)
}

// lineError states that the store cannot take a valid line.
type lineError struct {
	lineNumber int
	cause      error
}

func (e *lineError) Error() string { return fmt.Sprintf("line %d: %v", e.lineNumber, e.cause) }

func (e *lineError) Unwrap() error { return e.cause }

func refuseLine(parsed parsedAppend, format string, arguments ...any) error {
	return &lineError{parsed.lineNumber, fmt.Errorf(format, arguments...)}
}

func (s *Store) writeLines(ctx context.Context, plan *importPlan, restoreVersion uint64) (Summary, error) {
	summary, err := s.writeAppends(ctx, restoreVersion, plan.newEventCount, func(emit func(*storedAppend) error) error {
		return plan.visitNewAppends(func(parsed parsedAppend) error { return emit(parsed.storedAppend) })
	})
	if code := dcb.GetCode(err); code == dcb.CodeConflict || code == dcb.CodeIdempotencyKeyReused {
		err = plan.explainRefusal(summary.EventCount+summary.SkippedCount, err)
	}
	summary.SkippedCount += plan.file.eventCount - plan.newEventCount
	return summary, err
}

// explainRefusal adds to refusal the line that follows acknowledgedCount new events.
func (p *importPlan) explainRefusal(acknowledgedCount uint64, refusal error) error {
	var eventCount uint64
	err := p.visitNewAppends(func(parsed parsedAppend) error {
		if eventCount += uint64(len(parsed.Events)); eventCount <= acknowledgedCount {
			return nil
		}
		if dcb.GetCode(refusal) == dcb.CodeConflict {
			refusal = fmt.Errorf(takenPositionFormat, parsed.Position)
		} else if parsed.getAlternateKey() != "" {
			refusal = errEqualEvent
		} else if parsed.hasDerivedKey {
			refusal = errOtherFile
		}
		return refuseLine(parsed, "%w; no later line was imported", refusal)
	})
	return cmp.Or(err, refusal)
}
