package decide

const (
	heatCounterCount = 1 << 13
	// heatHalfLife is the number of commands after which all counts are halved.
	heatHalfLife = 1 << 12
	// An item displaces an earlier one as the route only if it is heatRatio
	// times as hot, plus heatMargin, so that noise does not make processes disagree.
	heatRatio  = 2
	heatMargin = 8
)

// heat estimates how often items occur in this process's commands.
type heat struct {
	counters [heatCounterCount]uint32
	// foldScores sums the counts of each fold's items, so it grows with the
	// probability that two commands collide on an item of that fold.
	foldScores   map[*untypedFold]uint64
	commandCount int
}

// chooseRoute records a command and returns the index of its hottest item.
// Items of different folds are compared by fold: a popular promo code must not
// attract the commands of cold shows while the hot show's go elsewhere, for
// its owner would write it without a turn.
func (h *heat) chooseRoute(items []Item) int {
	routeIndex, routeCount, routeScore := 0, uint64(0), uint64(0)
	for i, item := range items {
		counter := &h.counters[item.key%heatCounterCount]
		count := uint64(*counter)
		*counter++
		score := h.foldScores[item.fold] + count
		h.foldScores[item.fold] = score
		isHotter := score > heatRatio*routeScore+heatMargin
		if item.fold == items[routeIndex].fold {
			isHotter = count > heatRatio*routeCount+heatMargin
		}
		if i == 0 || isHotter {
			routeIndex, routeCount, routeScore = i, count, score
		}
	}
	if h.commandCount++; h.commandCount%heatHalfLife == 0 {
		h.halveCounts()
	}
	return routeIndex
}

func (h *heat) halveCounts() {
	for i := range h.counters {
		h.counters[i] /= 2
	}
	for fold, score := range h.foldScores {
		if h.foldScores[fold] = score / 2; score == 0 {
			delete(h.foldScores, fold)
		}
	}
}
