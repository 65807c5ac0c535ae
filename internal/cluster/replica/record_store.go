package replica

import (
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/index"
)

// recordStore logs records, and finds those that are not applied yet.
type recordStore struct {
	*nodeState

	prepared    preparedTable
	transferred transferCache
	parseCache  index.ParseCache
	summaries   *index.SummaryCache
	// usesSummaries is the latest result of shouldSummarize.
	usesSummaries, isSummarizing bool
	// meanRecordBytes is a moving average over the logged records.
	meanRecordBytes int
	largeBacklog    largeBacklog
}

// storeRecord logs a transferred record unless the log has an intact copy.
func (s *recordStore) storeRecord(p *partition, record protocol.CommittedRecord) location {
	if found := s.locateCommit(p, record.Commit); !found.isMissing() {
		if _, err := s.log.ReadEntry(found.getEntry()); err == nil {
			return found
		}
	}
	stored := s.appendRecord(record.Commit.Attempt, record.Record)
	s.transferred.setSlot(transferCacheSlot{position: record.Commit.Position, location: stored})
	return stored
}

func (s *recordStore) appendRecord(attempt protocol.AttemptID, record protocol.Record) location {
	s.meanRecordBytes += (len(record) - s.meanRecordBytes) / meanRecordCount
	prefix := encodeAttempt(attempt)
	stored := newLocation(s.log.Append(kindRecord, prefix[:], record), record, s.view.Map.Hasher)
	if stored.isLarge {
		s.largeBacklog.smallRecordsStart = s.log.GetEnd()
	}
	if s.usesSummaries {
		stored.summarySlot = s.summaries.QueueRecord(stored.address, record)
	}
	return stored
}

func (s *recordStore) listLocated(p *partition, commits []locatedCommit) (located []locatedCommit) {
	for index := range commits {
		if !s.lacksRecord(p, &commits[index]) {
			located = append(located, commits[index])
		}
	}
	return located
}

// retainCommits keeps the records of commits that p cannot list yet. It must keep
// those that it acknowledged. Keeping the others saves their fetch once no gap precedes them.
func (s *recordStore) retainCommits(p *partition, commits []protocol.Commit) {
	for _, commit := range commits {
		// A rebuild may have retained commits that the main poll had not reached.
		if last := len(p.retained) - 1; last >= 0 && commit.Position <= p.retained[last].Position {
			continue
		}
		isUseful := !p.needsCopy() && len(p.pending)+len(p.retained) < s.config.MaxPendingCommits
		if record := s.prepared.findRecord(commit.Attempt, p.id); record != nil && (record.address < p.acknowledgedEnd || isUseful) {
			p.retained = append(p.retained, locatedCommit{commit, record.markCommitted()})
		}
	}
}

// locateCommit finds the record of a commit that is neither pending nor applied in p.
func (s *recordStore) locateCommit(p *partition, commit protocol.Commit) location {
	// A transferred record comes first, since it may replace a damaged one.
	if found := s.transferred.findSlot(commit.Position).location; found.servesPartition(p.id) {
		return found
	}
	if record := s.prepared.findRecord(commit.Attempt, p.id); record != nil {
		return record.markCommitted()
	}
	if index, found := searchCommits(p.retained, commit.Position); found {
		return p.retained[index].location
	}
	return location{}
}

// ensureLocated reports whether the node has the record of commit, which may
// have arrived after the commit.
func (s *recordStore) ensureLocated(p *partition, commit *locatedCommit) bool {
	if commit.Position == p.unreadablePosition && s.now < p.unreadableUntil && (commit.location.isMissing() || s.log.FindInTail(commit.location.address, 1) == nil) {
		return false
	}
	if commit.location.isMissing() {
		commit.location = s.locateCommit(p, commit.Commit)
	}
	return !commit.location.isMissing()
}

// lacksRecord reports whether the record of commit has to come from a peer.
func (s *recordStore) lacksRecord(p *partition, commit *locatedCommit) bool {
	return !s.ensureLocated(p, commit) && commit.location.isMissing()
}

// startSummaries parses the newly logged records once there are minCount of them.
func (s *recordStore) startSummaries(minCount int) {
	count := s.summaries.GetQueuedCount()
	if count < minCount || s.isSummarizing {
		return
	}
	job := s.summaries.StartJob()
	if count < s.config.MinBackgroundWork {
		job.Run()
		s.summaries.FinishJob(job)
		return
	}
	s.isSummarizing = true
	s.env.RunInBackground(job.Run, func() {
		s.isSummarizing = false
		s.summaries.FinishJob(job)
	})
}
