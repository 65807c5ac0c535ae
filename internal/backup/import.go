package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/transfer"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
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
	var eventCount uint64
	refusalCount, hasEarlierNode := 0, false
	for progressTime := time.Now(); ; time.Sleep(retryDelay) {
		importedCount := file.storedEvents.importedCount
		summary, err := s.planAndWrite(ctx, file)
		eventCount += summary.EventCount
		if summary.EventCount > 0 || file.storedEvents.importedCount > importedCount {
			progressTime, refusalCount, hasEarlierNode = time.Now(), 0, false
		}
		if errors.Is(err, errRefusedPlan) {
			refusalCount, hasEarlierNode = refusalCount+1, hasEarlierNode || errors.Is(err, errEarlierNode)
			s.gatewayIndex.Add(1)
		}
		switch {
		case err == nil:
			return Summary{EventCount: eventCount, SkippedCount: file.eventCount - eventCount, Position: summary.Position}, nil
		case !errors.Is(err, errOutdatedPlan):
			return Summary{EventCount: eventCount, SkippedCount: summary.SkippedCount}, err
		case hasEarlierNode && refusalCount >= 2*max(len(s.Client.Gateways()), len(s.Endpoints)): // The period of selectAddress.
			return Summary{EventCount: eventCount}, file.explainEarlyEnd(errEarlierNode)
		case time.Since(progressTime) > retryTimeout:
			return Summary{EventCount: eventCount}, fmt.Errorf("no progress for %v: %w", retryTimeout, err)
		}
	}
}

var (
	errOutdatedPlan = errors.New("another import has written since the comparison with the store, or the sequencer's leader runs an earlier release")
	errRefusedPlan  = fmt.Errorf("%w", errOutdatedPlan)
	errEarlierNode  = errors.New("an online import of lines without keys requires a leader and a gateway of this release, but a node runs an earlier one; " +
		"finish the upgrade, and then repeat the command")
)

// planAndWrite fails with errOutdatedPlan if it must be repeated.
func (s *Store) planAndWrite(ctx context.Context, file *importFile) (Summary, error) {
	write, err := s.newExclusiveWrite(ctx)
	if err != nil {
		return Summary{}, file.explainEarlyEnd(err)
	}
	options := file.options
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
		return Summary{}, file.explainEarlyEnd(err)
	case plan.newEventCount == 0 && !isResumed && !write.needsHistories(plan):
		return Summary{SkippedCount: file.eventCount, Position: state.Head}, nil
	case !options.IsOnline:
		return s.importExclusively(ctx, write, plan)
	}
	summary, err := s.writeOnline(ctx, plan)
	if errors.Is(err, errRefusedPlan) && s.detectEarlierNode(ctx, state) {
		err = errors.Join(err, errEarlierNode)
	}
	if err == nil {
		state, err = s.GetRestoreState(ctx)
		summary.Position = state.GetHead()
	}
	return summary, err
}

// writeOnline commits no line that was compared with the store after another import has added an event that it may equal.
func (s *Store) writeOnline(ctx context.Context, plan *importPlan) (Summary, error) {
	file := plan.file
	if len(file.storedEvents.counts) == 0 {
		return s.writeLines(ctx, plan, writeFence{})
	}
	file.mayHaveWritten = true
	summary, err := s.writeLines(ctx, plan, writeFence{restoreVersion: rand.Uint64() | protocol.PlanIDBit, planPosition: plan.position})
	if dcb.GetCode(err) == dcb.CodeFenced {
		return summary, errRefusedPlan
	}
	// A duplicate may be the line of another file, with another receipt.
	if err == nil && summary.EventCount < plan.newEventCount || errors.Is(err, errOtherFile) {
		err = errOutdatedPlan
	}
	return summary, err
}

// detectEarlierNode reports whether the refusal of a plan for the state planned involves a node of the sixth release.
// Such a leader refuses every plan, and such a gateway drops its position.
func (s *Store) detectEarlierNode(ctx context.Context, planned *tagstorev1.RestoreState) bool {
	state, err := s.GetRestoreState(ctx)
	if err != nil || state.Version != planned.Version || state.SourceId != 0 || state.Standby != nil {
		return false
	}
	// Nothing has been written that could outdate the plan.
	if state.Head == planned.Head {
		return true
	}
	var header metadata.MD
	err = s.retryOnGateways(ctx, func(ctx context.Context, service tagstorev1.BackupClient, _ func()) error {
		_, err := service.ReadAppends(ctx, &tagstorev1.ReadAppendsRequest{After: state.Head - 1, Through: state.Head, OmitsIntactAppends: true}, grpc.Header(&header))
		return err
	})
	return err == nil && len(header.Get(transfer.DecodedBytesHeader)) == 0
}

func (f *importFile) explainEarlyEnd(err error) error {
	if f.mayHaveWritten {
		return fmt.Errorf("%w; the import has stopped, and the store keeps the lines that it has written", err)
	}
	return explainUnchangedStore(err)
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
		summary, err = s.writeLines(ctx, plan, writeFence{restoreVersion: write.state.Version})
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

func (s *Store) writeLines(ctx context.Context, plan *importPlan, fence writeFence) (Summary, error) {
	summary, err := s.writeAppends(ctx, fence, plan.newEventCount, func(emit func(*storedAppend) error) error {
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
