package replica

import "github.com/wildgate/tagstore/internal/cluster/protocol"

func (r *Replica) handleTransferReply(peer protocol.NodeID, reply *protocol.TransferReply) {
	if peer == r.unresponsivePeer {
		r.unresponsivePeer = ""
	}
	for _, record := range reply.Records {
		r.transferredBytes += uint64(len(record.Record))
	}
	if reply.Copy != nil {
		r.handleCopyReply(reply)
	} else {
		r.handleFetchReply(reply)
	}
}

func (r *Replica) handleFetchReply(reply *protocol.TransferReply) {
	p := r.findPartition(reply.Partition)
	if p == nil || p.transfer.request == nil || p.transfer.id != reply.ID {
		return
	}
	transfer := &p.transfer
	r.transferred.prefetchSlots(reply.Records)
	var progressed bool
	if p.damage != nil {
		p.canRebuild = reply.Durable >= p.index.GetLastPosition()
		progressed = p.canRebuild
	} else {
		progressed = r.storeFetched(p, reply.Records)
	}
	r.endFetch(p)
	if progressed {
		transfer.dueAt, transfer.failureCount = r.now, 0
	} else {
		transfer.dueAt = r.now + transfer.getBackoff(minTransferRetryDelay)
		transfer.recordFailure()
	}
}

// storeFetched reports progress only if the record that blocks p has arrived,
// so that a peer that has only later records is not asked for ever.
func (r *Replica) storeFetched(p *partition, records []protocol.CommittedRecord) (progressed bool) {
	for _, record := range records {
		if index, found := searchCommits(p.pending, record.Commit.Position); found && p.pending[index].location.isMissing() {
			p.pending[index].location = r.storeRecord(p, record)
		}
	}
	r.repairRecords(p, records)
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
