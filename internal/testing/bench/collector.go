package bench

import (
	"fmt"
	"sync"

	"github.com/wildgate/tagstore/internal/testing/bench/check"
	"github.com/wildgate/tagstore/internal/testing/bench/measure"
	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// collector merges the record streams of all workers.
type collector struct {
	plan *workload.Plan
	// workersFinished is closed when every worker has sent its summary.
	workersFinished chan struct{}

	// mutex guards the fields below until all streams have ended.
	mutex sync.Mutex
	// base is a position before every event of the run.
	base      uint64
	timeline  *measure.Timeline
	batches   [][]record.Record
	summaries map[uint16]*record.Summary
	logParts  map[record.Range]*record.LogPart
	// deliveries holds each follower's updates, whose lags have moved to followerLag.
	deliveries  [][]*record.Delivery
	followerLag measure.Distribution
}

func newCollector(plan *workload.Plan, base uint64) *collector {
	return &collector{
		plan: plan, workersFinished: make(chan struct{}), base: base, timeline: measure.NewTimeline(plan),
		summaries: map[uint16]*record.Summary{}, logParts: map[record.Range]*record.LogPart{},
		deliveries: make([][]*record.Delivery, plan.FollowerCount),
	}
}

// addMessage is a record.Sink.
func (c *collector) addMessage(message *record.Message) error {
	if err := c.validateMessage(message); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if message.FirstPosition != 0 {
		c.base = min(c.base, message.FirstPosition-1)
	}
	c.addRecords(message.Records)
	if summary := message.Summary; summary != nil {
		if c.summaries[summary.Worker] != nil {
			return fmt.Errorf("worker %d reported twice: each machine needs its own --share", summary.Worker)
		}
		if c.summaries[summary.Worker] = summary; len(c.summaries) == len(c.plan.Sources) {
			close(c.workersFinished)
		}
	}
	if delivery := message.Delivery; delivery != nil {
		for _, lag := range delivery.Lags {
			c.followerLag.AddLatency(lag.ToDuration())
		}
		delivery.Lags = nil
		c.deliveries[delivery.Member] = append(c.deliveries[delivery.Member], delivery)
	}
	if part := message.LogPart; part != nil {
		c.logParts[part.Range] = part
	}
	return nil
}

func (c *collector) validateMessage(message *record.Message) error {
	if message.Parameters != nil && *message.Parameters != c.plan.Parameters {
		return fmt.Errorf("records have parameters %+v, expected %+v", *message.Parameters, c.plan.Parameters)
	}
	if delivery := message.Delivery; delivery != nil && uint(delivery.Member) >= uint(c.plan.FollowerCount) {
		return fmt.Errorf("a delivery names follower %d, but the run has %d", delivery.Member, c.plan.FollowerCount)
	}
	for _, answer := range message.Records {
		if int(answer.Worker) >= len(c.plan.Sources) {
			return fmt.Errorf("a record names worker %d, but the run has %d", answer.Worker, len(c.plan.Sources))
		}
	}
	return nil
}

func (c *collector) addRecords(records []record.Record) {
	for i := range records {
		c.timeline.AddRecord(&records[i])
	}
	if len(records) > 0 {
		c.batches = append(c.batches, records)
	}
}

// checkFollowers returns the followers' lag, which is infinite for the events up to head that none received.
func (c *collector) checkFollowers(head uint64, violations *check.Violations) *measure.Latency {
	for range check.VerifyDeliveries(c.deliveries, record.Range{After: c.base, Last: head}, violations) {
		c.followerLag.AddUnanswered()
	}
	return new(c.followerLag.Summarize())
}

// addMissingAnswers replays the schedule and records every arrival without an
// answer, so neither overload nor a dead worker can hide one.
func (c *collector) addMissingAnswers() {
	answered := make([][]bool, len(c.plan.Sources))
	for _, batch := range c.batches {
		for _, answer := range batch {
			flags := &answered[answer.Worker]
			if missing := int(answer.Sequence) + 1 - len(*flags); missing > 0 {
				*flags = append(*flags, make([]bool, missing)...)
			}
			if answer.Outcome != workload.RetriedConflict {
				(*flags)[answer.Sequence] = true
			}
		}
	}
	for index, flags := range answered {
		worker := uint16(index)
		var missing []record.Record
		for sequence, arrival := range c.plan.GenerateArrivals(worker) {
			if int(sequence) >= len(flags) || !flags[sequence] {
				missing = append(missing, record.Record{
					Worker: worker, Sequence: sequence, Arrival: record.ToMicros(arrival),
					Kind: c.plan.GetOperation(worker, sequence).Kind, Outcome: workload.NoAnswer,
				})
			}
		}
		c.addRecords(missing)
	}
}
