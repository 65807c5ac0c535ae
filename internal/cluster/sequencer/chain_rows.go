package sequencer

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// The loads that depend on the slots of a chain row start one group of rowGroupLength rows before it is decided.
	rowGroupLength = 16
	// The page walks of rowBurstLength loads overlap.
	rowBurstLength = 24
)

// decideChainRows decides rows in order. One that is certain to commit needs no CommitRequest.
func (d *decider) decideChainRows(rows *protocol.ChainRows) {
	d.window.PrefetchQueue.Flush()
	d.prefetchChainGuards(rows, 0, 0)
	d.window.PrefetchQueue.Flush()
	var mayMeetLock [protocol.MaxChainRowCount]bool
	d.locks.FindLockedRows(d.batch.Lease, rows, &mayMeetLock)
	for index := range rows.Rows {
		if index%rowGroupLength == 0 {
			d.window.PrefetchQueue.Flush()
			d.prefetchChainGuards(rows, index, index+rowGroupLength)
		}
		row := &rows.Rows[index]
		if !d.checkChainRow(rows, index) || mayMeetLock[index] && !d.locks.AdmitsChainRow(d.batch.Lease, rows, row) {
			d.recordRowCommits()
			d.decideRequest(d.requests.ExpandChainRow(index))
			continue
		}
		commit, fits := row.PackCommit(d.rowSequence)
		if !fits || len(d.rowCommits) == 0 {
			d.recordRowCommits()
			commit, _ = row.PackCommit(row.Sequence)
			d.firstRowSequence = row.Sequence
		}
		if d.window.CommitChainRow(rows, index); mayMeetLock[index] {
			d.locks.RecordChainRow(d.batch.Lease, rows, row, d.window.Head())
		}
		d.tracked.committed.addSequence(row.Sequence)
		d.rowCommits, d.rowSequence = append(d.rowCommits, commit), row.Sequence
	}
	d.recordRowCommits()
}

// prefetchChainRow starts the loads that need only the names of row.
func (d *decider) prefetchChainRow(rows *protocol.ChainRows, row *protocol.ChainRow, key protocol.Fingerprint) {
	q, eventTags := &d.window.PrefetchQueue, rows.GetEventTags(row)
	d.window.PrefetchChainRow(rows, row, key, eventTags)
	q.Addresses = d.locks.AppendFilterAddresses(append(q.Addresses, d.fences.getBucketAddress(key)), eventTags)
	if len(q.Addresses) >= rowBurstLength {
		q.Flush()
	}
}

// prefetchChainGuards queues the other loads for the group of rows from start on. index is the next to be decided.
func (d *decider) prefetchChainGuards(rows *protocol.ChainRows, index, start int) {
	if end := min(start+rowGroupLength, len(rows.Rows)); start < end {
		d.window.PrefetchChainGuards(start-index, rows, rows.Rows[start:end])
	}
}

// checkChainRow reports whether checkRequest is certain to pass the row at index, unless it meets a lock. The batch must admit runs.
func (d *decider) checkChainRow(rows *protocol.ChainRows, index int) bool {
	row, tracked := &rows.Rows[index], d.tracked
	return rows.GetShape(row).IsAppend && row.Writer.Chain != 0 && row.WaitCount == 0 && (row.Generation == 0 || row.Generation == d.generation) &&
		row.Sequence >= tracked.watermarks.sequence && int(row.MaxPartition) < len(d.clusterMap.Partitions) &&
		(row.Follows == 0 || tracked.isDecided(row.Follows)) && tracked.committed.containsAll(row.GetDependencies()) &&
		row.FenceToken.Precedes(dcb.FenceToken{Position: d.window.Head(), LogIndex: d.openToken.LogIndex}) &&
		d.window.CheckChainRow(rows, index) && !d.fences.isFenced(rows.Identities[index].GetKey().Low, row.FenceToken)
}

// recordRowCommits moves rowCommits to the result, as one run.
func (d *decider) recordRowCommits() {
	if count := len(d.rowCommits); count > 0 {
		d.verdicts.AddCommits(d.window.Head()+1-uint64(count), count)
		d.commits, d.previousSequence = d.commits.appendRun(d.firstRowSequence-d.previousSequence, d.rowCommits), d.rowSequence
		d.rowCommits, d.runCommitCount = d.rowCommits[:0], d.runCommitCount+uint64(count)
	}
}
