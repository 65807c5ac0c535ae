package replica

import (
	"cmp"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/search"
)

// maxUnappliedCopyBytes is how far the log may grow beyond an unapplied record
// of a copying partition. It keeps that record in the summary and parse caches.
const maxUnappliedCopyBytes = 4 << 20

func (k *copier) handleCopyReply(reply *protocol.TransferReply) {
	for rangeIndex, c := range k.ranges {
		index := slices.IndexFunc(c.requests, func(request *copyRequest) bool { return request.id == reply.ID && request.isUnanswered() })
		if index < 0 {
			continue
		}
		request, result := c.requests[index], reply.Copy
		if request.deferredBytes = reply.DeferredBytes; request.deferredBytes > 0 {
			c.through = min(c.through, result.Covered)
			c.longRecordBytes += int(reply.DeferredBytes)
			return
		}
		if len(result.Refused) == 0 && result.Covered > c.after && len(result.Positions) == len(request.partitions) {
			if request.reply, c.through = reply, min(c.through, result.Covered); result.IsLogSlow {
				k.budget.recordSlowPeer(k.now)
			}
			return
		}
		if k.ranges = slices.Delete(k.ranges, rangeIndex, rangeIndex+1); !c.isAbandoned {
			k.env.Probe("replica.copy_refused")
			refused := slices.DeleteFunc(slices.Clone(request.partitions), func(p *partition) bool { return !slices.Contains(result.Refused, p.id) })
			k.failCopyRequest(c, request.peer, refused)
		}
		return
	}
}

func (k *copier) expireCopyRanges() {
	for _, c := range k.ranges {
		if c.isAbandoned || k.now < c.deadline || c.isAnswered() || c.needsConfirmation() {
			continue
		}
		k.env.Probe("replica.transfer_timeout")
		c.isAbandoned = true
		for _, request := range c.requests {
			if !request.isOutstanding() {
				continue
			}
			k.failCopyRequest(c, request.peer, request.partitions)
			// Otherwise each partition that the peer hosts would wait for a timeout of its own.
			for _, p := range k.hosted {
				if p.isCopying() {
					p.copy.avoidPeer(request.peer)
				}
			}
		}
	}
}

func (c *partitionCopy) avoidPeer(peer protocol.NodeID) {
	if !slices.Contains(c.failedPeers, peer) {
		c.failedPeers = append(c.failedPeers, peer)
	}
}

// failCopyRequest reacts to a peer that has not supplied the range failed for partitions.
func (k *copier) failCopyRequest(failed *copyRange, peer protocol.NodeID, partitions []*partition) {
	k.extraWindow = 0
	for _, p := range partitions {
		if failed.after >= p.trimmed {
			// The peer need not have applied these positions yet, and the feed has them.
			p.copy.end = min(p.copy.end, failed.after)
			continue
		}
		p.copy.avoidPeer(peer)
		if p.transfer.failureCount++; p.isIsolated() {
			p.copy.retryAt = k.now + p.transfer.getBackoff(minTransferRetryDelay)
		}
		// The later ranges of p at this peer would fail too, and must not count again.
		for _, c := range k.ranges {
			c.isAbandoned = c.isAbandoned || c.after >= failed.after && slices.ContainsFunc(c.requests, func(request *copyRequest) bool {
				return request.peer == peer && request.isUnanswered() && slices.Contains(request.partitions, p)
			})
		}
	}
}

func (k *copier) canStoreRange(c *copyRange) bool { return c.isAnswered() && k.canMembersAccept(c) }

// canMembersAccept reports whether all members of c have reached its start, and have no backlog.
func (k *copier) canMembersAccept(c *copyRange) bool {
	return !slices.ContainsFunc(c.members, func(p *partition) bool {
		return p.listed < c.after || len(p.pending) > k.config.MaxPendingCommits/2 ||
			len(p.pending) > 0 && k.log.GetEnd()-p.pending[0].location.address > maxUnappliedCopyBytes
	})
}

// admitRange reports whether the answered range c fits on the disk. If not, its
// learners pause, so that its replicas request the positions again without them.
func (k *copier) admitRange(c *copyRange) (isAdmitted bool) {
	var byteCount int64
	for _, request := range c.requests {
		byteCount += getLoggedBytes(request.reply.Records)
		for _, positions := range request.reply.Copy.Positions {
			byteCount += int64(len(positions)) * maxAppliedRecordBytes
		}
	}
	isAdmitted = true
	for _, p := range c.members {
		if !k.writes.canLogFor(p, byteCount) {
			p.copy.retryAt, isAdmitted = k.now+noSpaceRetryDelay, false
		}
	}
	return isAdmitted
}

// storeRange logs the records of the answered range c in position order, and queues them
// like commits from the feed. Nothing is replaced, so the prepares that this node acknowledged stay.
func (k *copier) storeRange(c *copyRange) {
	listed := slices.MinFunc(c.members, func(left, right *partition) int { return cmp.Compare(left.listed, right.listed) }).listed
	k.cacheRetained(c)
	records := c.mergeRecords()
	commits, byteCount := make([]locatedCommit, 0, len(records)), 0
	k.largestRecordBytes /= 2
	for _, record := range records {
		k.largestRecordBytes = max(k.largestRecordBytes, len(record.Record))
		if position := record.Commit.Position; position <= c.through {
			if byteCount += getTransferBytes(len(record.Record)); position > listed {
				commits = append(commits, locatedCommit{record.Commit, k.records.storeRecord(c.chooseMember(record.Record, k.view.Map.Hasher), record)})
			}
		}
	}
	for _, request := range c.requests {
		for index, p := range request.partitions {
			if p.appendCopied(request.reply.Copy.Positions[index], commits, c.through) {
				p.transfer.failureCount = 0
			} else {
				k.env.Logger().Error("peers disagree about the records of a partition", "partition", p.id, "after", c.after, "through", c.through)
				k.failCopyRequest(c, request.peer, []*partition{p})
			}
			if !p.isCopying() {
				p.copy.failedPeers = nil
			}
		}
	}
	if !c.isIsolated {
		k.density.recordRange(c.through-c.after, byteCount, k.config.MaxTransferBytes)
		k.extraWindow = min(k.extraWindow+1, maxCopyWindow-1)
	}
}

// chooseMember returns a member of c whose locations of the append have the kind of record.
func (c *copyRange) chooseMember(record protocol.Record, hasher protocol.Hasher) *partition {
	scope := record.GetScope(hasher)
	return c.members[max(0, slices.IndexFunc(c.members, func(p *partition) bool { return scope.Includes(p.id) }))]
}

// cacheRetained lets every member of c find the records that one of them has retained.
func (k *copier) cacheRetained(c *copyRange) {
	for _, p := range c.members {
		count, _ := searchCommits(p.retained, c.through+1)
		for _, commit := range p.retained[:count] {
			if k.records.transferred.findSlot(commit.Position).location.isMissing() {
				k.records.transferred.setSlot(transferCacheSlot{position: commit.Position, location: commit.location})
			}
		}
	}
}

// mergeRecords returns the records of all replies, sorted by position.
func (c *copyRange) mergeRecords() []protocol.CommittedRecord {
	if len(c.requests) == 1 {
		return c.requests[0].reply.Records
	}
	var records []protocol.CommittedRecord
	for _, request := range c.requests {
		records = append(records, request.reply.Records...)
	}
	slices.SortFunc(records, func(left, right protocol.CommittedRecord) int {
		return cmp.Compare(left.Commit.Position, right.Commit.Position)
	})
	return records
}

// appendCopied lists p up to through, where positions are those of its records.
// It changes nothing and returns false if commits lacks one of them.
func (p *partition) appendCopied(positions []uint64, commits []locatedCommit, through uint64) bool {
	pendingCount, index := len(p.pending), 0
	stride := len(commits) / max(len(positions), 1)
	for _, position := range positions {
		if position <= p.listed || position > through {
			continue
		}
		index = search.FindNear(index, len(commits), index+stride, func(index int) bool { return commits[index].Position >= position })
		// A split record and its key entry are adjacent.
		for index < len(commits) && commits[index].Position == position && !commits[index].location.servesPartition(p.id) {
			index++
		}
		if index == len(commits) || commits[index].Position != position {
			p.pending = p.pending[:pendingCount]
			return false
		}
		p.pending, index = append(p.pending, commits[index]), index+1
	}
	p.listed = max(p.listed, through)
	return true
}
