package check

import (
	"context"
	"fmt"
	"math"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/bench/workload"
)

// rangeEventCount is the number of positions that one read of the log covers.
const rangeEventCount = 16384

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

// ReadLog reads the positions in (base, head] in parallel, and reports gaps
// and corrupt events to violations.
func ReadLog(ctx context.Context, plan *workload.Plan, readRange RangeReader, base, head uint64, violations *Violations) (*Log, error) {
	if head < base || head-base >= math.MaxUint32 {
		return nil, fmt.Errorf("head moved from %d to %d: expected an increase below 2^32", base, head)
	}
	log := &Log{Base: base, Entries: make([]Entry, head-base)}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	for after := base; after < head; after += rangeEventCount {
		group.Go(func() error {
			last := min(after+rangeEventCount, head)
			events, err := readRange(ctx, after, last)
			if err != nil {
				return fmt.Errorf("read positions %d to %d: %w", after+1, last, err)
			}
			log.storeRange(plan, events, after, last, violations)
			return nil
		})
	}
	return log, group.Wait()
}

func (l *Log) storeRange(plan *workload.Plan, events []dcb.SequencedEvent, after, last uint64, violations *Violations) {
	if uint64(len(events)) != last-after {
		violations.Addf(PositionGap, "a read of positions %d to %d returned %d events", after+1, last, len(events))
	}
	for i := range events {
		event := &events[i]
		if event.Position <= after || event.Position > last {
			violations.Addf(PositionGap, "a read up to position %d returned %d after %d", last, event.Position, after)
			continue
		}
		after = event.Position
		operation, seen, err := plan.ParseEvent(&event.Event)
		if err != nil {
			violations.Addf(CorruptEvent, "position %d: %v", event.Position, err)
		}
		l.Entries[event.Position-l.Base-1] = Entry{Operation: operation, Seen: seen}
	}
}
