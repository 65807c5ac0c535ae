package replica

import "github.com/wildgate/tagstore/internal/cluster/protocol"

func (r *Replica) handleTransferReply(reply *protocol.TransferReply) {
	p := r.findPartition(reply.Partition)
	if p == nil || p.transfer.request == nil || p.transfer.id != reply.ID {
		return
	}
	transfer := &p.transfer
	r.transferred.prefetchSlots(reply.Records)
	var progressed bool
	if _, isCopy := transfer.request.(*protocol.CopyRequest); p.damage != nil {
		p.canRebuild = reply.Durable >= p.index.GetLastPosition()
		progressed = p.canRebuild
	} else if isCopy {
		progressed = r.storeCopy(p, reply)
	} else {
		progressed = r.storeFetched(p, reply.Records)
	}
	r.markRequested(transfer.request, 0)
	transfer.request = nil
	if progressed {
		transfer.dueAt, transfer.failureCount = r.now, 0
	} else {
		transfer.dueAt = r.now + transfer.getBackoff(minTransferRetryDelay)
		transfer.recordFailure()
	}
}

// storeCopy queues copied records like commits from the feed. Nothing is
// replaced, so the prepares that this node acknowledged stay.
func (r *Replica) storeCopy(p *partition, reply *protocol.TransferReply) (progressed bool) {
	if reply.Covered <= p.listed {
		return false
	}
	p.transfer.lastCopy = copySize{positionCount: reply.Covered - p.listed}
	for _, record := range reply.Records {
		p.transfer.lastCopy.byteCount += len(record.Record)
		switch {
		case record.Commit.Position <= p.listed:
		case len(record.Record) == 0:
			p.pending = append(p.pending, locatedCommit{record.Commit, r.locateCommit(p, record.Commit)})
		default:
			p.pending = append(p.pending, locatedCommit{record.Commit, r.storeRecord(p, record)})
		}
	}
	p.listed, p.transfer.copiedPosition = reply.Covered, reply.Covered
	return true
}

// storeFetched reports progress only if the record that blocks p has arrived,
// so that a peer that has only later records is not asked for ever.
func (r *Replica) storeFetched(p *partition, records []protocol.CommittedRecord) (progressed bool) {
	for _, record := range records {
		if index, found := searchCommits(p.pending, record.Commit.Position); !found {
			r.repairRecord(p, record)
		} else if p.pending[index].location.isMissing() {
			p.pending[index].location = r.storeRecord(p, record)
		}
	}
	return len(records) > 0 && !p.isMissingRecord()
}

// storeRecord logs a transferred record unless the log has an intact copy.
func (r *Replica) storeRecord(p *partition, record protocol.CommittedRecord) location {
	if found := r.locateCommit(p, record.Commit); !found.isMissing() {
		if _, err := r.log.ReadEntry(found.getEntry()); err == nil {
			return found
		}
	}
	stored := r.appendRecord(record.Commit.Attempt, record.Record)
	r.transferred.setSlot(transferCacheSlot{position: record.Commit.Position, location: stored})
	return stored
}
