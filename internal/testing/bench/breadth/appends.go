package breadth

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/plain"
)

// An append waits for the fsync of its record and then for that of its commit.
// Its round trips are client to gateway, gateway to replicas, gateway to
// leader, and leader to voters.
const (
	unavoidableFsyncs     = 2
	unavoidableRoundTrips = 4
)

// appendShape describes the appends of one row. A zero field has the default:
// the Go client, and one small event with a condition on its new tag after a recent position.
type appendShape struct {
	interfaceName                                string
	concurrency, eventCount, dataBytes, tagCount int
	// editCondition changes the default condition, which must still hold.
	editCondition func(*dcb.AppendCondition)
}

func (s *Suite) listIdleRows() (rows []row) {
	for _, name := range interfaceNames {
		rows = append(rows, row{name: "idle append: " + name, run: func(ctx context.Context) (measurement, error) {
			m, err := s.measureAppends(ctx, appendShape{interfaceName: name, concurrency: 1})
			minimum := unavoidableFsyncs*s.hardware.Fsync + unavoidableRoundTrips*s.hardware.RoundTrip
			m.note = fmt.Sprintf("p50 is %.2f times %d fsyncs and %d round trips", m.latencies.Summarize().P50/minimum, unavoidableFsyncs, unavoidableRoundTrips)
			return m, err
		}})
	}
	return rows
}

func (s *Suite) listAppendRows() (rows []row) {
	for _, name := range interfaceNames {
		rows = append(rows, s.newAppendRow("append: "+name, appendShape{interfaceName: name}))
	}
	return append(rows,
		s.newAppendRow("append: 64 events", appendShape{eventCount: 64, concurrency: 64}),
		s.newAppendRow("append: 1000 events", appendShape{eventCount: 1000, concurrency: 8}),
		s.newAppendRow("append: 4096 events", appendShape{eventCount: dcb.MaxAppendEvents, concurrency: 4}),
		s.newAppendRow("append: 24 tags", appendShape{tagCount: 24}),
		s.newAppendRow("append: 64 B", appendShape{dataBytes: 64}),
		s.newAppendRow("append: 4 KiB", appendShape{dataBytes: 4 << 10}),
		s.newAppendRow("append: 64 KiB", appendShape{dataBytes: 64 << 10, concurrency: 32}),
		s.newAppendRow("append: 256 KiB", appendShape{dataBytes: 256 << 10, concurrency: 16}),
		s.newAppendRow("append: 1 MiB", appendShape{dataBytes: dcb.MaxEventDataBytes, concurrency: 4}),
	)
}

func (s *Suite) listConditionRows() []row {
	newRow := func(name string, concurrency int, edit func(*dcb.AppendCondition)) row {
		return s.newAppendRow("condition: "+name, appendShape{concurrency: concurrency, editCondition: edit})
	}
	setItemCount := func(itemCount int) func(*dcb.AppendCondition) {
		return func(c *dcb.AppendCondition) {
			for c.After = 0; len(c.FailIfEventsMatch.Items) < itemCount; {
				c.FailIfEventsMatch.Items = append(c.FailIfEventsMatch.Items, dcb.QueryItem{Tags: []string{s.generateName()}})
			}
		}
	}
	return []row{
		newRow("recent after", 0, func(*dcb.AppendCondition) {}),
		newRow("old after", 0, func(c *dcb.AppendCondition) { c.After = s.dataset.start + 1 }),
		newRow("absent after", 0, setItemCount(1)),
		newRow("32 items, absent after", 64, setItemCount(32)),
		newRow("1024 items, absent after", 8, setItemCount(dcb.MaxQueryItems)),
		newRow("huge AND new tag, absent after", 0, func(c *dcb.AppendCondition) {
			*c = dcb.AppendCondition{FailIfEventsMatch: newTagQuery(s.dataset.hugeTag, s.generateName())}
		}),
		newRow("AND of common tags", 0, func(c *dcb.AppendCondition) {
			*c = dcb.AppendCondition{FailIfEventsMatch: newTagQuery(s.dataset.halfTag, s.dataset.thirdTag), After: s.dataset.end}
		}),
		newRow("type only", 0, func(c *dcb.AppendCondition) { c.FailIfEventsMatch = newTypeQuery(s.dataset.eventType) }),
		newRow("type only, absent after", 64, func(c *dcb.AppendCondition) {
			*c = dcb.AppendCondition{FailIfEventsMatch: newTypeQuery(s.generateName())}
		}),
		newRow("match-all", 1, func(c *dcb.AppendCondition) { c.FailIfEventsMatch = dcb.Query{} }),
	}
}

func (s *Suite) newAppendRow(name string, shape appendShape) row {
	return row{name: name, needsDataset: shape.editCondition != nil, run: func(ctx context.Context) (measurement, error) {
		return s.measureAppends(ctx, shape)
	}}
}

// appendRun is one row of appends. Its events have their own type.
type appendRun struct {
	suite     *Suite
	shape     appendShape
	target    plain.Store
	eventType string
	data      []byte
	// recentPosition is the last position of a recent append.
	recentPosition atomic.Uint64
	// positionSum adds up the acknowledged positions.
	positionSum atomic.Uint64
}

func (s *Suite) measureAppends(ctx context.Context, shape appendShape) (measurement, error) {
	r := &appendRun{
		suite: s, shape: shape, target: s.interfaces[cmp.Or(shape.interfaceName, goInterface)],
		eventType: s.generateName(), data: generateData(cmp.Or(shape.dataBytes, defaultDataBytes)),
	}
	head, err := s.client.Head(ctx)
	if err != nil {
		return measurement{}, err
	}
	r.recentPosition.Store(head)
	m, err := s.runClosedLoop(ctx, cmp.Or(shape.concurrency, defaultConcurrency), r.appendEvents)
	if err != nil {
		return m, err
	}
	start := time.Now()
	if err := r.checkStoredEvents(ctx, m.eventCount); err != nil {
		return m, err
	}
	if shape.dataBytes != 0 {
		m.note = fmt.Sprintf("read back at %.0f events/s", float64(m.eventCount)/time.Since(start).Seconds())
	}
	return m, r.checkConflict(ctx)
}

func (r *appendRun) buildRequest() dcb.AppendRequest {
	events := make([]dcb.Event, cmp.Or(r.shape.eventCount, 1))
	for index := range events {
		events[index] = dcb.Event{Type: r.eventType, Data: r.data}
		for range cmp.Or(r.shape.tagCount, 1) {
			events[index].Tags = append(events[index].Tags, r.suite.generateName())
		}
	}
	condition := &dcb.AppendCondition{FailIfEventsMatch: newTagQuery(events[0].Tags[0]), After: r.recentPosition.Load()}
	if r.shape.editCondition != nil {
		r.shape.editCondition(condition)
	}
	return dcb.AppendRequest{Events: events, Condition: condition}
}

func (r *appendRun) appendEvents(ctx context.Context) (int, error) {
	request := r.buildRequest()
	result, err := r.target.Append(ctx, request)
	r.recentPosition.Store(result.LastPosition)
	r.positionSum.Add((result.FirstPosition + result.LastPosition) * uint64(len(request.Events)) / 2)
	return len(request.Events), err
}

// checkStoredEvents reads all events of the row, and compares them with the acknowledgments.
func (r *appendRun) checkStoredEvents(ctx context.Context, expectedCount int) error {
	count, positionSum := 0, uint64(0)
	_, err := r.suite.interfaces[goInterface].ReadEvents(ctx, dcb.ReadRequest{Query: newTypeQuery(r.eventType)}, func(event *dcb.SequencedEvent) error {
		if !bytes.Equal(event.Data, r.data) {
			return fmt.Errorf("the data at position %d differs from the appended data", event.Position)
		}
		count, positionSum = count+1, positionSum+event.Position
		return nil
	})
	if err == nil && (count != expectedCount || positionSum != r.positionSum.Load()) {
		return fmt.Errorf("%d events with position sum %d are stored; expected %d with sum %d", count, positionSum, expectedCount, r.positionSum.Load())
	}
	return err
}

// checkConflict appends an event that matches the last item of one more
// request's condition, and expects that request to be refused.
func (r *appendRun) checkConflict(ctx context.Context) error {
	request, matching := r.buildRequest(), dcb.Event{Type: r.suite.generateName()}
	if items := request.Condition.FailIfEventsMatch.Items; len(items) > 0 {
		last := items[len(items)-1]
		matching = dcb.Event{Type: slices.Concat(last.Types, []string{matching.Type})[0], Tags: last.Tags}
	}
	result, err := r.suite.client.Append(ctx, dcb.AppendRequest{Events: []dcb.Event{matching}})
	if err != nil {
		return err
	}
	if _, err = r.target.Append(ctx, request); err == nil {
		return fmt.Errorf("an append committed although position %d matches its condition", result.FirstPosition)
	}
	if refusal := dcb.ConvertError(err); refusal.Code != dcb.CodeConflict || refusal.Position != result.FirstPosition {
		return fmt.Errorf("expected a conflict at position %d: %w", result.FirstPosition, err)
	}
	return nil
}
