package blockstore

import (
	"slices"
	"sort"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// maxAppliedCommits and maxAppliedPositions bound the work of one group in one Flush, and so the delay of acknowledgments.
const (
	maxAppliedCommits   = 8192
	maxAppliedPositions = 64 << 10
)

// applier gives prepared rows their positions, in the directory and in the index.
type applier struct {
	*node
	prepared  *preparedTable
	directory *directory
	indexer   *indexer
	table     *groupTable

	rows []committedRow
}

// applyPending applies each group's queued commits, up to the first whose block is missing.
func (a *applier) applyPending() {
	if len(a.groups) == 0 {
		// No fence arrives without a group.
		a.prepared.dropBlocks(func(*preparedBlock) bool { return true })
	}
	for len(a.groups) > 1 && a.mergeTwoGroups() {
	}
	for index := 0; index < len(a.groups); index++ {
		g := a.groups[index]
		if a.applyThrough(g, g.feed.listed); g.isStalled && !g.hasGap() {
			// A block that was built under another map covers only some of the partitions.
			if block, _ := a.prepared.findRow(g.feed.pending[0].Attempt, g.partitions, hasIntersection); block != nil && a.table.splitGroup(g, block.Partitions) {
				index--
				continue
			}
		}
		g.isCaughtUp = g.isCaughtUp || a.directory.getDurablePosition(g.partitions) >= g.required
	}
}

// mergeTwoGroups reports whether it has found a group that could advance to exactly the position of another.
func (a *applier) mergeTwoGroups() bool {
	for _, ahead := range a.groups {
		position := ahead.getApplied()
		index := slices.IndexFunc(a.groups, func(g *group) bool {
			return g != ahead && g.getApplied() <= position && position <= g.feed.listed && a.table.canMerge(ahead, g)
		})
		if index < 0 {
			continue
		}
		if behind := a.groups[index]; a.applyThrough(behind, position) {
			a.table.mergeGroups(ahead, behind)
			return true
		}
	}
	return false
}

// applyThrough reports whether g has reached position, which must be listed and end an append.
func (a *applier) applyThrough(g *group, position uint64) bool {
	if g.isStalled = g.hasGap(); g.isStalled {
		return false
	}
	commits, through := g.feed.pending[:g.feed.countPending(position)], position
	count := sort.Search(min(len(commits), maxAppliedCommits), func(index int) bool { return commits[index].Position >= commits[0].Position+maxAppliedPositions })
	if count < len(commits) {
		commits, through = commits[:count], commits[count].Position-1
	}
	if g.isStalled = !a.applyCommits(g, commits, through); g.isStalled {
		return false
	}
	if a.recordProgress(g); through < position {
		a.env.ScheduleFlush(a.env.Now())
	}
	return through == position
}

// applyCommits takes all commits of g after its applied position, through that position. It reports whether it had their blocks.
func (a *applier) applyCommits(g *group, commits []protocol.Commit, through uint64) (isComplete bool) {
	for len(commits) > 0 {
		block, rowIndex := a.prepared.findRow(commits[0].Attempt, g.partitions, isSubset)
		if block == nil {
			through = commits[0].Position - 1
			break
		}
		rows := a.addRun(g.chain, block, rowIndex, commits)
		if a.indexer.batch.getLength() >= maxBatchEntries {
			a.indexer.applyEntries(g.partitions, commits[0].Position-1)
		}
		a.indexer.batch.addRows(&block.Columns, block.extent, commits[0].Timestamp, rows)
		commits, block.usedAtCopiedWeight = commits[len(rows):], a.prepared.copiedWeight
	}
	if through > g.getApplied() {
		a.erasures.repeatActiveTargets(g.getApplied(), through)
		a.indexer.applyEntries(g.partitions, through)
		a.directory.advanceChain(g.chain, through)
		a.recordProgress(g)
	}
	if fences := g.feed.dropApplied(g.getApplied()); fences != nil && fences.Index >= g.fences.Index {
		g.fences = *fences
		a.prepared.applyFences(fences)
	}
	return len(commits) == 0
}

// addRun adds to target the first of commits, which is that of rowIndex, and those after it that continue in block. It returns their rows.
func (a *applier) addRun(target *chain, block *preparedBlock, rowIndex int, commits []protocol.Commit) []committedRow {
	rows, first := a.rows[:0], &commits[0]
	for index := range commits {
		commit := &commits[index]
		for rowIndex < len(block.Rows) && block.Rows[rowIndex].Sequence < commit.Attempt.Sequence {
			rowIndex++
		}
		if rowIndex == len(block.Rows) || block.Rows[rowIndex].Sequence != commit.Attempt.Sequence || block.Rows[rowIndex].IsRemoved ||
			commit.Attempt.Lease != first.Attempt.Lease || commit.Timestamp != first.Timestamp {
			break
		}
		rows = append(rows, committedRow{rowIndex, commit.Position})
	}
	a.erasures.addTombstones(&block.Columns, rows)
	last := rows[len(rows)-1]
	lastPosition := last.position + uint64(max(1, block.Rows[last.index].EventCount)) - 1
	target.open.addRun(run{lastPosition: lastPosition, block: block.extent, timestamp: first.Timestamp, blockID: getBlockID(&block.Columns), blockRowCount: uint32(len(block.Rows))}, rows)
	a.rows, block.appliedRowCount = rows, block.appliedRowCount+len(rows)
	return rows
}
