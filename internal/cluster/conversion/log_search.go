package conversion

import (
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// The log below the checkpoint may hold what a partition lacks: the applied batches that replace a lost run, and entries that
// a start of an earlier release has skipped (journal/bug-skipped-entries-stay-unreachable.md). Unless each partition has
// all that the sequencer has committed, all segments are therefore searched for batches, and for the records of the feed's commits.

// logSearch is the state of that search.
type logSearch struct {
	// The feed is known through feedPosition, and needed through feedEnd.
	feedPosition, feedEnd uint64
	// committed has the attempts of the feed that a partition has not applied, and for each the partitions of the blocks that have its row.
	committed map[protocol.AttemptID][]protocol.PartitionSet
	// segments has the bases of those that remain to be searched.
	segments []uint64
	// isSearchNeeded is set once a partition is known to lack something.
	isSearchNeeded bool
}

func (s *source) startSearch() {
	s.closeApparentGaps()
	s.feedEnd, s.committed = s.clusterMap.FindNode(s.node).StartPosition, map[protocol.AttemptID][]protocol.PartitionSet{}
	s.feedPosition, s.isSearchNeeded = s.feedEnd, slices.ContainsFunc(s.partitions, (*partitionSource).hasGap)
	for _, p := range s.partitions {
		s.feedPosition = min(s.feedPosition, p.listed.getEnd())
	}
	for base, found := s.log.FindEarlierSegment(0); found; base, found = s.log.FindEarlierSegment(base + 1) {
		s.segments = append(s.segments, base)
	}
}

// addFrame takes the answer to a poll after feedPosition.
func (s *source) addFrame(frame *protocol.FeedFrame) {
	for _, part := range frame.Partitions {
		p := s.byID[part.Partition]
		if part.Trimmed > p.listed.getEnd() {
			if s.isSearchNeeded, p.trimmed = true, part.Trimmed; s.unreplicated.Contains(p.id) {
				p.expectedEnd = max(p.expectedEnd, part.Trimmed)
			}
		}
		for _, commit := range part.Commits.Decode() {
			if commit.Position > p.listed.getEnd() {
				s.isSearchNeeded, s.committed[commit.Attempt], p.feedCommits = true, nil, append(p.feedCommits, commit)
			}
		}
	}
	s.feedPosition = max(s.feedPosition, frame.To)
}

func (s *source) isCommitted(attempt protocol.AttemptID) bool {
	_, found := s.committed[attempt]
	return found
}

// recordConvertedRows takes a block of unapplied records.
func (s *source) recordConvertedRows(block format.Block) error {
	var columns format.Columns
	err := block.Decode(&columns)
	for _, row := range columns.Rows {
		if attempt := (protocol.AttemptID{Lease: protocol.LeaseID(columns.Lease), Sequence: row.Sequence}); s.isCommitted(attempt) {
			s.committed[attempt] = append(s.committed[attempt], slices.Clone(columns.Partitions))
		}
	}
	return err
}

// findMissingCommit returns an error if the new files lack anything that the sequencer has committed to p beyond its listed ranges.
func (s *source) findMissingCommit(p *partitionSource) error {
	end := p.listed.getEnd()
	if p.trimmed > end {
		return fmt.Errorf("the log lacks the records of partition %d that follow position %d", p.id, end)
	}
	for _, commit := range p.feedCommits {
		if commit.Position > end && !slices.ContainsFunc(s.committed[commit.Attempt], func(covered protocol.PartitionSet) bool { return covered.Contains(p.id) }) {
			return fmt.Errorf("the record of partition %d at position %d is missing or damaged", p.id, commit.Position)
		}
	}
	return nil
}

// searchSegments searches a few more.
func (s *source) searchSegments() error {
	count := min(len(s.segments), max(s.CoreCount, 1), maxBatchesPerStep)
	ranges, records, log := make([][]appliedRange, count), make([][]location, count), s.log.NewSnapshot()
	err := s.runTasks(count, func(index int) error {
		err := log.ScanSegment(s.segments[index], func(entry recordlog.Entry) {
			if record, isRecord := locateRecord(entry); isRecord && s.isCommitted(decodeAttempt(entry.Payload)) {
				records[index] = append(records[index], record)
			} else if batch := decodeBatch(entry); batch != nil {
				ranges[index] = append(ranges[index], slices.DeleteFunc(batch.ranges, func(applied appliedRange) bool {
					p := s.findPartition(applied.partition)
					return p == nil || applied.through <= p.listed.getCompleteEnd()
				})...)
			}
		})
		if isDamage(err) {
			return nil
		}
		return err
	})
	s.segments, s.unapplied = s.segments[count:], append(s.unapplied, slices.Concat(records...)...)
	s.sortUnapplied()
	s.addRanges(slices.Concat(ranges...))
	s.log.CloseIdleFiles()
	return err
}
