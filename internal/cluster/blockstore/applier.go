package blockstore

import "github.com/wildgate/tagstore/internal/cluster/protocol"

// maxAppliedCommits bounds the work of one Flush, and so the delay of acknowledgments.
const maxAppliedCommits = 8192

// applier gives prepared rows their positions, in the directory and in the index.
type applier struct {
	*node
	prepared  *preparedTable
	directory *directory
	indexer   *indexer
	feed      *feedFollower

	// isStalled is set while the next commit needs a block, or the feed a range, that the node lacks.
	isStalled bool
	rows      []committedRow
}

// hasGap reports whether the sequencer has trimmed commits that the node has not applied.
func (a *applier) hasGap() bool { return a.directory.applied < a.feed.pendingAfter }

// canAnswer reports whether a request for position is worth its wait.
func (a *applier) canAnswer(position uint64) bool {
	return a.view != nil && a.feed.isConfirmed && a.directory.getDurablePosition() >= a.getStartPosition() && (position <= a.directory.applied || !a.hasGap())
}

// isCurrent reports whether the node's acknowledgments count.
func (a *applier) isCurrent() bool {
	return a.canAnswer(a.feed.listed) && len(a.feed.pending) < maxPendingCommits
}

// applyPending applies the queued commits, up to the first whose block is missing.
func (a *applier) applyPending() {
	if a.isStalled = a.hasGap(); !a.isStalled && a.directory.applied < a.feed.listed {
		commits, through := a.feed.pending, a.feed.listed
		if len(commits) > maxAppliedCommits {
			commits, through = commits[:maxAppliedCommits], commits[maxAppliedCommits].Position-1
		}
		if a.isStalled = !a.applyCommits(commits, through); !a.isStalled && through < a.feed.listed {
			a.env.ScheduleFlush(a.env.Now())
		}
	}
	count := 0
	for ; count < len(a.feed.ends) && a.feed.ends[count].position <= a.directory.applied; count++ {
		end := &a.feed.ends[count]
		if a.directory.open.history = end.history; end.fences != nil {
			a.prepared.applyFences(end.fences)
		}
	}
	if count > 0 {
		a.feed.ends = a.feed.ends[:copy(a.feed.ends, a.feed.ends[count:])]
	}
}

// applyCommits takes all commits of the node after the applied position, through that position. It reports whether it had their blocks.
func (a *applier) applyCommits(commits []protocol.Commit, through uint64) (isComplete bool) {
	for len(commits) > 0 {
		block, rowIndex := a.prepared.findRow(commits[0].Attempt)
		if block == nil {
			through = commits[0].Position - 1
			break
		}
		commits = commits[a.applyRun(block, rowIndex, commits):]
	}
	isComplete = len(commits) == 0
	if through > a.directory.applied {
		a.indexer.applyEntries(through)
		a.directory.advanceTo(through)
		a.feed.dropPending(through)
	}
	return isComplete
}

// applyRun applies the first of commits, which is that of rowIndex, and those after it that continue in block. It returns their number.
func (a *applier) applyRun(block *preparedBlock, rowIndex int, commits []protocol.Commit) int {
	rows, first := a.rows[:0], &commits[0]
	for index := range commits {
		commit := &commits[index]
		for rowIndex < len(block.Rows) && block.Rows[rowIndex].Sequence < commit.Attempt.Sequence {
			rowIndex++
		}
		if rowIndex == len(block.Rows) || block.Rows[rowIndex].Sequence != commit.Attempt.Sequence ||
			commit.Attempt.Lease != first.Attempt.Lease || commit.Timestamp != first.Timestamp {
			break
		}
		rows = append(rows, committedRow{rowIndex, commit.Position})
	}
	last := rows[len(rows)-1]
	lastPosition := last.position + uint64(max(1, block.Rows[last.index].EventCount)) - 1
	a.directory.open.addRun(run{lastPosition: lastPosition, block: block.extent, timestamp: first.Timestamp}, rows)
	if a.indexer.batch.getLength() >= maxBatchEntries {
		a.indexer.applyEntries(first.Position - 1)
	}
	a.indexer.batch.addRows(&block.Columns, block.extent, first.Timestamp, rows)
	a.rows = rows
	return len(rows)
}
