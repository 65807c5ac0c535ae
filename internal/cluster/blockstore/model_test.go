package blockstore

import (
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// readEvent is an event as a lane sees it.
type readEvent struct {
	position  uint64
	timestamp int64
	item      format.Item
}

// visitMatches visits the committed events that request selects, in ascending order.
func (c *testCluster) visitMatches(request *protocol.EventRequest, visit func(stored *modelAppend, number int)) {
	for _, stored := range c.committed {
		for number, event := range stored.events {
			position := stored.commit.Position + uint64(number)
			isSelected := !slices.ContainsFunc(request.Tags, func(tag format.Fingerprint) bool { return !slices.Contains(event.tags, tag) })
			if len(request.Tags) == 0 {
				isSelected = request.Homes.Contains(protocol.PartitionID(stored.Home))
			}
			if request.Group != nil {
				decoded, err := protocol.EncodedEvent(event.payload).Decode()
				isSelected = isSelected && err == nil && request.Group.Includes(decoded.Tags)
			}
			if isSelected && request.After < position && position <= request.Through && (request.Types == nil || slices.Contains(request.Types, event.eventType)) {
				visit(stored, number)
			}
		}
	}
}

func (c *testCluster) listExpectedEvents(request protocol.EventRequest) (events []readEvent) {
	c.visitMatches(&request, func(stored *modelAppend, number int) {
		item := format.Item{Data: stored.events[number].payload, IndexInAppend: uint16(number), EndsAppend: number == len(stored.events)-1}
		events = append(events, readEvent{stored.commit.Position + uint64(number), stored.commit.Timestamp, item})
	})
	if request.IsBackward {
		slices.Reverse(events)
	}
	return events
}

func (c *testCluster) decodeEvents(reply *protocol.EventReply) (events []readEvent) {
	chunks := make([][]format.Item, len(reply.Chunks))
	for index, chunk := range reply.Chunks {
		var err error
		_, chunks[index], err = chunk.Decode(nil, nil)
		require.NoError(c.t, err)
	}
	for _, location := range reply.Events {
		events = append(events, readEvent{location.Position, location.Timestamp, chunks[location.Chunk][location.Item]})
	}
	return events
}

// startRead sends request to a node, and compares its answer with the model.
func (c *testCluster) startRead(index int, request protocol.EventRequest) {
	request.ID = c.newID()
	c.sendToNode(index, laneAddress, &request)
	c.expectations[request.ID] = func(answer protocol.Message) {
		reply, covered := answer.(*protocol.EventReply), request
		if reply.Status == protocol.LookupPartial {
			if request.IsBackward {
				covered.After = reply.Covered - 1
			} else {
				covered.Through = reply.Covered
			}
			require.Less(c.t, covered.After, covered.Through, "a partial reply made no progress")
			c.probes["partial_reply"]++
			isInside := map[*modelAppend]bool{}
			c.visitMatches(&request, func(stored *modelAppend, number int) {
				position := stored.commit.Position + uint64(number)
				inside, found := isInside[stored]
				isInside[stored] = covered.After < position && position <= covered.Through
				if found && inside != isInside[stored] {
					c.t.Fatalf("the reply splits the append at position %d", stored.commit.Position)
				}
			})
		}
		require.Equal(c.t, c.listExpectedEvents(covered), c.decodeEvents(reply), "request %+v", request)
	}
}

func (c *testCluster) drawItem() (tags, types []format.Fingerprint) {
	if tags = []format.Fingerprint{c.drawTag(3), c.drawTag(partitionCount)}; tags[0] == tags[1] || c.random.IntN(2) == 0 {
		tags = tags[:1]
	}
	if c.random.IntN(2) == 0 {
		types = append(types, c.drawType())
	}
	return tags, types
}

// drawPosition often returns one inside an append.
func (c *testCluster) drawPosition() uint64 {
	if len(c.committed) == 0 {
		return 0
	}
	return min(c.head, c.committed[c.random.IntN(len(c.committed))].commit.Position-1+c.random.Uint64N(3))
}

func (c *testCluster) startRandomRead(index int) {
	first, second := c.drawPosition(), c.drawPosition()
	request := protocol.EventRequest{
		After: min(first, second), Through: max(first, second), IsBackward: c.random.IntN(2) == 0,
		MaxEvents: c.random.Uint32N(30), MaxBytes: c.random.Uint32N(2) * 3000,
	}
	if request.Tags, request.Types = c.drawItem(); c.random.IntN(2) == 0 {
		request.Tags, request.Homes = nil, protocol.PartitionSet{1 + c.random.Uint64N(hostedPartitions[0])}
	}
	c.startRead(index, request)
}

// startRandomLookups asks for a key, with both kinds of request, and for a total.
func (c *testCluster) startRandomLookups(index int) {
	if len(c.committed) == 0 {
		return
	}
	holder := c.committed[c.random.IntN(len(c.committed))]
	tags, types := c.drawItem()
	var homes protocol.PartitionSet
	if c.random.IntN(3) == 0 {
		tags, homes = nil, protocol.PartitionSet{1 + c.random.Uint64N(hostedPartitions[0])}
	}
	request := &protocol.EpochRequest{
		ID: c.newID(), MinApplied: c.drawPosition(), Keys: []format.Fingerprint{{Low: 99}, holder.Key}, Names: slices.Concat(tags, types), Homes: homes,
		Totals: []protocol.TotalLookup{{After: c.drawPosition(), TagCount: uint16(len(tags)), TypeCount: uint16(len(types))}}, IsLong: c.random.IntN(4) == 0,
	}
	c.sendToNode(index, laneAddress, request)
	c.expectations[request.ID] = func(answer protocol.Message) {
		reply := answer.(*protocol.EpochReply)
		require.GreaterOrEqual(c.t, reply.Covered, request.MinApplied)
		var usedKeys []protocol.UsedKey
		if holder.HasKey && holder.commit.Position <= reply.Covered {
			usedKeys = append(usedKeys, protocol.UsedKey{Index: 1, Position: holder.commit.Position, Digest: holder.Digest})
		}
		require.Equal(c.t, usedKeys, reply.UsedKeys)
		var expected protocol.TotalResult
		c.visitMatches(&protocol.EventRequest{Tags: tags, Types: types, Homes: homes, After: request.Totals[0].After, Through: reply.Covered}, func(stored *modelAppend, number int) {
			expected.Total, expected.Position = expected.Total.Add(format.NewTotal(stored.events[number].quantity)), stored.commit.Position+uint64(number)
		})
		require.Equal(c.t, []protocol.TotalResult{expected}, reply.Totals)
	}
	if !holder.HasKey {
		return
	}
	keyRequest := &protocol.EventRequest{ID: c.newID(), Key: &holder.Key, Through: holder.commit.Position}
	c.sendToNode(index, laneAddress, keyRequest)
	c.expectations[keyRequest.ID] = func(answer protocol.Message) {
		reply := answer.(*protocol.EventReply)
		require.Equal(c.t, [2]uint64{holder.commit.Position, holder.Digest}, [2]uint64{reply.KeyPosition, reply.KeyDigest})
		var expected []readEvent
		if len(holder.header) > 0 {
			expected = []readEvent{{position: holder.commit.Position, item: format.Item{Data: holder.header}}}
		}
		require.Equal(c.t, expected, c.decodeEvents(reply))
	}
}

// runLoad appends and reads in each of roundCount rounds, and calls injectFault before each.
func (c *testCluster) runLoad(roundCount int, injectFault func()) {
	for range roundCount {
		injectFault()
		if len(c.epochs) < 8 && c.random.IntN(2) == 0 {
			c.startEpoch()
		}
		if c.random.IntN(3) == 0 {
			c.startRandomRead(c.random.IntN(len(c.nodes)))
			c.startRandomLookups(c.random.IntN(len(c.nodes)))
		}
		c.runRound()
	}
}

// requireWholeHistory makes every node return each event that it stores.
func (c *testCluster) requireWholeHistory() {
	c.waitUntilCurrent()
	c.runUntil("the network is not idle", func() bool {
		return !slices.ContainsFunc(c.network, func(next testMessage) bool { return next.to == laneAddress || next.from == laneAddress })
	})
	c.expectOnlyAnswers()
	for index := range c.nodes {
		c.startRead(index, protocol.EventRequest{Through: c.head, Homes: hostedPartitions})
		for range 10 {
			c.startRead(index, protocol.EventRequest{Through: c.head, Tags: []format.Fingerprint{c.drawTag(3)}})
			c.startRandomLookups(index)
		}
	}
	c.runUntil("a request has no answer", func() bool { return len(c.expectations) == 0 })
	c.hasOnlyAnswers = false
}
