package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"strconv"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// importPlan is the result of validating a whole file.
type importPlan struct {
	input io.ReadSeeker
	// inputBytes keeps a later pass from reading lines that were added after validation.
	inputBytes     int64
	keepsPositions bool

	first      *storedAppend
	eventCount uint64
	hasKeys    bool
	// keyPrefix is derived from all events and keys of the file, and not from
	// its formatting. It starts the key of each line that has none.
	keyPrefix string
}

// ImportLines appends the events of a JSON Lines file, in order, if all lines
// are valid. Repeating it appends only what is missing. With keepsPositions,
// each event gets the position and timestamp of its line.
func (s *Store) ImportLines(ctx context.Context, input io.ReadSeeker, keepsPositions bool) (Summary, error) {
	plan := &importPlan{input: input, keepsPositions: keepsPositions}
	if err := s.validateImport(ctx, plan); err != nil {
		return Summary{}, fmt.Errorf("%w; nothing was imported", err)
	}
	summary, err := s.writeAppends(ctx, plan.eventCount, plan.emitAppends)
	if code := dcb.GetCode(err); code == dcb.CodeConflict || code == dcb.CodeIdempotencyKeyReused {
		return summary, plan.explainRefusal(summary.EventCount+summary.SkippedCount, err)
	}
	if err == nil {
		summary.Position, err = s.Client.Head(ctx)
	}
	return summary, err
}

func (s *Store) validateImport(ctx context.Context, plan *importPlan) (err error) {
	if plan.inputBytes, err = plan.input.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	if err := plan.validateInput(ctx, s.reportProgress); err != nil {
		return err
	}
	if err := s.checkPredecessor(ctx, plan.first); err != nil {
		return err
	}
	return s.checkStoredKeys(ctx, plan)
}

func (p *importPlan) parseInput(visit func(lineNumber int, stored *storedAppend) error) error {
	if _, err := p.input.Seek(0, io.SeekStart); err != nil {
		return err
	}
	return parseLines(io.LimitReader(p.input, p.inputBytes), p.keepsPositions, visit)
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
	switch page, err := s.Client.Read(ctx, dcb.ReadRequest{Before: first.Position, Backwards: true, Limit: 1}); {
	case err != nil:
		return err
	case page.Head < first.Position-1:
		return fmt.Errorf("the file starts at position %d, but the store ends at position %d", first.Position, page.Head)
	case page.Events[0].Timestamp.UnixMicro() > first.TimestampUnixMicros:
		return fmt.Errorf("the first timestamp of the file precedes that of the store's event at position %d", first.Position-1)
	}
	return nil
}
