package blockstore

import (
	"errors"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
)

// mergeRetryDelay follows a merge that has found no space. Each attempt fills the disk for a moment.
const mergeRetryDelay = 10 * time.Second

// indexFaultState is the state with which an indexer outlasts the faults of its disk.
type indexFaultState struct {
	// unreadable is a read that the device has failed at every attempt. At unreadableUntil that counts as damage.
	unreadable                   *entryindex.ReadError
	unreadableUntil, rereadDueAt time.Duration
	// No job starts before retryAt, and no merge before mergeRetryAt.
	retryAt, mergeRetryAt    time.Duration
	scrubDueAt, passDueAt    time.Duration
	isScrubbing, isRereading bool
	// bounded is the checkpoint for which the replay was last bounded.
	bounded *checkpoint
}

// recordFailure takes the error of a lookup or a job.
func (x *indexer) recordFailure(err error) {
	if _, isDamage := errors.AsType[*entryindex.DamageError](err); isDamage {
		x.mayBeDamaged = true
		return
	}
	if failure, isRead := errors.AsType[*entryindex.ReadError](err); isRead && durablefs.IsDeviceError(err) && x.unreadable == nil {
		x.unreadable, x.unreadableUntil = failure, x.env.Now()+deviceFailureTimeout
	}
	x.reportDiskError(err)
}

func (x *indexer) recordJobFailure(job *entryindex.Job, err error) {
	switch now := x.env.Now(); {
	case job.IsMerge() && durablefs.IsOutOfSpace(err):
		x.mergeRetryAt = now + mergeRetryDelay
	case durablefs.IsOutOfSpace(err):
		x.reportWriteFailure(err)
		fallthrough
	default:
		x.retryAt = now + writeRetryDelay
	}
	x.recordFailure(err)
}

// maintainIndex starts the next step of the scrub, and repeats an unreadable read.
func (x *indexer) maintainIndex() {
	x.index.SuspendMerges(x.env.Now() < x.mergeRetryAt)
	if x.unreadable != nil && !x.isRereading && x.isDue(&x.rereadDueAt, deviceRetryInterval) {
		x.startReread()
	}
	if x.isScrubbing || !x.isDue(&x.scrubDueAt, x.config.ScrubInterval) {
		return
	}
	job := x.index.StartScrubJob()
	if job == nil {
		x.scrubDueAt = max(x.scrubDueAt, x.passDueAt)
		x.passDueAt = x.scrubDueAt + minPassSteps*x.config.ScrubInterval
		return
	}
	if x.isScrubbing = true; x.isBusy() {
		x.scrubDueAt += (busyScrubDivisor - 1) * x.config.ScrubInterval
	}
	x.env.RunInBackground(job.Run, func() {
		x.isScrubbing = false
		if err := x.index.FinishJob(job); err != nil {
			x.recordFailure(err)
		}
	})
}

func (x *indexer) startReread() {
	var err error
	failure := x.unreadable
	x.isRereading = true
	x.env.RunInBackground(func() { err = failure.Repeat(durablefs.DeviceFS{FS: x.config.FS}) }, func() {
		switch x.isRereading = false; {
		case !durablefs.IsDeviceError(err):
			x.unreadable = nil
		case x.env.Now() < x.unreadableUntil:
			x.reportDiskError(failure)
		default:
			x.env.Probe("blockstore.index_damaged")
			x.env.Logger().Error("the index is unreadable, and will be rebuilt from the log", "error", failure, "duration", deviceFailureTimeout)
			x.dropPartition(failure.Partition)
			x.unreadable, x.mayBeDamaged = nil, true
		}
	})
}

// boundReplay makes flushes due for the positions that lie more than Config.MaxReplayBytes before the end of the log of stored.
func (x *indexer) boundReplay(stored *checkpoint) {
	if x.bounded == stored {
		return
	}
	x.bounded = stored
	var byteCount, address uint64
	for _, size := range slices.Backward(stored.segments) {
		if byteCount += uint64(size.FileBytes); byteCount > x.config.MaxReplayBytes {
			break
		}
		address = size.Base
	}
	for index := 0; index < len(stored.chains) && byteCount > x.config.MaxReplayBytes; index++ {
		h := &stored.chains[index]
		for _, entry := range slices.Backward(slices.Concat(h.pages, h.spans)) {
			if entry.firstAddress < address {
				for id := range iteratePartitions(intersectSets(h.open.partitions, x.hosted)) {
					x.index.RequestFlushThrough(int(id), entry.through)
				}
				break
			}
		}
	}
}
