package history

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// noEnd is the end of a call whose effect may occur at any later time.
const noEnd = time.Duration(math.MaxInt64)

type checker struct {
	*logIndex
	head            uint64
	report          Report
	violationCounts map[Kind]int

	// writes is keyed by the digest of the first event.
	writes   map[uint64]*write
	commands map[string]*command
	// keyPositions holds the first position committed with each idempotency key.
	keyPositions map[string]uint64
	stoppedCalls map[callID]bool
	chainMembers map[chainMember][]*appendCall
	// isBoundary[p] is false if p is inside an append, and so never a head.
	isBoundary   []bool
	observations []observation
}

// observation states that the head was at least minHead when an operation
// ended, and at most maxHead when it started.
type observation struct {
	span
	minHead, maxHead uint64
	operation        any
}

// Check verifies every recorded operation against the recorded log. rule may be
// nil if no decision was recorded. It takes O(n log n) time for n operations
// and delivered events.
func (h *History) Check(rule Rule) Report {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	c := &checker{
		logIndex: newLogIndex(h.log), head: uint64(len(h.log)),
		report:          Report{EventCount: len(h.log), OperationCounts: map[string]int{}},
		violationCounts: map[Kind]int{}, keyPositions: map[string]uint64{}, stoppedCalls: h.findStoppedCalls(),
	}
	if !c.checkLogOrder() {
		return c.report // Every other check addresses the log by position.
	}
	c.groupAppends(h.appends)
	c.groupDecisions(h.decisions)
	c.attributeLog(rule)
	for _, call := range h.appends {
		c.checkAppend(call)
	}
	for _, call := range h.decisions {
		c.checkDecision(call, rule)
	}
	for _, call := range h.reads {
		c.checkRead(call)
	}
	for _, call := range h.counts {
		c.checkCount(call)
	}
	for _, call := range h.subscriptions {
		c.checkSubscription(call)
	}
	c.checkRealTimeOrder()
	return c.report
}

// checkLogOrder reports whether the positions are dense.
func (c *checker) checkLogOrder() bool {
	for position := uint64(1); position <= c.head; position++ {
		stored := c.getEvent(position)
		if stored.Position != position {
			c.addViolation(KindDensity, stored, "event %d of the log has position %d", position, stored.Position)
			return false
		}
		if position > 1 && stored.Timestamp < c.getEvent(position-1).Timestamp {
			c.addViolation(KindTimestampOrder, stored, "the timestamp decreases at position %d", position)
		}
	}
	return true
}

// attributeLog splits the log into the appends and decisions that wrote it, and
// checks that each was entitled to commit at its position.
func (c *checker) attributeLog(rule Rule) {
	c.isBoundary = make([]bool, c.head+1)
	c.isBoundary[0] = true
	for position := uint64(1); position <= c.head; c.isBoundary[position-1] = true {
		stored := c.getEvent(position)
		if source := c.writes[stored.Digest]; source != nil {
			position += c.attributeWrite(source, position)
		} else if source := c.commands[stored.CommandKey]; source != nil {
			position += c.attributeCommand(source, position, rule)
		} else if c.isTombstone(stored) {
			position++
		} else {
			c.addViolation(KindUnknownEvent, stored, "no recorded append starts with the event at position %d", position)
			position++
		}
	}
}

// isTombstone reports whether stored is a tombstone with the tags of an earlier erasable event.
func (c *checker) isTombstone(stored *logEvent) bool {
	erased := boundedItem{item: dcb.QueryItem{Types: []string{ErasableType}, Tags: stored.ErasedTags}}
	return stored.Type == dcb.ErasureType && len(c.listMatches([]boundedItem{erased}, stored.Position, false, 1)) > 0
}

func (c *checker) claimKey(key string, position uint64, operation any) {
	if earlier := c.keyPositions[key]; earlier != 0 {
		c.addViolation(KindIdempotency, operation, "key %q committed at positions %d and %d", key, earlier, position)
	} else if key != "" {
		c.keyPositions[key] = position
	}
}

// getLastHeadWithoutKey returns the highest head at which key is unused.
func (c *checker) getLastHeadWithoutKey(key string) uint64 {
	if position := c.keyPositions[key]; position != 0 {
		return position - 1
	}
	return noBound
}

// mayHaveCommitted reports whether code is a success or an unknown outcome.
func mayHaveCommitted(code dcb.Code) bool { return code == "" || code == dcb.CodeOutcomeUnknown }

// checkHead reports whether head is the end of an append in the log.
func (c *checker) checkHead(head uint64, operation any) bool {
	switch {
	case head > c.head:
		c.addViolation(KindDurability, operation, "head %d was observed, but the log ends at %d", head, c.head)
	case !c.isBoundary[head]:
		c.addViolation(KindAtomicity, operation, "head %d is inside an append", head)
	default:
		return true
	}
	return false
}

func (c *checker) addObservation(operation any, during span, minHead, maxHead uint64) {
	c.observations = append(c.observations, observation{during, minHead, maxHead, operation})
}

// checkRealTimeOrder verifies that no operation took effect at a lower head
// than one that had ended before it started.
func (c *checker) checkRealTimeOrder() {
	slices.SortFunc(c.observations, func(a, b observation) int { return cmp.Compare(a.End, b.End) })
	// maxima holds each observation whose minHead exceeds all that ended earlier.
	var maxima []*observation
	for index := range c.observations {
		if current := &c.observations[index]; len(maxima) == 0 || current.minHead > maxima[len(maxima)-1].minHead {
			maxima = append(maxima, current)
		}
	}
	for _, current := range c.observations {
		endedCount := sort.Search(len(maxima), func(index int) bool { return maxima[index].End >= current.Start })
		if endedCount == 0 {
			continue
		}
		if earlier := maxima[endedCount-1]; earlier.minHead > current.maxHead {
			c.addViolation(KindRealTimeOrder, current.operation, "the answer requires a head of at most %d, but position %d was observed before the call by %s",
				current.maxHead, earlier.minHead, operationText{earlier.operation})
		}
	}
}
