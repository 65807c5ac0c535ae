package breadth

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// eventsPerSubscriber is also the length of the row in units of RowDuration.
const eventsPerSubscriber = 3

// fanOut is the subscriber row. Event i has the tag of subscriber i%len(tags),
// and its data is the time since origin at which its append was due.
type fanOut struct {
	suite  *Suite
	tags   []string
	origin time.Time
	fail   context.CancelCauseFunc
	// caughtUp receives once per subscriber, and the others once per event.
	caughtUp                chan struct{}
	acknowledged, delivered chan observation
}

type observation struct {
	position uint64
	tag      string
	lag      time.Duration
}

func (s *Suite) newSubscriberRow() row {
	return row{name: fmt.Sprintf("subscribe: %d filtered subscribers", s.options.SubscriberCount), run: s.measureSubscribers}
}

func (s *Suite) measureSubscribers(ctx context.Context) (measurement, error) {
	var subscribers sync.WaitGroup
	defer subscribers.Wait()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	count := s.options.SubscriberCount
	f := &fanOut{
		suite: s, tags: make([]string, count), origin: time.Now(), fail: fail, caughtUp: make(chan struct{}, count),
		acknowledged: make(chan observation, count*eventsPerSubscriber), delivered: make(chan observation, count*eventsPerSubscriber),
	}
	for index := range f.tags {
		f.tags[index] = s.generateName()
		subscribers.Go(func() { fail(f.followTag(ctx, f.tags[index])) })
	}
	if err := drainChannel(ctx, f.caughtUp, func(struct{}) {}); err != nil {
		return measurement{}, err
	}
	return s.measureUsage(ctx, func(m *measurement) error {
		m.concurrency, m.note = count, "latency is from the append's due time to delivery"
		f.appendEvents(ctx)
		return f.checkDeliveries(ctx, m)
	})
}

// drainChannel passes cap(values) values to handle.
func drainChannel[Value any](ctx context.Context, values chan Value, handle func(Value)) error {
	for count := 0; count < cap(values) && ctx.Err() == nil; count++ {
		select {
		case value := <-values:
			handle(value)
		case <-ctx.Done():
		case <-time.After(10 * time.Second):
			return fmt.Errorf("timeout after %d of %d answers", count, cap(values))
		}
	}
	return context.Cause(ctx)
}

func (f *fanOut) followTag(ctx context.Context, tag string) error {
	eventCount := 0
	for update, err := range f.suite.client.Subscribe(ctx, dcb.SubscribeRequest{Query: newTagQuery(tag), FromNow: true}) {
		if err != nil {
			return err
		}
		if update.CaughtUp {
			f.caughtUp <- struct{}{}
		}
		for _, event := range update.Events {
			if eventCount++; eventCount > eventsPerSubscriber {
				return fmt.Errorf("the subscriber of %s received more than its %d events", tag, eventsPerSubscriber)
			}
			due, _ := binary.Varint(event.Data)
			f.delivered <- observation{position: event.Position, tag: tag, lag: time.Since(f.origin) - time.Duration(due)}
		}
	}
	return errors.New("the subscription ended without an error")
}

// appendEvents is an open loop: each subscriber is due one event per RowDuration.
func (f *fanOut) appendEvents(ctx context.Context) {
	start, eventType := time.Since(f.origin), f.suite.generateName()
	for index := 0; index < cap(f.acknowledged) && ctx.Err() == nil; index++ {
		due, tag := start+f.suite.options.RowDuration/time.Duration(len(f.tags))*time.Duration(index), f.tags[index%len(f.tags)]
		time.Sleep(due - time.Since(f.origin))
		event := dcb.Event{Type: eventType, Tags: []string{tag}, Data: binary.AppendVarint(nil, int64(due))}
		f.suite.client.AppendAsync(ctx, &dcb.AppendRequest{Events: []dcb.Event{event}}, func(result dcb.AppendResult, err error) {
			if err != nil {
				f.fail(err)
			}
			f.acknowledged <- observation{position: result.FirstPosition, tag: tag}
		})
	}
}

func (f *fanOut) checkDeliveries(ctx context.Context, m *measurement) error {
	undelivered := map[uint64]string{}
	if err := drainChannel(ctx, f.acknowledged, func(o observation) { undelivered[o.position] = o.tag }); err != nil {
		return err
	}
	return drainChannel(ctx, f.delivered, func(o observation) {
		if undelivered[o.position] != o.tag {
			f.fail(fmt.Errorf("the subscriber of %s received position %d, which is repeated or has another tag", o.tag, o.position))
		}
		delete(undelivered, o.position)
		m.latencies.AddLatency(o.lag)
		m.eventCount++
	})
}
