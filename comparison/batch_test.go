package main

import (
	"context"
	"io"
	"reflect"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// counterStore does in memory what the script and the stored function do. It supports one lane.
type counterStore struct {
	io.Closer
	totals       map[string]int64
	events       []dcb.SequencedEvent
	maxBatchSize int
}

func (s *counterStore) appendBatch(_ context.Context, batch []pendingAppend) error {
	time.Sleep(5 * time.Millisecond)
	s.maxBatchSize = max(s.maxBatchSize, len(batch))
	c, verdicts, first := newCounterBatch(batch), make([]int64, len(batch)), int32(0)
	for i, end := range c.ruleEnds {
		for rule := end - 1; rule >= first; rule-- {
			if s.totals[c.names[c.counters[rule]-1]]+c.increments[rule] > c.maxima[rule] {
				verdicts[i] = int64(first - rule - 1)
			}
		}
		if verdicts[i] == 0 {
			for rule := first; rule < end; rule++ {
				s.totals[c.names[c.counters[rule]-1]] += c.increments[rule]
			}
			verdicts[i] = int64(len(s.events) + 1)
			s.events = append(s.events, dcb.SequencedEvent{Event: batch[i].Events[0], Position: uint64(verdicts[i])})
		}
		first = end
	}
	setVerdicts(batch, verdicts)
	return nil
}

func (s *counterStore) readRange(_ context.Context, after, last uint64) ([]dcb.SequencedEvent, error) {
	return s.events[after:last], nil
}

func (s *counterStore) getHead(context.Context) (uint64, error) { return uint64(len(s.events)), nil }

func TestBatchedCountersSellOutExactly(t *testing.T) {
	store := &counterStore{totals: map[string]int64{}}
	driver := startBatcher(t.Context(), store, 1, 8)
	plan := workload.NewPlan(workload.Parameters{
		Workload: workload.OnSale, Style: workload.StyleLimit, RunID: workload.NewRunID(1),
		Rate: 4000, Duration: 200 * time.Millisecond, ProcessCount: 2, Seats: 100, Buyers: 30,
	})
	report, err := bench.Benchmark{
		Plan: plan, Generator: bench.NewInProcessGenerator(plan, driver), Progress: io.Discard,
		Target: bench.Target{GetHead: driver.getHead, ReadRange: store.readRange},
	}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	actual := []any{report.Examples, report.UnansweredCount, report.SoldOut, store.maxBatchSize}
	if expected := []any{[]string(nil), int64(0), true, 8}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("violations, unanswered count, sold out and largest batch are %v, expected %v", actual, expected)
	}
}
