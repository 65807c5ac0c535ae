package replica

import "time"

const (
	// One scrub step verifies this much of one partition.
	scrubRecordCount = 512
	scrubRecordBytes = 2 << 20
	scrubIndexBytes  = 1 << 20
)

// scrubState cycles through the partitions, verifying their records and indexes on disk.
type scrubState struct {
	dueAt     time.Duration
	isRunning bool
	cursor    int
}

func (r *Replica) startScrubStep() {
	scrub := &r.scrub
	if scrub.isRunning || len(r.hosted) == 0 || !r.isDue(&scrub.dueAt, r.config.ScrubInterval) {
		return
	}
	scrub.cursor = (scrub.cursor + 1) % len(r.hosted)
	p := r.hosted[scrub.cursor]
	scrub.isRunning = true
	p.runWhenIdle(func() { r.scrubPartition(p) })
}

func (r *Replica) scrubPartition(p *partition) {
	if r.scrub.isRunning = false; !p.canServe() {
		return
	}
	r.startIndexJob(p, p.index.PlanScrub(scrubIndexBytes), &r.maintenance.merges)
	listed, _ := r.listApplied(p, p.scrubbed, p.durable, scrubRecordCount+1)
	commits := limitCommits(listed, scrubRecordCount, scrubRecordBytes)
	p.scrubbed = 0
	if len(commits) < len(listed) {
		p.scrubbed = commits[len(commits)-1].Position
	}
	if len(commits) > 0 {
		r.scrubRecords(p, commits)
	}
}

func (r *Replica) scrubRecords(p *partition, commits []locatedCommit) {
	var damagedPositions []uint64
	log := r.log.NewDiskReader()
	r.scrub.isRunning = true
	r.env.RunInBackground(func() {
		for _, commit := range commits {
			if _, err := log.ReadEntry(commit.location.getEntry()); err != nil {
				damagedPositions = append(damagedPositions, commit.Position)
			}
		}
	}, func() {
		r.scrub.isRunning = false
		if r.findPartition(p.id) != p {
			return
		}
		for _, position := range damagedPositions {
			r.queueRepair(p, position)
		}
	})
}
