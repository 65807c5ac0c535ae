package breadth

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/plain"
)

// readGenerator returns a request and the positions of its events.
type readGenerator func() (dcb.ReadRequest, []uint64)

func (s *Suite) listReadRows() (rows []row) {
	for _, name := range interfaceNames {
		rows = append(rows, s.newReadRow("read: rare tag, "+name, name, defaultConcurrency, func(d *dataset) readGenerator { return d.selectRareTags(1) }))
	}
	return append(rows,
		s.newReadRow("read: huge AND rare tag", goInterface, defaultConcurrency, func(d *dataset) readGenerator { return d.selectRareTags(1, d.hugeTag) }),
		s.newReadRow("read: 1024 items", goInterface, 4, func(d *dataset) readGenerator { return d.selectRareTags(dcb.MaxQueryItems) }),
		s.newReadRow("read: AND of common tags", goInterface, 1, func(d *dataset) readGenerator {
			return repeatRead(dcb.ReadRequest{Query: newTagQuery(d.halfTag, d.thirdTag)}, d.listPositions(0, 6))
		}),
		s.newReadRow("read: last event of a huge tag", goInterface, defaultConcurrency, func(d *dataset) readGenerator {
			return repeatRead(dcb.ReadRequest{Query: newTagQuery(d.hugeTag), Backwards: true, Limit: 1}, []uint64{d.end})
		}),
		s.newReadRow("read: last event of a type", goInterface, 32, func(d *dataset) readGenerator {
			return repeatRead(dcb.ReadRequest{Query: newTypeQuery(d.eventType), Backwards: true, Limit: 1}, []uint64{d.end})
		}),
		s.newReadRow("read: match-all, limit 100", goInterface, 32, func(d *dataset) readGenerator {
			all := d.listPositions(0, 1)
			return func() (dcb.ReadRequest, []uint64) {
				expected := all[rand.N(len(all)-99):][:100]
				return dcb.ReadRequest{After: expected[0] - 1, Limit: 100}, expected
			}
		}),
		s.newCountRow("count: huge tag", defaultConcurrency, 1, func(d *dataset) dcb.Query { return newTagQuery(d.hugeTag) }),
		s.newCountRow("count: type", 32, 1, func(d *dataset) dcb.Query { return newTypeQuery(d.eventType) }),
		s.newCountRow("count: AND of common tags", 1, 6, func(d *dataset) dcb.Query { return newTagQuery(d.halfTag, d.thirdTag) }),
	)
}

func (s *Suite) listReplayRows() (rows []row) {
	for _, name := range interfaceNames {
		rows = append(rows, s.newReadRow("replay: "+name, name, 1, func(d *dataset) readGenerator {
			return repeatRead(dcb.ReadRequest{After: d.start, Before: d.end + 1}, d.listPositions(0, 1))
		}), s.newPagingRow("paging: "+name, name, func(*dataset) dcb.Query { return dcb.Query{} }))
	}
	return append(rows,
		s.newPagingRow("paging: huge tag", goInterface, func(d *dataset) dcb.Query { return newTagQuery(d.hugeTag) }),
		s.newReadRow("replay: huge tag", goInterface, 1, func(d *dataset) readGenerator {
			return repeatRead(dcb.ReadRequest{Query: newTagQuery(d.hugeTag)}, d.listPositions(0, 1))
		}),
		row{name: "replay: subscription", needsDataset: true, run: s.measureCatchUp},
	)
}

// newPagingRow reads the data set in consecutive reads with a limit.
func (s *Suite) newPagingRow(name, interfaceName string, newQuery func(*dataset) dcb.Query) row {
	const maxPageLength = 1000
	return s.newReadRow(name, interfaceName, 1, func(d *dataset) readGenerator {
		var unread []uint64
		return func() (dcb.ReadRequest, []uint64) {
			if len(unread) == 0 {
				unread = d.listPositions(0, 1)
			}
			page := unread[:min(len(unread), maxPageLength)]
			unread = unread[len(page):]
			return dcb.ReadRequest{Query: newQuery(d), After: page[0] - 1, Limit: uint64(len(page))}, page
		}
	})
}

func repeatRead(request dcb.ReadRequest, expected []uint64) readGenerator {
	return func() (dcb.ReadRequest, []uint64) { return request, expected }
}

// selectRareTags generates queries whose items each have commonTags and then a random rare tag.
func (d *dataset) selectRareTags(itemCount int, commonTags ...string) readGenerator {
	return func() (request dcb.ReadRequest, expected []uint64) {
		for range itemCount {
			index := rand.N(len(d.rareTags))
			request.Query.Items = append(request.Query.Items, dcb.QueryItem{Tags: slices.Concat(commonTags, d.rareTags[index:index+1])})
			expected = append(expected, d.listPositions(index, len(d.rareTags))...)
		}
		slices.Sort(expected)
		return request, slices.Compact(expected)
	}
}

func (s *Suite) newReadRow(name, interfaceName string, concurrency int, prepare func(*dataset) readGenerator) row {
	return row{name: name, needsDataset: true, run: func(ctx context.Context) (measurement, error) {
		generate, target := prepare(s.dataset), s.interfaces[interfaceName]
		return s.runClosedLoop(ctx, concurrency, func(ctx context.Context) (int, error) {
			request, expected := generate()
			return s.dataset.checkRead(expected, func(visit plain.EventVisitor) error {
				_, err := target.ReadEvents(ctx, request, visit)
				return err
			})
		})
	}}
}

// newCountRow counts a query of one item, which matches the events whose index step divides.
func (s *Suite) newCountRow(name string, concurrency, step int, buildQuery func(*dataset) dcb.Query) row {
	return row{name: name, needsDataset: true, run: func(ctx context.Context) (measurement, error) {
		request, count := dcb.CountRequest{Items: buildQuery(s.dataset).Items}, (s.options.EventCount+step-1)/step
		return s.runClosedLoop(ctx, concurrency, func(ctx context.Context) (int, error) { return 0, s.checkCount(ctx, request, count) })
	}}
}

func (s *Suite) checkCount(ctx context.Context, request dcb.CountRequest, expected int) error {
	result, err := s.client.Count(ctx, request)
	if err == nil && !slices.Equal(result.Totals, []dcb.Total{{Count: uint64(expected), Quantity: int64(expected)}}) {
		return fmt.Errorf("the totals of %v are %v; expected %d", request.Items, result.Totals, expected)
	}
	return err
}

func (s *Suite) measureCatchUp(ctx context.Context) (measurement, error) {
	d, expected := s.dataset, s.dataset.listPositions(0, 1)
	return s.runClosedLoop(ctx, 1, func(ctx context.Context) (int, error) {
		return d.checkRead(expected, func(visit plain.EventVisitor) error {
			for update, err := range s.client.Subscribe(ctx, dcb.SubscribeRequest{After: d.start}) {
				if err == nil {
					err = plain.VisitEvents(update.Events, visit)
				}
				if err != nil || update.CaughtUp {
					return err
				}
			}
			return nil
		})
	})
}
