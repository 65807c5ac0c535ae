package breadth

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/plain"
)

const (
	defaultDataBytes = 128
	// rareEventCount is the approximate number of events with each rare tag.
	rareEventCount  = 10
	minEventCount   = 10 * rareEventCount
	loadConcurrency = 4096
	// payloadCount is prime, so that the events of one tag have different data.
	payloadCount = 4099
)

// dataset describes the events that reads and conditions use. Each is its own
// append. Event i has the tags hugeTag and rareTags[i%len], halfTag if 2 divides
// i, and thirdTag if 3 does.
type dataset struct {
	eventType                  string
	hugeTag, halfTag, thirdTag string
	rareTags                   []string
	payloads                   [][]byte
	// The events are at the positions in (start, end].
	start, end uint64
	// positions is by event index, and indexes is its inverse, from start+1.
	positions []uint64
	indexes   []int
}

// generateData returns a random JSON string of size bytes.
func generateData(size int) []byte {
	random := make([]byte, size)
	rand.Read(random)
	data := base64.StdEncoding.AppendEncode(nil, random)[:size]
	data[0], data[size-1] = '"', '"'
	return data
}

func (s *Suite) loadDataset(ctx context.Context) (*dataset, error) {
	start, err := s.client.Head(ctx)
	if err != nil {
		return nil, err
	}
	count := s.options.EventCount
	d := &dataset{
		eventType: s.generateName(), hugeTag: s.generateName(), halfTag: s.generateName(), thirdTag: s.generateName(),
		start: start, end: start + uint64(count), positions: make([]uint64, count), indexes: make([]int, count),
	}
	for range count / rareEventCount {
		d.rareTags = append(d.rareTags, s.generateName())
	}
	for range payloadCount {
		d.payloads = append(d.payloads, generateData(defaultDataBytes))
	}
	group, ctx := errgroup.WithContext(ctx)
	for first := range loadConcurrency {
		group.Go(func() (err error) {
			for index := first; index < count && err == nil; index += loadConcurrency {
				err = d.appendEvent(ctx, s.interfaces[goInterface], index)
			}
			return err
		})
	}
	return d, group.Wait()
}

func (d *dataset) appendEvent(ctx context.Context, target plain.Store, index int) error {
	tags := []string{d.hugeTag, d.rareTags[index%len(d.rareTags)]}
	if index%2 == 0 {
		tags = append(tags, d.halfTag)
	}
	if index%3 == 0 {
		tags = append(tags, d.thirdTag)
	}
	result, err := target.Append(ctx, dcb.AppendRequest{Events: []dcb.Event{{Type: d.eventType, Tags: tags, Data: d.payloads[index%payloadCount]}}})
	if err != nil {
		return err
	}
	if result.FirstPosition <= d.start || result.FirstPosition > d.end {
		return fmt.Errorf("position %d is outside (%d, %d]; the cluster must have no other writers", result.FirstPosition, d.start, d.end)
	}
	d.positions[index], d.indexes[result.FirstPosition-d.start-1] = result.FirstPosition, index
	return nil
}

// listPositions returns the sorted positions of the events first, first+step, and so on.
func (d *dataset) listPositions(first, step int) (positions []uint64) {
	for index := first; index < len(d.positions); index += step {
		positions = append(positions, d.positions[index])
	}
	slices.Sort(positions)
	return positions
}

// checkRead fails unless read visits exactly the events at expected, in that order.
func (d *dataset) checkRead(expected []uint64, read func(plain.EventVisitor) error) (eventCount int, err error) {
	err = read(func(event *dcb.SequencedEvent) error {
		if eventCount == len(expected) || event.Position != expected[eventCount] {
			return fmt.Errorf("event %d of the read has the unexpected position %d", eventCount, event.Position)
		}
		if index := d.indexes[event.Position-d.start-1]; event.Type != d.eventType || !bytes.Equal(event.Data, d.payloads[index%payloadCount]) {
			return fmt.Errorf("the event at position %d differs from the appended one", event.Position)
		}
		eventCount++
		return nil
	})
	if err == nil && eventCount != len(expected) {
		err = fmt.Errorf("the read returned %d events; expected %d", eventCount, len(expected))
	}
	return eventCount, err
}

func newTagQuery(tags ...string) dcb.Query { return dcb.Query{Items: []dcb.QueryItem{{Tags: tags}}} }

func newTypeQuery(eventType string) dcb.Query {
	return dcb.Query{Items: []dcb.QueryItem{{Types: []string{eventType}}}}
}
