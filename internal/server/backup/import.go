package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/resend"
)

// importPlan is the result of validating a whole file.
type importPlan struct {
	input io.ReadSeeker
	// inputBytes keeps a later pass from reading lines that were added after validation.
	inputBytes int64
	options    ImportOptions

	first      *storedAppend
	eventCount uint64
	hasKeys    bool
	// sharedPosition is that of the exported history, if the import keeps its positions.
	sharedPosition *uint64
	// keyPrefix is derived from all events and keys of the file, and not from
	// its formatting. It starts the key of each line that has none.
	keyPrefix string
	// sourceID is derived from the same digest.
	sourceID uint64
}

// ImportOptions configures ImportLines.
type ImportOptions struct {
	// KeepsPositions gives each event the position and timestamp of its line.
	KeepsPositions bool
	// AllowsPartial accepts an export that lacks lines.
	AllowsPartial bool
	// ExpectedEventCount is the number of events that the file must have, or 0 if it is unknown.
	// An export that does not state its range requires it or AllowsPartial.
	ExpectedEventCount uint64
	// IsOnline lets other clients use the store, and see a prefix of the file, during the import.
	IsOnline bool
}

// ImportLines appends the events of a JSON Lines file, in order, if all lines
// are valid. Repeating it appends only what is missing.
func (s *Store) ImportLines(ctx context.Context, input io.ReadSeeker, options ImportOptions) (Summary, error) {
	plan := &importPlan{input: input, options: options}
	write, err := s.validateImport(ctx, plan)
	if err != nil {
		return Summary{}, fmt.Errorf("%w; nothing was imported", err)
	}
	if options.IsOnline || plan.eventCount == 0 {
		summary, err := s.writeLines(ctx, plan, 0)
		if err == nil {
			summary.Position, err = s.Client.Head(ctx)
		}
		return summary, err
	}
	if err := write.beginWrite(ctx, plan.sourceID, plan.sharedPosition); err != nil {
		return Summary{}, err
	}
	summary, err := s.writeLines(ctx, plan, write.state.Version)
	switch {
	case isLineRefused(err) && summary == Summary{}:
		return summary, errors.Join(err, write.endWrite(ctx))
	case err != nil:
		return summary, explainInterruption(err)
	}
	// A repetition of a finished import inherits no positions.
	if options.KeepsPositions && plan.first.Position+plan.eventCount-1 > write.state.ChangePosition {
		err = write.endCopy(ctx, plan.sharedPosition, false)
	} else {
		err = write.endWrite(ctx)
	}
	summary.Position = write.state.Head
	return summary, err
}

func isLineRefused(err error) bool {
	code := dcb.GetCode(err)
	return code == dcb.CodeConflict || code == dcb.CodeIdempotencyKeyReused
}

func (s *Store) writeLines(ctx context.Context, plan *importPlan, restoreVersion uint64) (Summary, error) {
	summary, err := s.writeAppends(ctx, restoreVersion, plan.eventCount, plan.emitAppends)
	if isLineRefused(err) {
		err = plan.explainRefusal(summary.EventCount+summary.SkippedCount, err)
	}
	return summary, err
}

// validateImport returns a write that has not begun, unless an earlier run began it.
func (s *Store) validateImport(ctx context.Context, plan *importPlan) (write *exclusiveWrite, err error) {
	if plan.inputBytes, err = plan.input.Seek(0, io.SeekEnd); err != nil {
		return nil, err
	}
	if plan.inputBytes == 0 && !plan.options.AllowsPartial {
		return nil, errors.New("the input has 0 bytes, which a successful export never has; " + partialExportAdvice)
	}
	if err := plan.validateInput(ctx, s.reportProgress); err != nil {
		return nil, err
	}
	if expected := plan.options.ExpectedEventCount; expected != 0 && plan.eventCount != expected {
		return nil, fmt.Errorf("the file has %d events; expected %d (--expected-events)", plan.eventCount, expected)
	}
	// The remaining checks need a store that serves clients. The run that began the write made them.
	if write, err = s.newExclusiveWrite(ctx); err != nil || write.isInProgress() {
		return write, err
	}
	if err := s.checkPredecessor(ctx, plan.first); err != nil {
		return nil, err
	}
	return write, s.checkStoredKeys(ctx, plan)
}

func (p *importPlan) parseInput(visit func(lineNumber int, stored *storedAppend) error) error {
	if _, err := p.input.Seek(0, io.SeekStart); err != nil {
		return err
	}
	return parseLines(io.LimitReader(p.input, p.inputBytes), p.options, func(parsed parsedAppend) error {
		if p.options.KeepsPositions {
			p.sharedPosition = selectEarlierFork(p.sharedPosition, parsed.export.SharedPosition)
		}
		return visit(parsed.lineNumber, parsed.storedAppend)
	})
}

func (p *importPlan) validateInput(ctx context.Context, onProgress func(doneCount, totalCount uint64)) error {
	digest, keys := sha256.New(), keyUses{}
	err := p.parseInput(func(lineNumber int, stored *storedAppend) error {
		if p.first == nil {
			p.first = stored
		}
		p.eventCount += uint64(len(stored.Events))
		onProgress(p.eventCount, 0)
		record := protocol.EncodeRecord(stored.IdempotencyKey, stored.ToDCB().Events)
		digest.Write(record)
		return cmp.Or(keys.addAppend(lineNumber, stored, record), ctx.Err())
	})
	p.hasKeys = len(keys) > 0
	p.keyPrefix = "import:" + hex.EncodeToString(digest.Sum(nil)[:16]) + ":"
	// The second bit distinguishes the ID from 0 and from backupSourceID.
	if p.sourceID = binary.BigEndian.Uint64(digest.Sum(nil))<<2 | 2; p.options.KeepsPositions {
		p.sourceID |= 1
	}
	return err
}

func (p *importPlan) emitAppends(emit func(*storedAppend) error) error {
	appendCount := 0
	return p.parseInput(func(_ int, stored *storedAppend) error {
		if appendCount++; stored.IdempotencyKey == "" {
			stored.IdempotencyKey = p.keyPrefix + strconv.Itoa(appendCount)
		}
		return emit(stored)
	})
}

// explainRefusal adds to refusal the line that follows acknowledgedCount events.
func (p *importPlan) explainRefusal(acknowledgedCount uint64, refusal error) error {
	var eventCount uint64
	err := p.parseInput(func(lineNumber int, stored *storedAppend) error {
		if eventCount += uint64(len(stored.Events)); eventCount <= acknowledgedCount {
			return nil
		}
		if dcb.GetCode(refusal) == dcb.CodeConflict {
			refusal = fmt.Errorf("position %d holds another event", stored.Position)
		}
		return fmt.Errorf("line %d: %w; only the earlier lines are imported", lineNumber, refusal)
	})
	if err == nil {
		return refusal // The file has changed.
	}
	return err
}

// checkPredecessor verifies that the store holds the event before the kept
// position of first, with a timestamp that is not later.
func (s *Store) checkPredecessor(ctx context.Context, first *storedAppend) error {
	if first.GetPosition() <= 1 {
		return nil
	}
	switch page, err := s.Client.Read(resend.TrustPositions(ctx), dcb.ReadRequest{Before: first.Position, Backwards: true, Limit: 1}); {
	case err != nil:
		return err
	case page.Head < first.Position-1:
		return fmt.Errorf("the file starts at position %d, but the store ends at position %d", first.Position, page.Head)
	case page.Events[0].Timestamp.UnixMicro() > first.TimestampUnixMicros:
		return fmt.Errorf("the first timestamp of the file precedes that of the store's event at position %d", first.Position-1)
	}
	return nil
}
