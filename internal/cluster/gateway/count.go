package gateway

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

// maxSplitCountScans is the number of concurrent lookups up to which a count
// halves the range of an item that needs many, because it has several common tags.
const maxSplitCountScans = 8

// countOperation sums the matches of each item at one head.
type countOperation struct {
	operation
	call   backend.CountCall
	items  []protocol.Item
	totals []protocol.Total
	head   uint64
}

func newCountOperation(hasher protocol.Hasher, call backend.CountCall) *countOperation {
	c := &countOperation{call: call, totals: make([]protocol.Total, len(call.Request.Items))}
	names := fingerprinter{hasher: hasher}
	for _, queryItem := range call.Request.Items {
		item := names.hashItem(queryItem)
		c.items = append(c.items, item)
	}
	return c
}

func (c *countOperation) startOperation(g *Gateway) { g.requestHead(c) }

func (c *countOperation) handleHead(g *Gateway, head uint64) {
	after := c.call.Request.After
	if after > head {
		c.failOperation(g, translate.NewBeyondHeadError("after", after, head))
		return
	}
	head = min(head, c.call.Request.Before-1) // Before 0 wraps around to no bound.
	if c.head = head; after < head {
		for index, item := range c.items {
			request := protocol.Lookup{Kind: protocol.LookupTotal, Item: item, After: after, Through: head, MinApplied: head}
			g.lookups.startLookup(g.lookups.newItemScan(c, index, request))
		}
	}
	c.finishIfComplete(g)
}

func (c *countOperation) handleScanResult(g *Gateway, s *scan, result *protocol.LookupResult) {
	c.totals[s.index] = c.totals[s.index].Add(result.Total)
	if result.Status == protocol.LookupPartial {
		coveredCount := result.Covered - s.request.After
		s.skipCovered(result)
		if half := (s.request.Through - s.request.After) / 2; half > coveredCount && c.pendingScans+1 < maxSplitCountScans {
			upper := *s
			s.request.Through -= half
			upper.request.After = s.request.Through
			g.lookups.startLookup(&upper)
		}
		g.lookups.startLookup(s)
	}
	c.finishIfComplete(g)
}

func (c *countOperation) finishIfComplete(g *Gateway) {
	if c.pendingScans > 0 {
		return
	}
	result, err := translate.BuildCountResult(c.totals, c.head)
	if err != nil {
		c.failOperation(g, err)
		return
	}
	c.closeOperation(g)
	c.call.Done(result, nil)
}

func (c *countOperation) failOperation(g *Gateway, err *dcb.Error) {
	c.closeOperation(g)
	c.call.Done(dcb.CountResult{}, err)
}
