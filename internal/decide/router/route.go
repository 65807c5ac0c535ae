package router

import (
	"maps"

	"github.com/wildgate/tagstore/internal/decide"
)

const (
	counterCount = 1 << 13
	// countHalfLife is the number of commands after which all counts are halved.
	countHalfLife = 1 << 12
	// An item displaces an earlier one as the route only if it is hotterRatio times
	// as frequent, plus hotterMargin, so that noise does not make processes disagree.
	hotterRatio  = 2
	hotterMargin = 16
	// Two folds are equally common if their command counts differ by at most one part in occurrenceDivisor.
	occurrenceDivisor = 16
	// A fold is read-only after minCommitCount commits, if under one in readOnlyDivisor wrote to it.
	minCommitCount  = 32
	readOnlyDivisor = 1024
	noItem          = -1
)

// routeChooser estimates how often items occur in this process's commands.
type routeChooser struct {
	// indexCounts has the number of commands with an item at each of the first indexes.
	indexCounts  [8]int
	counters     [counterCount]counter
	folds        map[*decide.Fold]*foldFrequency
	commandCount int
}

// counter is a majority vote (Boyer-Moore) among the keys that share it. It never overestimates: a cold
// item that passed for a hot one would take its command to another owner, whose append then conflicts.
type counter struct{ fingerprint, count uint32 }

func (c *routeChooser) getCount(key uint64) uint64 {
	if entry := c.counters[key%counterCount]; entry.fingerprint == uint32(key>>32) {
		return uint64(entry.count)
	}
	return 0
}

type foldFrequency struct {
	// commandCount is the number of commands with an item of the fold, and lastCommand the latest of them.
	commandCount, lastCommand int
	// commitCount is the number of its items in commands that committed, and writeCount that of those that they wrote.
	commitCount, writeCount int
	// score sums the counts of the fold's items, so it grows with the
	// probability that two commands collide on one of them.
	score uint64
}

func (f *foldFrequency) isReadOnly() bool {
	return f.commitCount >= minCommitCount && f.writeCount*readOnlyDivisor < f.commitCount
}

func (f *foldFrequency) isEquallyCommon(other *foldFrequency) bool {
	difference := f.commandCount - other.commandCount
	return max(difference, -difference) <= max(f.commandCount, other.commandCount)/occurrenceDivisor
}

// hasPriorityOver prefers a fold that is written, since every process can cache the others, then
// the one that more commands have, and then the more contended one. Routing some commands by an optional
// item, however hot, would make its owner write the items that the remaining commands are routed by.
func (f *foldFrequency) hasPriorityOver(other *foldFrequency) bool {
	if f.isReadOnly() != other.isReadOnly() {
		return other.isReadOnly()
	}
	if !f.isEquallyCommon(other) {
		return f.commandCount > other.commandCount
	}
	return isHotter(f.score, other.score)
}

func isHotter(count, otherCount uint64) bool { return count > hotterRatio*otherCount+hotterMargin }

// chooseRoute records a command. It returns the index of its route item, which is the hottest of the
// fold with priority.
func (c *routeChooser) chooseRoute(items []decide.Item) (routeIndex int) {
	if c.commandCount++; c.commandCount%countHalfLife == 0 {
		c.halveCounts()
	}
	for i := range min(len(items), len(c.indexCounts)) {
		c.indexCounts[i]++
	}
	var routeFold *foldFrequency
	routeCount := uint64(0)
	for i := range items {
		fold, count := c.recordItem(&items[i])
		if i == 0 || fold == routeFold && isHotter(count, routeCount) && !c.isOptional(i) || fold.hasPriorityOver(routeFold) {
			routeIndex, routeCount, routeFold = i, count, fold
		}
	}
	// The owner of an item derives those inside it without a read or a lock, however cold it is.
	for i := 0; i < len(items) && len(items[routeIndex].Tags) > 1; i++ {
		if count := len(items[i].Tags); 0 < count && count < len(items[routeIndex].Tags) && items[routeIndex].IsSubsetOf(items[i]) {
			routeIndex = i
		}
	}
	return routeIndex
}

// findLinkedItem returns the index of another item by which commands may be routed, or noItem.
func (c *routeChooser) findLinkedItem(items []decide.Item, routeIndex int) int {
	routeFold := c.findFold(items[routeIndex].Fold)
	// The search starts at a changing index, so that every pair is sampled.
	for offset := range items {
		i := (offset + c.commandCount) % len(items)
		item := items[i]
		if item.Key == items[routeIndex].Key || item.IsSubsetOf(items[routeIndex]) {
			continue
		}
		if fold := c.findFold(item.Fold); fold.isEquallyCommon(routeFold) && !fold.isReadOnly() {
			return i
		}
	}
	return noItem
}

// isOptional reports whether most commands have no item at index. That tells an optional item from the others of its fold.
func (c *routeChooser) isOptional(index int) bool {
	return 2*c.indexCounts[min(index, len(c.indexCounts)-1)] < c.indexCounts[0]
}

func (c *routeChooser) findFold(fold *decide.Fold) *foldFrequency {
	frequency := c.folds[fold]
	if frequency == nil {
		frequency = &foldFrequency{}
		c.folds[fold] = frequency
	}
	return frequency
}

// recordItem returns the frequency of the fold of item, and the item's earlier occurrences.
func (c *routeChooser) recordItem(item *decide.Item) (*foldFrequency, uint64) {
	fold := c.findFold(item.Fold)
	if fold.lastCommand != c.commandCount {
		fold.commandCount, fold.lastCommand = fold.commandCount+1, c.commandCount
	}
	count := c.getCount(item.Key)
	if entry := &c.counters[item.Key%counterCount]; count > 0 || entry.count == 0 {
		*entry = counter{uint32(item.Key >> 32), uint32(count) + 1}
	} else {
		entry.count--
	}
	fold.score += count
	return fold, count
}

func (c *routeChooser) halveCounts() {
	for i := range c.indexCounts {
		c.indexCounts[i] /= 2
	}
	for i := range c.counters {
		c.counters[i].count /= 2
	}
	maps.DeleteFunc(c.folds, func(_ *decide.Fold, fold *foldFrequency) bool {
		fold.commandCount, fold.score = fold.commandCount/2, fold.score/2
		if fold.commitCount >= 2*readOnlyDivisor {
			fold.commitCount, fold.writeCount = fold.commitCount/2, fold.writeCount/2
		}
		return fold.commandCount == 0
	})
}

// recordWrites takes an answered command of this process.
func (c *routeChooser) recordWrites(command *decide.Command) {
	if command.Answer.Verdict != decide.Committed || len(c.folds) < 2 {
		return
	}
	for i, item := range command.Items[:min(len(command.Items), 64)] {
		fold := c.findFold(item.Fold)
		fold.commitCount++
		fold.writeCount += int(^command.Answer.UnwrittenItems >> i & 1)
	}
}
