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
	hotterMargin = 8
	// An item is hot from this count, which is about one command in 200.
	hotCount = 32
	// Two folds are equally common if their command counts differ by at most one part in occurrenceDivisor.
	occurrenceDivisor = 16
	noItem            = -1
)

// routeChooser estimates how often items occur in this process's commands.
type routeChooser struct {
	counters [counterCount]uint32
	// folds is keyed by Fold.CodeHash.
	folds        map[uint64]*foldFrequency
	commandCount int
}

type foldFrequency struct {
	// commandCount is the number of commands with an item of the fold, and lastCommand the latest of them.
	commandCount, lastCommand int
	// score sums the counts of the fold's items, so it grows with the
	// probability that two commands collide on one of them.
	score uint64
}

func (f *foldFrequency) isEquallyCommon(other *foldFrequency) bool {
	difference := f.commandCount - other.commandCount
	return max(difference, -difference) <= max(f.commandCount, other.commandCount)/occurrenceDivisor
}

// hasPriorityOver prefers the fold that more commands have, and then the more contended
// one. Routing some commands by an optional item, however hot, would make its
// owner write the items that the remaining commands are routed by.
func (f *foldFrequency) hasPriorityOver(other *foldFrequency) bool {
	if !f.isEquallyCommon(other) {
		return f.commandCount > other.commandCount
	}
	return isHotter(f.score, other.score)
}

func isHotter(count, otherCount uint64) bool { return count > hotterRatio*otherCount+hotterMargin }

// chooseRoute records a command. It returns the index of its route item, which is the hottest of the
// fold with priority, and that of another hot item by which commands may be routed, or noItem.
func (c *routeChooser) chooseRoute(items []decide.Item) (routeIndex, linkedIndex int) {
	if c.commandCount++; c.commandCount%countHalfLife == 0 {
		c.halveCounts()
	}
	var routeFold *foldFrequency
	routeCount, hotItemCount := uint64(0), 0
	for i := range items {
		fold, count := c.recordItem(&items[i])
		if i == 0 || fold == routeFold && isHotter(count, routeCount) || fold.hasPriorityOver(routeFold) {
			routeIndex, routeCount, routeFold = i, count, fold
		}
		if count >= hotCount {
			hotItemCount++
		}
	}
	if hotItemCount < 2 {
		return routeIndex, noItem
	}
	// The search starts at a changing index, so that every pair is sampled.
	for offset := range items {
		i := (offset + c.commandCount) % len(items)
		if item := items[i]; item.Key != items[routeIndex].Key && c.counters[item.Key%counterCount] > hotCount &&
			c.findFold(item.Fold).isEquallyCommon(routeFold) && !item.IsSubsetOf(items[routeIndex]) {
			return routeIndex, i
		}
	}
	return routeIndex, noItem
}

func (c *routeChooser) findFold(fold *decide.Fold) *foldFrequency {
	frequency := c.folds[fold.CodeHash]
	if frequency == nil {
		frequency = &foldFrequency{}
		c.folds[fold.CodeHash] = frequency
	}
	return frequency
}

// recordItem returns the frequency of the fold of item, and the item's earlier occurrences.
func (c *routeChooser) recordItem(item *decide.Item) (*foldFrequency, uint64) {
	fold := c.findFold(item.Fold)
	if fold.lastCommand != c.commandCount {
		fold.commandCount, fold.lastCommand = fold.commandCount+1, c.commandCount
	}
	counter := &c.counters[item.Key%counterCount]
	count := uint64(*counter)
	*counter++
	fold.score += count
	return fold, count
}

func (c *routeChooser) halveCounts() {
	for i := range c.counters {
		c.counters[i] /= 2
	}
	maps.DeleteFunc(c.folds, func(_ uint64, fold *foldFrequency) bool {
		fold.commandCount, fold.score = fold.commandCount/2, fold.score/2
		return fold.commandCount == 0
	})
}
