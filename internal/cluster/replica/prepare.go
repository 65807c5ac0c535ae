package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

const (
	// maxWaitingPrepares bounds the batches that wait for an fsync. Further ones are refused.
	maxWaitingPrepares = 64 << 10
	// diskFullRetryDelay is the pause after a write that found no space.
	diskFullRetryDelay = 200 * time.Millisecond
)

// writeState tracks what waits for the log to become durable.
type writeState struct {
	// prepares and callbacks are sorted by logEnd.
	prepares  []waitingPrepare
	callbacks []durabilityCallback
	// startAddress separates the entries of this process start from replayed ones.
	startAddress uint64
	// outOfSpace is set from a write that found no space until one succeeds.
	outOfSpace bool
	// freeBytes is the free disk space that was last measured.
	freeBytes uint64
	retryAt   time.Duration
	// hasReserve is set once this process start has created the reserve file.
	hasReserve bool
	// transferEnd is the log address at which transfers stop while space is short.
	transferEnd uint64
}

type waitingPrepare struct {
	logEnd  uint64
	gateway protocol.Address
	id      uint64
	// reply, if set, takes the acknowledgment.
	reply *replyBuilder
}

type durabilityCallback struct {
	logEnd uint64
	run    func()
}

func (r *Replica) handlePrepareBatch(from protocol.Address, batch *protocol.PrepareBatch) {
	gateway := batch.GetGateway(from)
	// The targets can form a quorum even if this node refuses the batch.
	for _, target := range batch.ForwardTo {
		r.env.Send(protocol.Address{Node: target.Node, Actor: protocol.ActorReplica},
			&protocol.PrepareBatch{ID: target.ID, Lease: batch.Lease, Records: batch.Records, Gateway: gateway})
	}
	if status := r.admitPrepare(batch); status != protocol.PrepareStored {
		r.env.Send(gateway, &protocol.PrepareReply{ID: batch.ID, Status: status})
		return
	}
	waiting := waitingPrepare{gateway: gateway, id: batch.ID}
	if len(batch.Records) == 0 {
		r.acknowledgePrepares([]waitingPrepare{waiting})
		return
	}
	watermark := r.prepared.getWatermark(batch.Lease)
	for _, record := range batch.Records {
		if record.Sequence < watermark {
			r.env.Probe("replica.prepare_after_fence")
			continue
		}
		attempt := protocol.AttemptID{Lease: batch.Lease, Sequence: record.Sequence}
		if slot := r.prepared.reserveSlot(attempt, record.Record.GetKind()); slot.isMissing() {
			slot.setLocation(r.appendRecord(attempt, record.Record), r.now)
		}
	}
	waiting.logEnd = r.log.GetEnd()
	r.writes.prepares = append(r.writes.prepares, waiting)
	// A resend may be durable already.
	r.releaseDurable()
}

func (r *Replica) admitPrepare(batch *protocol.PrepareBatch) protocol.PrepareStatus {
	switch {
	case r.view == nil:
		return protocol.PrepareNotReady
	case len(batch.Records) == 0:
		return protocol.PrepareStored
	case r.isDiskFull():
		r.env.Probe("replica.prepare_refused_disk_full")
		return protocol.PrepareDiskFull
	case r.isFarBehind():
		r.env.Probe("replica.prepare_refused_copying")
		return protocol.PrepareNotReady
	case r.isLogBacklogged() || len(r.writes.prepares) >= maxWaitingPrepares:
		r.env.Probe("replica.prepare_refused_write_backlog")
		return protocol.PrepareOverloaded
	case r.feed.head > r.feed.cursor+r.config.MaxFeedLag || r.prepared.countSlots() >= r.config.MaxPreparedRecords:
		r.env.Probe("replica.prepare_refused_feed_lag")
		return protocol.PrepareOverloaded
	default:
		return protocol.PrepareStored
	}
}

// isFarBehind reports whether every hosted partition has a gap. No acknowledgment
// would count, and the copy brings the record, so logging a prepare would be wasted.
func (r *Replica) isFarBehind() bool {
	return len(r.hosted) > 0 && !slices.ContainsFunc(r.hosted, func(p *partition) bool { return !p.needsCopy() })
}

func (r *Replica) isDiskFull() bool {
	return r.writes.outOfSpace || r.writes.freeBytes < r.config.MinFreeBytes
}

func (r *Replica) isLogBacklogged() bool {
	return r.log.GetEnd()-r.log.GetDurableEnd() >= r.config.MaxUnsyncedBytes
}

func (r *Replica) acknowledgePrepares(prepares []waitingPrepare) {
	ready := make(protocol.PartitionSet, 0, protocol.MaxPartitionCount/64)
	for _, p := range r.hosted {
		if p.isReplica && r.isCurrent(p) {
			ready.Add(p.id)
			p.acknowledgedEnd = r.log.GetDurableEnd()
		}
	}
	if !slices.Equal(ready, r.ready) {
		r.ready = slices.Clone(ready)
	}
	for _, prepare := range prepares {
		r.replies.addAcknowledgment(prepare, &protocol.PrepareReply{ID: prepare.id, Incarnation: r.view.Incarnation, Ready: r.ready})
	}
}

// startWrite starts a group write unless one is running.
func (r *Replica) startWrite() {
	if r.now < r.writes.retryAt || r.failed {
		return
	}
	if write := r.log.StartWrite(); write != nil {
		startedAt := r.now
		r.env.RunInBackground(write.Run, func() {
			if len(r.writes.prepares) > 0 {
				r.budget.recordWrite(r.env.Now()-startedAt, r.env.Now())
			}
			r.finishWrite(write)
		})
		r.startSummaries(1)
	}
}

func (r *Replica) finishWrite(write *recordlog.Write) {
	err := r.log.FinishWrite(write)
	r.writes.outOfSpace = errors.Is(err, recordlog.ErrDiskFull)
	switch {
	case r.writes.outOfSpace:
		r.env.Probe("replica.write_out_of_space")
		r.releaseReserve()
		r.writes.retryAt = r.env.Now() + diskFullRetryDelay
		for _, prepare := range r.writes.prepares {
			r.env.Send(prepare.gateway, &protocol.PrepareReply{ID: prepare.id, Status: protocol.PrepareDiskFull})
		}
		r.writes.prepares = nil
	case err != nil:
		r.handleWriteError(err)
		r.writes.retryAt = r.env.Now() + diskFullRetryDelay
	default:
		r.releaseDurable()
	}
}

// runWhenDurable calls run once everything that is in the log now is durable.
func (r *Replica) runWhenDurable(run func()) {
	if r.log.GetEnd() == r.log.GetDurableEnd() {
		run()
		return
	}
	r.writes.callbacks = append(r.writes.callbacks, durabilityCallback{logEnd: r.log.GetEnd(), run: run})
}

func (r *Replica) releaseDurable() {
	writes, durableEnd, count := &r.writes, r.log.GetDurableEnd(), 0
	for len(writes.callbacks) > 0 && writes.callbacks[0].logEnd <= durableEnd {
		run := writes.callbacks[0].run
		writes.callbacks = slices.Delete(writes.callbacks, 0, 1)
		run()
	}
	for count < len(writes.prepares) && writes.prepares[count].logEnd <= durableEnd {
		count++
	}
	if count > 0 {
		r.acknowledgePrepares(writes.prepares[:count])
		writes.prepares = slices.Delete(writes.prepares, 0, count)
	}
}

// applyFences settles the fenced attempts. It runs after the partitions have
// consumed the frame that carried the fences, so each fenced record that a
// partition needs is marked.
func (r *Replica) applyFences() {
	fences := r.feed.fences
	r.feed.fences = nil
	if fences == nil || fences.Index < r.prepared.fences.Index {
		return
	}
	// A newer map may assign this node a partition that needs these records. The node has
	// acknowledged nothing for that partition, so waiting only saves a fetch. The wait is
	// bounded because followers serve fences, but only the leader publishes maps.
	if fences.MapVersion <= r.view.Map.Version {
		r.feed.mapCurrentAt = r.now
	} else if r.now-r.feed.mapCurrentAt < fenceMapTimeout {
		return
	}
	hasDropped := false
	r.prepared.removeFenced(fences, func(record *preparedRecord) {
		// An index may refer to a replayed record without having marked it.
		if !record.isCommitted && record.address >= r.writes.startAddress {
			r.log.Discard(record.getEntry())
			hasDropped = true
		}
	})
	if hasDropped {
		r.env.Probe("replica.fence_dropped_records")
	}
}
