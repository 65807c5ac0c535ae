package workload

import "github.com/wildgate/tagstore/dcb"

// GenerateProvisionalAppend returns an append with a fresh key and several limits, which may bound a count from below.
func (g *Generator) GenerateProvisionalAppend(head uint64) *dcb.AppendRequest {
	request := g.GenerateAppend(head)
	request.IsProvisional = true
	request.Limits = generateList(1+g.IntN(3), func() dcb.Limit {
		limit := g.generateLimit(head, request.Events)
		if g.DrawOneIn(3) {
			limit.MinCount, limit.MaxCount = new(g.Uint64N(6)), nil
		}
		limit.FencesKey = g.DrawOneIn(2)
		return limit
	})
	return request
}

// GenerateCheck returns a check of some of the key and the guards of request.
func (g *Generator) GenerateCheck(request *dcb.AppendRequest) *dcb.CheckRequest {
	check := &dcb.CheckRequest{Limits: request.Limits[g.IntN(len(request.Limits)+1):]}
	if g.DrawOneIn(2) {
		check.Condition = request.Condition
	}
	if !g.DrawOneIn(4) {
		check.IdempotencyKey = request.IdempotencyKey
	}
	return check
}

// GenerateBoundedCount returns a count before a position, which may be inside an append or beyond the head.
func (g *Generator) GenerateBoundedCount(head uint64) *dcb.CountRequest {
	request := g.GenerateCount(head)
	request.Before = g.generatePosition(head) + 1 + g.Uint64N(4)
	return request
}
