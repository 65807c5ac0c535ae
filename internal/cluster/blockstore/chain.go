package blockstore

import (
	"cmp"
	"math"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const maxPosition = math.MaxUint64

// chain is the consecutive spans of the partitions open.partitions, for the positions (after, open.through].
// Every block that it refers to covers those partitions. Where two chains overlap, the later one counts.
type chain struct {
	directoryState
	after uint64
}

func newChain(partitions protocol.PartitionSet, after uint64) *chain {
	return &chain{directoryState{open: span{partitions: partitions, after: after, through: after}}, after}
}

// Code implements protocol.Codable. It omits the open span, which must be empty.
func (h *chain) Code(c *protocol.Codec) {
	h.open.partitions.Code(c)
	c.Position(&h.after)
	c.Position(&h.open.after)
	h.pages.Code(c)
	h.spans.Code(c)
	h.open.through = h.open.after
}

// positionRange is the positions (after, through] of partitions.
type positionRange struct {
	partitions     protocol.PartitionSet
	after, through uint64
}

func (h *chain) intersects(other positionRange) bool {
	return max(h.after, other.after) < min(h.open.through, other.through) && hasIntersection(h.open.partitions, other.partitions)
}

// section is a snapshot of the chain that counts for a range. Its blocks may also have rows of other partitions, and of other positions.
type section struct {
	directoryState
	positionRange
}

// openChain returns the chain to which the spans of partitions in (after, through] are added.
func (d *directory) openChain(partitions protocol.PartitionSet, after, through uint64) *chain {
	for _, candidate := range slices.Backward(d.chains) {
		if candidate.open.through == after && areSetsEqual(candidate.open.partitions, partitions) {
			return candidate
		}
		if candidate.intersects(positionRange{partitions, after, through}) {
			break
		}
	}
	d.chains = append(d.chains, newChain(partitions, after))
	return d.chains[len(d.chains)-1]
}

// retainPartitions removes all other partitions from the directory.
func (d *directory) retainPartitions(partitions protocol.PartitionSet) {
	isRemoved := func(h *chain) bool {
		h.open.partitions = intersectSets(h.open.partitions, partitions)
		return h.open.partitions == nil
	}
	d.chains, d.unlogged = slices.DeleteFunc(d.chains, isRemoved), slices.DeleteFunc(d.unlogged, isRemoved)
	for index := range d.unsynced {
		d.unsynced[index].partitions = intersectSets(d.unsynced[index].partitions, partitions)
	}
	for id := range d.partitions {
		if !partitions.Contains(protocol.PartitionID(id)) {
			d.partitions[id] = partitionPositions{}
		}
	}
}

// listSections returns disjoint sections that cover all applied positions of partitions in (after, through], in no order.
func (d *directory) listSections(partitions protocol.PartitionSet, after, through uint64) []section {
	return resolveOverlaps(d.listOverlappingSections(positionRange{partitions, after, through}))
}

// listOverlappingSections returns a snapshot of what each chain has of positions, in order of creation.
func (d *directory) listOverlappingSections(positions positionRange) (sections []*section) {
	for _, h := range d.chains {
		if h.intersects(positions) {
			covered := positionRange{intersectSets(positions.partitions, h.open.partitions), max(positions.after, h.after), min(positions.through, h.open.through)}
			sections = append(sections, &section{h.directoryState, covered})
		}
	}
	return sections
}

// resolveOverlaps returns the parts of overlapping that no later element covers, those of the last element first. It may run on any goroutine.
// Each relocation and each repair adds a chain, so it visits every boundary once, with only the sections that span it.
func resolveOverlaps(overlapping []*section) []section {
	boundaries, byStart := make([]uint64, 0, 2*len(overlapping)), make([]int, len(overlapping))
	for index, next := range overlapping {
		boundaries, byStart[index] = append(boundaries, next.after, next.through), index
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	slices.SortFunc(byStart, func(a, b int) int { return cmp.Compare(overlapping[a].after, overlapping[b].after) })
	// spanning has indexes in ascending order, and parts is parallel to overlapping.
	var spanning []int
	parts := make([][]section, len(overlapping))
	for ; len(boundaries) > 1; boundaries = boundaries[1:] {
		after, through := boundaries[0], boundaries[1]
		spanning = slices.DeleteFunc(spanning, func(index int) bool { return overlapping[index].through <= after })
		for ; len(byStart) > 0 && overlapping[byStart[0]].after == after; byStart = byStart[1:] {
			insertionIndex, _ := slices.BinarySearch(spanning, byStart[0])
			spanning = slices.Insert(spanning, insertionIndex, byStart[0])
		}
		var covered protocol.PartitionSet
		for _, index := range slices.Backward(spanning) {
			source := overlapping[index]
			if isSubset(source.partitions, covered) {
				continue
			}
			partitions, last := subtractSets(source.partitions, covered), len(parts[index])-1
			if covered = uniteSets(covered, partitions); last >= 0 && parts[index][last].through == after && areSetsEqual(parts[index][last].partitions, partitions) {
				parts[index][last].through = through
			} else {
				parts[index] = append(parts[index], section{source.directoryState, positionRange{partitions, after, through}})
			}
		}
	}
	slices.Reverse(parts)
	return slices.Concat(parts...)
}

// listChains returns a snapshot of the chains that are not empty. No span may be open.
func (d *directory) listChains() (chains []chain) {
	for _, h := range d.chains {
		if h.after < h.open.through {
			chains = append(chains, *h)
		}
	}
	return chains
}

// restoreChains takes a result of listChains from an earlier start.
func (d *directory) restoreChains(chains []chain) {
	for _, h := range chains {
		d.chains = append(d.chains, &h)
		d.recordLoggedPosition(h.open.partitions, h.open.through)
	}
}

// selectReachedPartitions divides those of positions by whether they have reached its start. With onlyExtends, it ignores those that have reached its end.
func (d *directory) selectReachedPartitions(positions positionRange, onlyExtends bool) (reached, unreached protocol.PartitionSet) {
	for id := range iteratePartitions(positions.partitions) {
		switch {
		case int(id) >= len(d.partitions) || onlyExtends && d.partitions[id].logged >= positions.through:
		case d.partitions[id].logged >= positions.after:
			reached.Add(id)
		default:
			unreached.Add(id)
		}
	}
	return reached, unreached
}

// restoreSpan adds a replayed span, whose blocks are intact, for those of its partitions that have reached its start. It returns the others.
func (d *directory) restoreSpan(found foundSpan) protocol.PartitionSet {
	reached, unreached := d.selectReachedPartitions(found.positionRange, false)
	if reached != nil {
		d.supersedeRange(positionRange{reached, found.after, found.through})
		d.addReplayedSpan(d.openChain(reached, found.after, found.through), found)
	}
	return unreached
}

// restoreFallbackSpan adds a replayed span that counts only where no present chain does. It reports false, and adds nothing, if those cover it.
func (d *directory) restoreFallbackSpan(found foundSpan) bool {
	if d.coversRange(found.positionRange) {
		return false
	}
	d.chains = slices.Insert(d.chains, 0, newChain(found.partitions, found.after))
	d.addReplayedSpan(d.chains[0], found)
	return true
}

// coversRange reports whether the chains have all of positions.
func (d *directory) coversRange(positions positionRange) bool {
	countPositions := func(counted positionRange) uint64 {
		return uint64(len(listPartitions(counted.partitions))) * (counted.through - counted.after)
	}
	uncoveredCount := countPositions(positions)
	for _, covered := range d.listSections(positions.partitions, positions.after, positions.through) {
		uncoveredCount -= countPositions(covered.positionRange)
	}
	return uncoveredCount == 0
}

// dropSupersededChains removes each chain with a part of positions that later ones cover entirely, unless it may still get a span.
func (d *directory) dropSupersededChains(positions positionRange) {
	for index := len(d.chains) - 2; index >= 0; index-- {
		h, later := d.chains[index], directory{chains: d.chains[index+1:]}
		if h.intersects(positions) && !slices.Contains(d.unlogged, h) && !slices.ContainsFunc(d.groups, func(g *group) bool { return g.chain == h }) &&
			later.coversRange(positionRange{h.open.partitions, h.after, h.open.through}) {
			d.chains = slices.Delete(d.chains, index, index+1)
		}
	}
}

func (d *directory) addReplayedSpan(h *chain, found foundSpan) {
	if d.addSpan(h, found.entry); found.history.reached.Position >= d.history.point.reached.Position {
		d.history.point = found.history
	}
}

// restorePage takes a replayed page, if it lists the spans with which a chain continues its pages.
func (d *directory) restorePage(page directoryPage, extent logExtent) {
	for _, h := range slices.Backward(d.chains) {
		if len(page) > 0 && slices.Equal(page, h.spans[:min(len(page), len(h.spans))]) {
			h.pages, h.spans = append(h.pages, page.describePage(extent)), h.spans[len(page):]
			return
		}
	}
}
