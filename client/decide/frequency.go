package decide

const (
	frequencyCounterCount = 1 << 13
	// frequencyHalfLife is the number of commands after which all counts are halved.
	frequencyHalfLife = 1 << 12
	// An item displaces an earlier one as the route only if it is frequencyRatio
	// times as hot, plus frequencyMargin, so that noise does not make processes disagree.
	frequencyRatio  = 2
	frequencyMargin = 8
	// Two folds are equally common if their command counts differ by at most one part in occurrenceDivisor.
	occurrenceDivisor = 16
)

// frequencySketch estimates how often items occur in this process's commands.
type frequencySketch struct {
	counters     [frequencyCounterCount]uint32
	folds        map[*untypedFold]*foldFrequency
	commandCount int
}

type foldFrequency struct {
	// commandCount is the number of commands with an item of the fold, and lastCommand the latest of them.
	commandCount, lastCommand int
	// score sums the counts of the fold's items, so it grows with the
	// probability that two commands collide on one of them.
	score uint64
}

// hasPriorityOver prefers the fold that more commands have, and then the more contended
// one. Routing some commands by an optional item, however hot, would make its
// owner write the items that the remaining commands are routed by.
func (f *foldFrequency) hasPriorityOver(other *foldFrequency) bool {
	if difference := f.commandCount - other.commandCount; max(difference, -difference) > max(f.commandCount, other.commandCount)/occurrenceDivisor {
		return difference > 0
	}
	return isHotter(f.score, other.score)
}

func isHotter(count, otherCount uint64) bool {
	return count > frequencyRatio*otherCount+frequencyMargin
}

// chooseRoute records a command and returns the index of its hottest item.
// Items of different folds are compared by fold: a popular promo code must not
// attract the commands of cold shows while the hot show's go elsewhere, for
// its owner would write it without a turn.
func (h *frequencySketch) chooseRoute(items []Item) int {
	if h.commandCount++; h.commandCount%frequencyHalfLife == 0 {
		h.halveCounts()
	}
	var routeFold *foldFrequency
	routeIndex, routeCount := 0, uint64(0)
	for i := range items {
		fold, count := h.recordItem(&items[i])
		if i == 0 || fold == routeFold && isHotter(count, routeCount) || fold.hasPriorityOver(routeFold) {
			routeIndex, routeCount, routeFold = i, count, fold
		}
	}
	return routeIndex
}

// recordItem returns the frequency of the fold of item, and the item's earlier occurrences.
func (h *frequencySketch) recordItem(item *Item) (*foldFrequency, uint64) {
	fold := h.folds[item.fold]
	if fold == nil {
		fold = &foldFrequency{}
		h.folds[item.fold] = fold
	}
	if fold.lastCommand != h.commandCount {
		fold.commandCount, fold.lastCommand = fold.commandCount+1, h.commandCount
	}
	counter := &h.counters[item.key%frequencyCounterCount]
	count := uint64(*counter)
	*counter++
	fold.score += count
	return fold, count
}

func (h *frequencySketch) halveCounts() {
	for i := range h.counters {
		h.counters[i] /= 2
	}
	for key, fold := range h.folds {
		if fold.commandCount, fold.score = fold.commandCount/2, fold.score/2; fold.commandCount == 0 {
			delete(h.folds, key)
		}
	}
}
