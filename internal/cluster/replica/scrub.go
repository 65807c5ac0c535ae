package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/index"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

const (
	// One scrub step verifies this much of one partition.
	scrubRecordCount = 512
	scrubRecordBytes = 2 << 20
	scrubIndexBytes  = 1 << 20
	// While the log grows faster than busyLogBytesPerSecond, only one in busyScrubDivisor steps runs.
	busyLogBytesPerSecond = 8 << 20
	busyScrubDivisor      = 8
	// maxRebuildDelay bounds the wait of a damaged partition for the inspection of the others.
	maxRebuildDelay = 2 * time.Second
)

// scrubber cycles through the partitions, verifying their records and indexes
// on the device. A partition repeats a step whose reads failed.
type scrubber struct {
	*nodeState
	diskErrors *diskErrorReporter

	dueAt     time.Duration
	isRunning bool
	cursor    int
	// retryCursor cycles through the partitions that repeat a step.
	retryCursor int
	isRetryStep bool
	// logEnd is the end of the log when the latest of dueCount steps was due.
	logEnd   uint64
	dueCount int
	// urgentStepCount steps follow each other without a pause. Rebuilds wait for them, but not beyond rebuildDueAt.
	urgentStepCount int
	rebuildDueAt    time.Duration
	// suspectLogEnd is the end of the log when damage was last found. The applied batches
	// below it may be damaged too, and no peer can repair them, so replay must not need them.
	suspectLogEnd uint64
}

// startInspection scrubs every partition at once, from position unless that is 0. One fault, such as
// a lost segment, usually damages many partitions, and only those that are rebuilt together share their copies.
func (s *scrubber) startInspection(partitions []*partition, position uint64, now time.Duration) {
	s.urgentStepCount, s.rebuildDueAt = len(partitions), now+maxRebuildDelay
	for _, p := range partitions {
		if position != 0 {
			p.scrubbed = position - 1
		}
	}
}

// canStartRebuilds is false while further partitions may turn out to need a rebuild.
func (s *scrubber) canStartRebuilds(partitions []*partition, now time.Duration) bool {
	isUndecided := func(p *partition) bool { return p.mayLackRecords() && !p.canRebuild }
	return now >= s.rebuildDueAt || s.urgentStepCount == 0 && !s.isRunning && !slices.ContainsFunc(partitions, isUndecided)
}

func (s *scrubber) isStepDue() bool {
	if !s.isDue(&s.dueAt, s.config.ScrubInterval) {
		return false
	}
	isBusy := float64(s.log.GetEnd()-s.logEnd) > busyLogBytesPerSecond*s.config.ScrubInterval.Seconds()
	s.logEnd, s.dueCount = s.log.GetEnd(), s.dueCount+1
	return !isBusy || s.dueCount%busyScrubDivisor == 1
}

func (s *scrubber) startScrubStep() {
	if s.isRunning || len(s.hosted) == 0 || s.urgentStepCount == 0 && !s.isStepDue() {
		return
	}
	p := s.selectPartition()
	s.isRunning = true
	p.runWhenIdle(func() { s.scrubPartition(p) })
}

// selectPartition gives every second step to the partitions whose latest step met a device error, since those keep the node from being ready.
func (s *scrubber) selectPartition() *partition {
	if s.isRetryStep = !s.isRetryStep && s.urgentStepCount == 0; s.isRetryStep {
		for range s.hosted {
			if s.retryCursor = (s.retryCursor + 1) % len(s.hosted); s.hosted[s.retryCursor].hasScrubFailure() {
				return s.hosted[s.retryCursor]
			}
		}
	}
	s.urgentStepCount = max(s.urgentStepCount-1, 0)
	s.cursor = (s.cursor + 1) % len(s.hosted)
	return s.hosted[s.cursor]
}

func (p *partition) hasScrubFailure() bool {
	return p.indexScrubFailure.isPending() || p.recordScrubFailure.isPending()
}

func (s *scrubber) scrubPartition(p *partition) {
	if s.isRunning = false; !p.canServe() {
		return
	}
	s.scrubIndex(p)
	listed, isListed := s.listApplied(p, p.scrubbed, p.durable, scrubRecordCount+1)
	commits := limitCommits(listed, scrubRecordCount, scrubRecordBytes)
	if len(commits) < len(listed) {
		s.scrubRecords(p, commits, commits[len(commits)-1].Position)
	} else if len(commits) > 0 {
		s.scrubRecords(p, commits, 0)
	} else if isListed {
		// An inspection has moved the cursor beyond the last record.
		p.scrubbed = 0
	}
}

// moveScrubToFailure makes the scrub repeat the failed read of a lookup, unless it already repeats another.
func (s *scrubber) moveScrubToFailure(p *partition, failed *index.LogReadError) {
	if p.recordScrubFailure.isPending() {
		return
	}
	// The scrub of the index reports any error.
	if record, found, err := p.index.FindRecord(failed.Position); err == nil && found {
		p.scrubbed, p.recordScrubFailure.deadline = record.Position-1, s.now+deviceFailureTimeout
	}
}

func (s *scrubber) scrubIndex(p *partition) {
	job := p.index.PlanScrub(scrubIndexBytes)
	if job == nil {
		return
	}
	s.env.RunInBackground(job.Run, func() {
		p.runWhenIdle(func() {
			if err := p.indexScrubFailure.escalateError(p.index.InstallJob(job), s.now); err != nil && s.findPartition(p.id) == p {
				s.recordDamage(p, err)
			}
		})
	})
}

// scrubRecords verifies the records of commits, and then sets p.scrubbed to next.
func (s *scrubber) scrubRecords(p *partition, commits []locatedCommit, next uint64) {
	var results []recordlog.BatchedRead
	log := s.log.NewDiskReader()
	s.isRunning = true
	s.env.RunInBackground(func() {
		defer log.Close()
		results = readEntries(log, commits)
		for index := range results {
			if read := &results[index]; read.Err == nil {
				_, read.Err = verifyRecord(log, commits[index].location, read.Buffer)
			}
		}
	}, func() {
		if s.isRunning = false; s.findPartition(p.id) == p {
			s.finishRecordScrub(p, commits, results, next)
		}
	})
}

func (s *scrubber) finishRecordScrub(p *partition, commits []locatedCommit, results []recordlog.BatchedRead, next uint64) {
	var readFailure error
	for _, read := range results {
		if errors.Is(read.Err, durablefs.ErrReadFailed) {
			readFailure = read.Err
		}
	}
	if errors.Is(p.recordScrubFailure.escalateError(readFailure, s.now), durablefs.ErrReadFailed) {
		s.diskErrors.reportDiskError(readFailure)
		return
	}
	p.scrubbed, p.recordScrubFailure = next, deviceFailure{}
	for index, read := range results {
		if read.Err != nil {
			s.queueRepair(p, commits[index].Position)
		} else if slot, isQueued := p.searchRepairs(commits[index].Position); isQueued && p.transfer.failureCount >= stuckFailureCount {
			// No peer has supplied the record, but its file is back.
			p.repairs = slices.Delete(p.repairs, slot, slot+1)
		}
	}
}
