// Package workload generates random requests of every shape that meet the
// preconditions of package history. It has no clock and performs no I/O.
package workload

import (
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/wildgate/tagstore/dcb"
)

const (
	typeCount    = 6
	hotTagCount  = 6
	warmTagCount = 300
	coldTagCount = 1 << 20
	// accountCount accounts are in use at a time. They are replaced every
	// epochPositions positions, so that bounds keep being approached and reached.
	accountCount   = 6
	epochPositions = 1 << 13

	maxLargeAppendEvents = 300
	maxLargeEventBytes   = 100 << 10
)

// Generator produces the requests of one client. Each method takes head, a
// position that the client knows to be committed. It is not safe for concurrent use.
type Generator struct {
	*rand.Rand
	prefix    string
	nameCount int
}

// NewGenerator returns a generator whose events and keys differ from those of
// every generator with another id.
func NewGenerator(seed uint64, id int) *Generator {
	return &Generator{Rand: rand.New(rand.NewPCG(seed, uint64(id))), prefix: strconv.Itoa(id) + "-"}
}

// DrawOneIn returns true with probability 1/count.
func (g *Generator) DrawOneIn(count int) bool { return g.IntN(count) == 0 }

// GenerateKey returns a string that is unique among all generators.
func (g *Generator) GenerateKey() string {
	g.nameCount++
	return g.prefix + strconv.Itoa(g.nameCount)
}

func (g *Generator) generateType() string { return "Type" + strconv.Itoa(g.IntN(typeCount)) }

func (g *Generator) generateAccount(head uint64) string {
	return fmt.Sprintf("account:%d:%d", head/epochPositions, g.IntN(accountCount))
}

func (g *Generator) generateTag(head uint64) string {
	switch percentile := g.IntN(100); {
	case percentile < 30:
		return "hot:" + strconv.Itoa(g.IntN(hotTagCount))
	case percentile < 80:
		return "warm:" + strconv.Itoa(g.IntN(warmTagCount))
	case percentile < 81:
		return g.generateAccount(head)
	case percentile < 83:
		return g.generateType() // A tag must not be confused with the type of the same name.
	}
	return "cold é/*\x00:" + strconv.Itoa(g.IntN(coldTagCount))
}

func generateList[T any](count int, generate func() T) (list []T) {
	for range count {
		list = append(list, generate())
	}
	return list
}

// GenerateEvent returns a unique event with tagCount tags, which may repeat.
func (g *Generator) GenerateEvent(head uint64, tagCount int) dcb.Event {
	event := dcb.Event{
		Type: g.generateType(), Data: []byte(g.GenerateKey()),
		Tags: generateList(tagCount, func() string { return g.generateTag(head) }),
	}
	if g.DrawOneIn(2) {
		event.Quantity = new(g.Int64N(13) - 7)
	}
	if g.DrawOneIn(10) {
		event.Metadata = map[string]string{"trace": g.GenerateKey(), "empty": ""}
	}
	if g.DrawOneIn(2000) {
		event.Data = append(event.Data, make([]byte, g.IntN(maxLargeEventBytes))...)
	}
	return event
}

func (g *Generator) generateEvents(head uint64) []dcb.Event {
	count := 1
	if g.DrawOneIn(1000) {
		count += g.IntN(maxLargeAppendEvents)
	} else if g.DrawOneIn(3) {
		count += g.IntN(4)
	}
	return generateList(count, func() dcb.Event { return g.GenerateEvent(head, g.IntN(5)) })
}

func (g *Generator) generateItem(head uint64) (item dcb.QueryItem) {
	if !g.DrawOneIn(25) {
		item.Tags = generateList(1+g.IntN(2)*g.IntN(3), func() string { return g.generateTag(head) })
	}
	if item.Tags == nil || g.DrawOneIn(2) {
		item.Types = generateList(1+g.IntN(3), g.generateType)
	}
	return item
}

// GenerateQuery returns a query of up to 4 items, or one that matches everything.
func (g *Generator) GenerateQuery(head uint64) dcb.Query {
	if g.DrawOneIn(25) {
		return dcb.Query{}
	}
	return dcb.Query{Items: generateList(1+g.IntN(2)*g.IntN(4), func() dcb.QueryItem { return g.generateItem(head) })}
}

// generatePosition returns head, or a position whose age is log-uniform.
func (g *Generator) generatePosition(head uint64) uint64 {
	if g.DrawOneIn(3) {
		return head
	}
	return head - min(head, g.Uint64N(1<<g.IntN(26)))
}

func (g *Generator) generateItemAfter(head uint64, query dcb.Query) []uint64 {
	if !g.DrawOneIn(4) {
		return nil
	}
	return generateList(len(query.Items), func() uint64 { return g.generatePosition(head) })
}
