package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/index"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// A pass of the scrub can take hours, but a lookup of each file shows a missing or truncated
// segment at once. Only the indexes know which records it held, so each partition then
// compares all its addresses with the remaining files. The node is not ready meanwhile.

// segmentCheckRecordCount is the number of addresses that one step compares.
const segmentCheckRecordCount = 16 << 10

// segmentCheck holds the positions (after, through] of a partition whose records may lie in a lost segment.
type segmentCheck struct {
	after, through uint64
	failure        deviceFailure
}

// segmentChecker finds lost segments, and queues the repair of their records.
type segmentChecker struct {
	*nodeState
	records    *recordStore
	scrub      *scrubber
	search     *logSearcher
	diskErrors *diskErrorReporter

	stepDueAt  time.Duration
	isChecking bool
	// incomplete is the result of the latest listing.
	incomplete []recordlog.SegmentSize
	// uncheckedLogEnd, unless 0, bounds the addresses of records that the latest checks omit, because they were not applied yet.
	uncheckedLogEnd uint64
	// mayLackUnappliedRecords is set until those records have been read without an error, or the checks cover them.
	mayLackUnappliedRecords bool
	// verificationCount identifies the latest call of verifyUnappliedRecords.
	verificationCount int
}

func (p *partition) needsSegmentCheck() bool { return p.segmentCheck != nil }

// compareWithCheckpoint runs once after the replay.
func (s *segmentChecker) compareWithCheckpoint(stored *checkpoint) {
	switch base, isLost := s.log.FindLostSegment(stored.segments.sizes); {
	case isLost:
		s.env.Logger().Error("a segment of the record log is missing or truncated", "address", base)
		s.restartChecks()
	case stored.segments.needsCheck:
		s.restartChecks()
	default:
		s.checkRecentFlushes(stored)
	}
}

// checkRecentFlushes covers the segments that are newer than stored, whose flushed records the replay has skipped.
// It covers all segments if stored lists none, as before data format 5.
func (s *segmentChecker) checkRecentFlushes(stored *checkpoint) {
	checkpointed := make(map[protocol.PartitionID]uint64, len(stored.applied))
	for _, applied := range stored.applied {
		checkpointed[applied.partition] = applied.through
	}
	for _, p := range s.hosted {
		after, through := checkpointed[p.id], p.index.GetFlushedPosition()
		// A rebuild after the checkpoint has given the earlier records new addresses too.
		if record, _, err := p.index.FindRecord(after); err != nil || record.Address >= stored.logEnd || len(stored.segments.sizes) == 0 {
			after = 0
		}
		if after < through {
			p.segmentCheck = &segmentCheck{after: after, through: through}
		}
	}
}

func (s *segmentChecker) restartChecks() {
	for _, p := range s.hosted {
		if p.lastPosition > 0 {
			p.segmentCheck = &segmentCheck{through: p.lastPosition}
		}
	}
}

func (s *segmentChecker) advanceSegmentChecks() {
	index := slices.IndexFunc(s.hosted, (*partition).canCheckSegments)
	if index >= 0 && !s.isChecking && s.now >= s.stepDueAt {
		p := s.hosted[index]
		s.isChecking = true
		p.runWhenIdle(func() { s.startCheckStep(p) })
	}
}

// handleListing takes a result of ListIncompleteSegments.
func (s *segmentChecker) handleListing(incomplete []recordlog.SegmentSize, err error) {
	if err != nil {
		s.diskErrors.reportDiskError(durablefs.NewReadFailure(err))
	}
	s.log.RequestRestore(incomplete)
	if slices.Equal(incomplete, s.incomplete) {
		if !slices.ContainsFunc(s.hosted, (*partition).mayLackRecords) {
			s.finishChecks()
		}
		return
	}
	if len(incomplete) > 0 {
		s.env.Logger().Error("segments of the record log were removed, truncated or put back", "count", len(incomplete), "first_address", incomplete[0].Base)
		s.restartChecks()
		s.search.cancelSearch()
		for _, p := range s.hosted {
			s.reconsiderDamage(p)
		}
		s.records.transferred.minAddress = s.log.GetEnd()
		if unapplied := s.listUnappliedRecords(s.log.GetEnd()); len(unapplied) > 0 {
			s.uncheckedLogEnd = s.log.GetEnd()
			s.verifyUnappliedRecords(unapplied)
		}
	}
	s.incomplete = incomplete
}

// reconsiderDamage follows restartChecks, because a file may be back. The check queues
// each dropped repair again if its record is still unreadable, and that repair fails again.
func (s *segmentChecker) reconsiderDamage(p *partition) {
	if p.canRebuild {
		return
	}
	p.repairs = slices.DeleteFunc(p.repairs, func(record index.RecordLocation) bool { return s.log.IsInSuspectSegment(record.Address) })
	if p.searchedPosition = 0; errors.Is(p.damage, errRepairFailed) {
		p.damage = nil
	}
}

// finishChecks requires that no partition may lack an applied record. The others may have been
// applied from memory meanwhile, so the checks are repeated once all of them are applied or dropped.
func (s *segmentChecker) finishChecks() {
	if s.uncheckedLogEnd == 0 {
		s.log.ClearLosses(s.incomplete)
	} else if len(s.listUnappliedRecords(s.uncheckedLogEnd)) == 0 {
		s.uncheckedLogEnd, s.mayLackUnappliedRecords = 0, false
		s.restartChecks()
	}
}

// listUnappliedRecords returns the records below logEnd. Those that are only prepared have no Commit.
func (s *segmentChecker) listUnappliedRecords(logEnd uint64) (unapplied []locatedCommit) {
	addRecords := func(commits ...locatedCommit) {
		for _, commit := range commits {
			if !commit.location.isMissing() && commit.location.address < logEnd {
				unapplied = append(unapplied, commit)
			}
		}
	}
	for _, record := range s.records.prepared.listRecords() {
		addRecords(locatedCommit{location: record.location})
	}
	for _, p := range s.hosted {
		addRecords(p.pending...)
		addRecords(p.retained...)
	}
	return unapplied
}

// verifyUnappliedRecords decides only the readiness, because a record cannot be repaired before it is applied.
func (s *segmentChecker) verifyUnappliedRecords(unapplied []locatedCommit) {
	s.mayLackUnappliedRecords = true
	s.verificationCount++
	var unreadable []uint64
	log, verificationCount := s.log.NewDiskReader(), s.verificationCount
	s.env.RunInBackground(func() {
		defer log.Close()
		unreadable, _, _ = findLostRecords(log, unapplied)
	}, func() {
		if verificationCount == s.verificationCount && len(unreadable) == 0 {
			s.mayLackUnappliedRecords = false
		}
	})
}

// canCheckSegments is false during a repair, which may end in a rebuild that makes the check unnecessary.
func (p *partition) canCheckSegments() bool {
	return p.needsSegmentCheck() && !p.hasDamage() && p.durable >= p.segmentCheck.through
}

func (s *segmentChecker) startCheckStep(p *partition) {
	if s.isChecking = false; s.findPartition(p.id) != p || !p.canCheckSegments() {
		return
	}
	check := p.segmentCheck
	listed, isListed := s.scrub.listApplied(p, check.after, check.through, segmentCheckRecordCount)
	if !isListed {
		return
	}
	if len(listed) == 0 {
		p.segmentCheck = nil
		return
	}
	var unreadable []uint64
	var checkedPosition uint64
	var readFailure error
	log := s.log.NewDiskReader()
	s.isChecking = true
	s.env.RunInBackground(func() {
		defer log.Close()
		unreadable, checkedPosition, readFailure = findLostRecords(log, listed)
	}, func() {
		if s.isChecking = false; s.findPartition(p.id) != p || p.segmentCheck != check {
			return
		}
		if errors.Is(check.failure.escalateError(readFailure, s.now), durablefs.ErrReadFailed) {
			s.diskErrors.reportDiskError(readFailure)
			s.stepDueAt = s.now + unreadableRetryDelay
			return
		}
		// The step is repeated after these repairs.
		for _, position := range unreadable {
			s.scrub.queueRepair(p, position)
		}
		if len(unreadable) == 0 {
			check.after = checkedPosition
		}
	})
}

// findLostRecords returns the positions of the commits, up to checkedPosition, whose records neither a segment nor a patch holds.
// It overwrites commits, which must not be empty.
func findLostRecords(log *recordlog.Reader, commits []locatedCommit) (unreadable []uint64, checkedPosition uint64, readFailure error) {
	checkedPosition = commits[len(commits)-1].Position
	suspects := slices.DeleteFunc(commits, func(commit locatedCommit) bool {
		return log.IsWithinSegment(commit.location.address, int(commit.location.length))
	})
	for len(suspects) > 0 {
		batch := limitCommits(suspects, scrubRecordCount, scrubRecordBytes)
		for index, read := range readEntries(log, batch) {
			if read.Err == nil {
				_, read.Err = verifyRecord(log, batch[index].location, read.Buffer)
			}
			if read.Err != nil {
				unreadable = append(unreadable, batch[index].Position)
			}
			if errors.Is(read.Err, durablefs.ErrReadFailed) {
				readFailure = read.Err
			}
			if readFailure != nil || len(unreadable) == maxRepairs {
				return unreadable, batch[index].Position, readFailure
			}
		}
		suspects = suspects[len(batch):]
	}
	return unreadable, checkedPosition, nil
}
