package replica

import "github.com/wildgate/tagstore/internal/cluster/protocol"

func (r *Replica) handleTransferReply(peer protocol.NodeID, reply *protocol.TransferReply) {
	if peer == r.fetches.unresponsivePeer {
		r.fetches.unresponsivePeer = ""
	}
	for _, record := range reply.Records {
		r.transferredBytes += uint64(len(record.Record))
	}
	if reply.Copy != nil {
		r.copy.handleCopyReply(reply)
	} else {
		r.fetches.handleFetchReply(peer, reply)
	}
}

func (f *fetcher) handleFetchReply(peer protocol.NodeID, reply *protocol.TransferReply) {
	p := f.findPartition(reply.Partition)
	if p == nil || p.transfer.request == nil || p.transfer.id != reply.ID {
		return
	}
	if reply.DeferredBytes > 0 {
		f.confirmDeferredFetch(p, peer, reply)
		return
	}
	transfer := &p.transfer
	if transfer.isObsoleteReply(reply) {
		return
	}
	f.records.transferred.prefetchSlots(reply.Records)
	var progressed bool
	if p.damage != nil {
		p.canRebuild = reply.Durable >= p.index.GetLastPosition()
		progressed = p.canRebuild
	} else if f.writes.canLogFor(p, getLoggedBytes(reply.Records)) {
		progressed = f.storeFetched(p, reply.Records)
	} else {
		f.endFetch(p)
		transfer.dueAt = f.now + noSpaceRetryDelay
		return
	}
	f.endFetch(p)
	if progressed {
		transfer.dueAt, transfer.failureCount = f.now, 0
	} else {
		transfer.dueAt = f.now + transfer.getBackoff(minTransferRetryDelay)
		transfer.recordFailure()
	}
}

// storeFetched reports progress only if the record that blocks p has arrived,
// so that a peer that has only later records is not asked for ever.
func (f *fetcher) storeFetched(p *partition, records []protocol.CommittedRecord) (progressed bool) {
	for _, record := range records {
		if index, found := searchCommits(p.pending, record.Commit.Position); found && p.pending[index].location.isMissing() {
			p.pending[index].location = f.records.storeRecord(p, record)
		}
	}
	f.repairRecords(p, records)
	return len(records) > 0 && !p.isMissingRecord()
}
