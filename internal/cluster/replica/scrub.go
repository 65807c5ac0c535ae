package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

const (
	// One scrub step verifies this much of one partition.
	scrubRecordCount = 512
	scrubRecordBytes = 2 << 20
	scrubIndexBytes  = 1 << 20
	// maxRebuildDelay bounds the wait of a damaged partition for the inspection of the others.
	maxRebuildDelay = 2 * time.Second
)

// scrubState cycles through the partitions, verifying their records and indexes
// on the device. A partition repeats a step whose reads failed.
type scrubState struct {
	dueAt     time.Duration
	isRunning bool
	cursor    int
	// urgentStepCount steps follow each other without a pause. Rebuilds wait for them, but not beyond rebuildDueAt.
	urgentStepCount int
	rebuildDueAt    time.Duration
}

// startInspection scrubs every partition at once, from position unless that is 0. One fault, such as
// a lost segment, usually damages many partitions, and only those that are rebuilt together share their copies.
func (s *scrubState) startInspection(partitions []*partition, position uint64, now time.Duration) {
	s.urgentStepCount, s.rebuildDueAt = len(partitions), now+maxRebuildDelay
	for _, p := range partitions {
		if position != 0 {
			p.scrubbed = position - 1
		}
	}
}

// canStartRebuilds is false while further partitions may turn out to need a rebuild.
func (s *scrubState) canStartRebuilds(partitions []*partition, now time.Duration) bool {
	isUndecided := func(p *partition) bool { return p.hasDamage() && !p.canRebuild }
	return now >= s.rebuildDueAt || s.urgentStepCount == 0 && !s.isRunning && !slices.ContainsFunc(partitions, isUndecided)
}

func (r *Replica) startScrubStep() {
	scrub := &r.scrub
	if scrub.isRunning || len(r.hosted) == 0 || scrub.urgentStepCount == 0 && !r.isDue(&scrub.dueAt, r.config.ScrubInterval) {
		return
	}
	scrub.urgentStepCount = max(scrub.urgentStepCount-1, 0)
	scrub.cursor = (scrub.cursor + 1) % len(r.hosted)
	p := r.hosted[scrub.cursor]
	scrub.isRunning = true
	p.runWhenIdle(func() { r.scrubPartition(p) })
}

func (r *Replica) scrubPartition(p *partition) {
	if r.scrub.isRunning = false; !p.canServe() {
		return
	}
	r.scrubIndex(p)
	listed, _ := r.listApplied(p, p.scrubbed, p.durable, scrubRecordCount+1)
	commits := limitCommits(listed, scrubRecordCount, scrubRecordBytes)
	if len(commits) < len(listed) {
		r.scrubRecords(p, commits, commits[len(commits)-1].Position)
	} else if len(commits) > 0 {
		r.scrubRecords(p, commits, 0)
	}
}

func (r *Replica) scrubIndex(p *partition) {
	job := p.index.PlanScrub(scrubIndexBytes)
	if job == nil {
		return
	}
	r.env.RunInBackground(job.Run, func() {
		p.runWhenIdle(func() {
			if err := p.indexScrubFailure.escalateError(p.index.InstallJob(job), r.now); err != nil && r.findPartition(p.id) == p {
				r.recordDamage(p, err)
			}
		})
	})
}

// scrubRecords verifies the records of commits, and then sets p.scrubbed to next.
func (r *Replica) scrubRecords(p *partition, commits []locatedCommit, next uint64) {
	var results []recordlog.BatchedRead
	log := r.log.NewDiskReader()
	r.scrub.isRunning = true
	r.env.RunInBackground(func() {
		defer log.Close()
		results = readEntries(log, commits)
		for index := range results {
			if read := &results[index]; read.Err == nil {
				_, read.Err = log.VerifyEntry(read.Address, read.Buffer)
			}
		}
	}, func() {
		if r.scrub.isRunning = false; r.findPartition(p.id) == p {
			r.finishRecordScrub(p, commits, results, next)
		}
	})
}

func (r *Replica) finishRecordScrub(p *partition, commits []locatedCommit, results []recordlog.BatchedRead, next uint64) {
	var readFailure error
	for _, read := range results {
		if errors.Is(read.Err, durablefs.ErrReadFailed) {
			readFailure = read.Err
		}
	}
	if errors.Is(p.recordScrubFailure.escalateError(readFailure, r.now), durablefs.ErrReadFailed) {
		r.reportDiskError(readFailure)
		return
	}
	p.scrubbed, p.recordScrubFailure = next, deviceFailure{}
	for index, read := range results {
		if read.Err != nil {
			r.queueRepair(p, commits[index].Position)
		}
	}
}
