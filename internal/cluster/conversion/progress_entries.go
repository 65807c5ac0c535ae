package conversion

import (
	"math"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// This file decodes the applied batches of the log, and the checkpoint. Later data formats have added fields only at their ends.

// The kinds of log entries.
const (
	kindRecord  recordlog.Kind = 1
	kindApplied recordlog.Kind = 2
)

// location gives the record whose own bytes start at address, behind its attempt, a position.
type location struct {
	position  uint64
	timestamp int64
	address   uint64
	length    uint32
	// contentHash is 0 outside the runs of data format 5.
	contentHash uint32
}

func (l *location) getEntryAddress() uint64 { return l.address - attemptBytes - recordlog.HeaderBytes }

func (l *location) getEnd() uint64 { return l.address + uint64(l.length) }

// appliedRange states that records are all of a partition's records in its range, which starts at the last position of the one before.
type appliedRange struct {
	partition protocol.PartitionID
	positionRange
	records []location
}

// Code implements protocol.Codable.
func (a *appliedRange) Code(c *protocol.Codec) {
	a.partition.Code(c)
	c.Position(&a.after)
	var previousAddress uint64
	protocol.CodeSlice(c, &a.records, func(record *location, c *protocol.Codec) {
		c.Position(&record.position)
		c.Timestamp(&record.timestamp)
		protocol.CodeDelta(c, &record.address, &previousAddress)
		protocol.CodeUint(c, &record.length)
	})
	c.Position(&a.through)
}

// followedHistory is how far the node had followed the feed, and the leaders since its lowest applied position.
type followedHistory struct {
	reached        protocol.HistoryPoint
	leader         protocol.LeaderSpan
	earlierLeaders protocol.LeaderSpans
}

// codePoint derives the point from applied before data format 3. Its time is then unknown, and contradicts nothing.
func (h *followedHistory) codePoint(c *protocol.Codec, applied []appliedRange) {
	if !c.IsExhausted() {
		h.reached.Code(c)
		return
	}
	for _, progress := range applied {
		h.reached = protocol.HistoryPoint{Position: max(h.reached.Position, progress.through), Timestamp: math.MaxInt64}
	}
}

// codeLeaders codes nothing before data format 5.
func (h *followedHistory) codeLeaders(c *protocol.Codec) {
	if !c.IsExhausted() {
		h.leader.Code(c)
	}
	if !c.IsExhausted() {
		h.earlierLeaders.Code(c)
	}
}

// truncateTo drops the commits that were listed but not applied, which have left no trace.
func (h *followedHistory) truncateTo(applied uint64) {
	h.reached.Position = min(h.reached.Position, applied)
	for last := len(h.earlierLeaders) - 1; last >= 0 && h.leader.Start >= h.reached.Position; last-- {
		h.leader = h.earlierLeaders[last]
	}
	if h.earlierLeaders = nil; h.reached.Position == 0 {
		h.leader = protocol.LeaderSpan{}
	} else {
		// Unfinished copies may end below the stored leaders. A history that contains a later point contains them too.
		h.reached.Position = max(h.reached.Position, h.leader.Start+1)
	}
}

// appliedBatch is an entry of kindApplied.
type appliedBatch struct {
	ranges  []appliedRange
	history followedHistory
}

// Code implements protocol.Codable.
func (b *appliedBatch) Code(c *protocol.Codec) {
	protocol.CodeSlice(c, &b.ranges, (*appliedRange).Code)
	b.history.codePoint(c, b.ranges)
	b.history.codeLeaders(c)
}

// checkpoint has what the runs and the log from replayFrom on lack.
type checkpoint struct {
	replayFrom, logEnd uint64
	appliedBatch
	// unapplied lists the records below replayFrom that were only prepared, or applied by only some partitions.
	unapplied []location
}

// Code implements protocol.Codable. It skips the attempts and kinds of the records, which their entries have, and the sizes of the segments.
func (k *checkpoint) Code(c *protocol.Codec) {
	var skipped uint64
	c.Uvarint(&k.replayFrom)
	c.Uvarint(&k.logEnd)
	protocol.CodeSlice(c, &k.ranges, (*appliedRange).Code)
	protocol.CodeSlice(c, &k.unapplied, func(record *location, c *protocol.Codec) {
		new(protocol.AttemptID).Code(c)
		c.Uvarint(&record.address)
		protocol.CodeUint(c, &record.length)
	})
	k.history.codePoint(c, k.ranges)
	for index := 0; index < len(k.unapplied) && !c.IsExhausted(); index++ {
		c.Uvarint(&skipped)
		new(protocol.PartitionID).Code(c)
	}
	if k.history.codeLeaders(c); !c.IsExhausted() {
		protocol.CodeSlice(c, new([][5]int64), func(size *[5]int64, c *protocol.Codec) {
			for index := range size {
				c.Varint(&size[index])
			}
		})
		c.Bool(new(bool))
	}
}
