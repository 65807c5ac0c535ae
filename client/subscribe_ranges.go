package client

import (
	"context"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/cursor"
	"github.com/wildgate/tagstore/internal/contract/paging"
	"github.com/wildgate/tagstore/internal/contract/resend"
	"github.com/wildgate/tagstore/internal/runtime/memory"
)

// One gateway receives and sends every byte of a subscription's stream, besides
// its share of the appends. A fast subscription therefore leaves its stream,
// polls the head itself, and reads ranges from several gateways until it slows down.

const (
	// A subscription is fast once it has rateSampleBytes within
	// fastSampleDuration (32 MiB/s), and until that takes slowSampleDuration.
	fastSampleDuration = 250 * time.Millisecond
	slowSampleDuration = time.Second
	// maxGroupWeight keeps the members of a large group on their streams below 4 MiB/s each.
	maxGroupWeight = 8
)

// rateSampleBytes is modified only by tests.
var rateSampleBytes = 8 << 20

// rateMeter classifies the rate at which events were delivered or committed,
// whichever is higher. By delivery alone, a congested stream would never be fast.
type rateMeter struct {
	sampleStart time.Time
	// startTimestamp is that of the last event before the sample.
	startTimestamp time.Time
	sampleBytes    int
	isFast         bool
}

// recordEvents counts the events of a group member several times. Otherwise a
// group whose members are each just below the threshold could overload one gateway.
func (m *rateMeter) recordEvents(events []dcb.SequencedEvent, group *dcb.Group) {
	m.sampleBytes += memory.EstimatePageBytes(events) * min(group.GetMemberCount(), maxGroupWeight)
	elapsed, timestamp := time.Since(m.sampleStart), m.startTimestamp
	if len(events) > 0 {
		timestamp = events[len(events)-1].Timestamp
		elapsed = min(elapsed, timestamp.Sub(m.startTimestamp))
	}
	if m.sampleBytes >= rateSampleBytes || elapsed >= slowSampleDuration {
		isFast := elapsed < fastSampleDuration || m.isFast && elapsed < slowSampleDuration
		*m = rateMeter{sampleStart: time.Now(), startTimestamp: timestamp, isFast: isFast}
	}
}

// followWithRanges returns when s is stopped or slow, or after any error. The
// stream that follows reports an error that is permanent.
func (c *Client) followWithRanges(ctx context.Context, s *subscription) {
	ctx, cancel := context.WithCancel(resend.TrustPositions(ctx))
	defer cancel()
	source := paging.Source{ReadPage: func(request *dcb.ReadRequest) (dcb.ReadPage, error) { return c.readRange(ctx, request) }}
	// A subscription becomes fast only after an update, so the server has written this cursor.
	reached, err := cursor.Parse(s.Request.Cursor)
	if err != nil {
		return
	}
	start, err := cursor.Resume(reached.Marks, s.Request.Group)
	if err != nil {
		return
	}
	deliver := func(update dcb.Update) bool { return s.deliverUpdate(start.CompleteUpdate(update, reached.ClusterID)) }
	// Ranges without events advance only After.
	defer func() { s.Request.Cursor = start.FormatCursor(s.Request.After, reached.ClusterID) }()
	head, err := c.Head(ctx)
	if err != nil || !c.deliverRanges(s, head, source, deliver) || !deliver(dcb.Update{Position: head, CaughtUp: true}) {
		return
	}
	poller := paging.StartHeadPoller(ctx, head, func(ctx context.Context) (uint64, error) {
		// An empty range reports the head, and leaves a silent gateway sooner than the session does.
		page, err := c.readRange(ctx, &dcb.ReadRequest{Before: 1})
		return page.Head, err
	})
	source.GetHead = poller.GetHead
	for {
		waitContext, cancelWait := context.WithTimeout(ctx, slowSampleDuration)
		head, err := poller.WaitForHead(waitContext, s.Request.After)
		cancelWait()
		if err != nil || !c.deliverRanges(s, head, source, deliver) {
			return
		}
	}
}

// deliverRanges reports whether s has reached head and is still fast.
func (c *Client) deliverRanges(s *subscription, head uint64, source paging.Source, deliver func(dcb.Update) bool) bool {
	source.Depth = c.getRangeDepth()
	for page, err := range c.pageReader.IteratePages(dcb.ReadRequest{Query: s.Request.Query, Group: s.Request.Group, After: s.Request.After, Head: head}, source) {
		// Once delivered, the events belong to the caller.
		s.rate.recordEvents(page.Events, s.Request.Group)
		if err != nil || c.ctx.Err() != nil || len(page.Events) > 0 && !deliver(dcb.Update{Events: page.Events, Position: page.Position}) {
			return false
		}
		s.Request.After = page.Position
		// One slow sample, as after a leader change, must not discard the ranges of a backlog.
		if hasBacklog := page.HasMore && len(page.Events) > 0; !s.rate.isFast && !hasBacklog {
			return false
		}
	}
	return true
}
