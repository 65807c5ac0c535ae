package replica

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// maxWaitingPrepares bounds the batches that wait for an fsync. Further ones are refused.
	maxWaitingPrepares = 64 << 10
	// diskFullRetryDelay is the pause after a write that found no space.
	diskFullRetryDelay = 200 * time.Millisecond
)

func (r *Replica) handlePrepareBatch(gateway protocol.Address, batch *protocol.PrepareBatch) {
	if status := r.admitPrepare(batch); status != protocol.PrepareStored {
		r.env.Send(gateway, &protocol.PrepareReply{ID: batch.ID, Status: status})
		return
	}
	waiting := waitingPrepare{gateway: gateway, id: batch.ID}
	if len(batch.Records) == 0 {
		r.writes.acknowledgePrepares([]waitingPrepare{waiting})
		return
	}
	watermark, previousEnd := r.records.prepared.getWatermark(batch.Lease), r.log.GetEnd()
	for _, record := range batch.Records {
		if record.Sequence < watermark {
			r.env.Probe("replica.prepare_after_fence")
			continue
		}
		attempt := protocol.AttemptID{Lease: batch.Lease, Sequence: record.Sequence}
		if slot := r.records.prepared.reserveSlot(attempt, record.Record.GetKind()); slot.isMissing() {
			slot.setLocation(r.records.appendRecord(attempt, record.Record), r.now)
		}
	}
	if waiting.logEnd = r.log.GetEnd(); waiting.logEnd > previousEnd {
		r.writes.group.batchCount++
	}
	r.writes.prepares = append(r.writes.prepares, waiting)
	// A resend may be durable already.
	r.writes.releaseDurable()
}

func (r *Replica) admitPrepare(batch *protocol.PrepareBatch) protocol.PrepareStatus {
	switch {
	case r.view == nil:
		return protocol.PrepareNotReady
	case len(batch.Records) == 0:
		return protocol.PrepareStored
	case r.writes.isDiskFull():
		r.env.Probe("replica.prepare_refused_disk_full")
		return protocol.PrepareDiskFull
	case r.isFarBehind():
		r.env.Probe("replica.prepare_refused_copying")
		return protocol.PrepareNotReady
	case r.writes.isLogBacklogged() || len(r.writes.prepares) >= maxWaitingPrepares:
		r.env.Probe("replica.prepare_refused_write_backlog")
		return protocol.PrepareOverloaded
	case r.feed.head > r.feed.cursor+r.config.MaxFeedLag || r.records.prepared.recordCount >= r.config.MaxPreparedRecords:
		r.env.Probe("replica.prepare_refused_feed_lag")
		return protocol.PrepareOverloaded
	case r.records.largeBacklog.refusesBatch(batch):
		r.env.Probe("replica.prepare_refused_large_backlog")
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
