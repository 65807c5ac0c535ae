package check

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

const (
	// rangeEventCount is the number of positions that one read of the log covers.
	// Ranges end at its multiples, so that all machines choose the same ones.
	rangeEventCount = 16384
	// An encoded entry holds the worker plus 1 (0 for the zero Entry), the
	// sequence number and the facts. The plan gives the rest of the operation.
	encodedEntryBytes = 13
)

// Entry is the compact form of an event. An event of another run has the zero Entry.
type Entry struct {
	workload.Operation
	Seen workload.Facts
}

// Log holds the events after position Base: Entries[i] is at Base+i+1.
type Log struct {
	Base    uint64
	Entries []Entry
}

func (l *Log) getPosition(index uint32) uint64 { return l.Base + uint64(index) + 1 }

// RangeReader returns all events with after < position <= last, in order.
type RangeReader func(ctx context.Context, after, last uint64) ([]dcb.SequencedEvent, error)

// LogReader reads the positions in (Base, Head] and compares each event with
// the one that its operation produces.
type LogReader struct {
	Plan       *workload.Plan
	ReadRange  RangeReader
	Base, Head uint64
}

// ReadLog returns the log, and reports gaps and corrupt events to violations.
// It reads only the ranges that are not among received.
func (r LogReader) ReadLog(ctx context.Context, received map[record.Range]*record.LogPart, violations *Violations) (*Log, error) {
	if r.Head < r.Base || r.Head-r.Base >= math.MaxUint32 {
		return nil, fmt.Errorf("head moved from %d to %d: expected an increase below 2^32", r.Base, r.Head)
	}
	for _, part := range received {
		violations.addFindings(part.Findings)
	}
	log := &Log{Base: r.Base, Entries: make([]Entry, r.Head-r.Base)}
	return log, r.visitRanges(ctx, 0, 1, func(ctx context.Context, bounds record.Range) (err error) {
		part := received[bounds]
		if part == nil {
			if part, err = r.readPart(ctx, bounds); err != nil {
				return err
			}
			violations.addFindings(part.Findings)
		}
		return r.decodeEntries(part, log.Entries[bounds.After-r.Base:bounds.Last-r.Base])
	})
}

// SendShare reads the ranges whose number modulo shareCount is shareIndex, and passes them to sink.
func (r LogReader) SendShare(ctx context.Context, shareIndex, shareCount int, sink record.Sink) error {
	return r.visitRanges(ctx, uint64(shareIndex), uint64(shareCount), func(ctx context.Context, bounds record.Range) error {
		part, err := r.readPart(ctx, bounds)
		if err != nil {
			return err
		}
		return sink(&record.Message{LogPart: part})
	})
}

// visitRanges calls visit, in parallel, for each range of a share.
func (r LogReader) visitRanges(ctx context.Context, shareIndex, shareCount uint64, visit func(context.Context, record.Range) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	for after := r.Base; after < r.Head; {
		number := after / rangeEventCount
		bounds := record.Range{After: after, Last: min((number+1)*rangeEventCount, r.Head)}
		if number%shareCount == shareIndex {
			group.Go(func() error { return visit(ctx, bounds) })
		}
		after = bounds.Last
	}
	return group.Wait()
}

func (r LogReader) readPart(ctx context.Context, bounds record.Range) (*record.LogPart, error) {
	after, last := bounds.After, bounds.Last
	events, err := r.ReadRange(ctx, after, last)
	if err != nil {
		return nil, fmt.Errorf("read positions %d to %d: %w", after+1, last, err)
	}
	part := &record.LogPart{Range: bounds, Entries: make([]byte, (last-after)*encodedEntryBytes)}
	addFinding := func(rule Rule, format string, arguments ...any) {
		part.Findings = append(part.Findings, record.Finding{Rule: string(rule), Message: fmt.Sprintf(format, arguments...)})
	}
	if uint64(len(events)) != last-after {
		addFinding(PositionGap, "a read of positions %d to %d returned %d events", after+1, last, len(events))
	}
	for i := range events {
		event := &events[i]
		if event.Position <= after || event.Position > last {
			addFinding(PositionGap, "a read up to position %d returned %d after %d", last, event.Position, after)
			continue
		}
		after = event.Position
		if operation, seen, err := r.Plan.ParseEvent(&event.Event); err != nil {
			addFinding(CorruptEvent, "position %d: %v", event.Position, err)
		} else if operation.Kind != 0 {
			encodeEntry(part.Entries[(event.Position-bounds.After-1)*encodedEntryBytes:], operation, seen)
		}
	}
	return part, nil
}

func encodeEntry(encoded []byte, operation workload.Operation, seen workload.Facts) {
	order := binary.LittleEndian
	order.PutUint16(encoded, operation.Worker+1)
	order.PutUint32(encoded[2:], operation.Sequence)
	order.PutUint32(encoded[6:], seen.SeatsSold)
	order.PutUint16(encoded[10:], seen.PromoUses)
	encoded[12] = seen.CustomerTickets
}

func (r LogReader) decodeEntries(part *record.LogPart, entries []Entry) error {
	if expected := len(entries) * encodedEntryBytes; len(part.Entries) != expected {
		return fmt.Errorf("log part %+v has %d bytes, expected %d", part.Range, len(part.Entries), expected)
	}
	order := binary.LittleEndian
	for encoded := range slices.Chunk(part.Entries, encodedEntryBytes) {
		if worker := order.Uint16(encoded); int(worker) > len(r.Plan.Sources) {
			return fmt.Errorf("log part %+v names worker %d, but the run has %d", part.Range, worker-1, len(r.Plan.Sources))
		} else if worker != 0 {
			entries[0] = Entry{
				Operation: r.Plan.GetOperation(worker-1, order.Uint32(encoded[2:])),
				Seen:      workload.Facts{SeatsSold: order.Uint32(encoded[6:]), PromoUses: order.Uint16(encoded[10:]), CustomerTickets: encoded[12]},
			}
		}
		entries = entries[1:]
	}
	return nil
}
