package replica

import (
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// A timeout cannot tell a lost reply from a long one on a slow link. If each resend produced the reply
// again, the duplicates would fill that link. So a peer defers a reply with a long record: it sends only
// that length, and the requester confirms by repeating the request without a limit. A resend has the limit
// again, and its deferral arrives behind the long reply, since both use one connection.

const (
	// unlimitedRecordBytes is the MaxRecordBytes of a confirmation.
	unlimitedRecordBytes = 0
	// maxResentRecordBytes is the MaxRecordBytes of a partition whose requests keep failing.
	maxResentRecordBytes = 16 << 10
)

func (n *nodeState) getMaxRecordBytes(isIsolated bool) uint32 {
	if isIsolated {
		return uint32(min(n.config.MaxTransferBytes, maxResentRecordBytes))
	}
	// A reply with shorter records may have this size too, and each confirmation costs a round trip.
	return uint32(copySizeFactor * n.config.MaxTransferBytes)
}

// getDeferredBytes returns the TransferReply.DeferredBytes of a reply with commits.
func getDeferredBytes(commits []locatedCommit, maxRecordBytes uint32) uint32 {
	for index := range commits {
		if length := commits[index].location.length; maxRecordBytes != unlimitedRecordBytes && length > maxRecordBytes {
			return length
		}
	}
	return 0
}

// needsConfirmation reports whether all peers of c have replied, and one has deferred.
func (c *copyRange) needsConfirmation() bool {
	return !c.isAnswered() && !slices.ContainsFunc(c.requests, (*copyRequest).isOutstanding)
}

// confirmDeferredRange confirms a range that no other precedes, or whose long records fit into the window with those before it.
func (k *copier) confirmDeferredRange() {
	outstandingBytes, windowBytes := 0, (k.extraWindow+1)*k.config.MaxTransferBytes
	index := slices.IndexFunc(k.ranges, func(c *copyRange) bool {
		outstandingBytes += c.longRecordBytes
		return c.needsConfirmation() && (k.canMembersAccept(c) || c.isActive && outstandingBytes <= windowBytes)
	})
	if index < 0 {
		return
	}
	c := k.ranges[index]
	k.ranges = slices.Delete(k.ranges, index, index+1)
	// Otherwise another range has supplied its start, which may be the long record.
	if slices.ContainsFunc(c.members, func(p *partition) bool { return p.listed <= c.after }) {
		k.ranges = slices.DeleteFunc(k.ranges, c.supersedeRange)
		c.isConfirmed, c.isAbandoned = true, false
		for _, request := range c.requests {
			request.deferredBytes = 0
		}
		k.sendRange(c, outstandingBytes)
	}
	k.updateCopyCursors()
}

// supersedeRange reports whether the confirmation of c removes other, an attempt at the same positions.
// A confirmed one outlasts maxCopyWindow such calls, because its reply may only be late.
func (c *copyRange) supersedeRange(other *copyRange) bool {
	if other.after != c.after || !slices.ContainsFunc(other.members, func(p *partition) bool { return slices.Contains(c.members, p) }) {
		return false
	}
	other.supersededCount++
	return !other.isConfirmed || other.supersededCount > maxCopyWindow
}

// confirmDeferredFetch keeps one long reply of each peer in transit.
func (f *fetcher) confirmDeferredFetch(p *partition, peer protocol.NodeID, deferral *protocol.TransferReply) {
	transfer := &p.transfer
	// The fetch of another partition may have supplied some records meanwhile.
	commits := slices.DeleteFunc(slices.Clone(transfer.request.Commits), func(commit protocol.Commit) bool {
		_, isDamaged := p.searchRepairs(commit.Position)
		index, isPending := searchCommits(p.pending, commit.Position)
		return !isDamaged && (!isPending || !f.records.lacksRecord(p, &p.pending[index]))
	})
	if len(commits) == 0 {
		f.endFetch(p)
		transfer.dueAt, transfer.failureCount = f.now, 0
		return
	}
	transfer.request.Commits = commits
	switch count := f.confirmationCounts[peer]; {
	case deferral.ConfirmationCount == count:
		f.confirmationCounts[peer]++
		f.sendFetchRequest(p, peer, unlimitedRecordBytes)
	case transfer.peer == peer && transfer.confirmationCount != count:
		// The next deferral follows the reply that another partition has confirmed meanwhile.
		f.sendFetchRequest(p, peer, f.getMaxRecordBytes(p.isIsolated()))
	default:
		return
	}
	transfer.dueAt = f.now + transfer.getTimeout(int(deferral.DeferredBytes))
}

// isObsoleteReply reports whether reply has only records that a deferral has removed from the request.
// It must not end the fetch, whose later reply may be in transit.
func (t *transferState) isObsoleteReply(reply *protocol.TransferReply) bool {
	return len(reply.Records) > 0 && !slices.ContainsFunc(reply.Records, func(record protocol.CommittedRecord) bool {
		return slices.ContainsFunc(t.request.Commits, func(commit protocol.Commit) bool { return commit.Position == record.Commit.Position })
	})
}

// confirmedRead holds the deferrals that must not overtake the reply to a confirmed fetch.
type confirmedRead struct{ deferrals []*protocol.TransferReply }

func (s *fetchServer) sendDeferral(peer protocol.Address, deferral *protocol.TransferReply) {
	if read := s.confirmedReads[peer]; read == nil {
		s.env.Send(peer, deferral)
	} else if len(read.deferrals) < protocol.MaxPartitionCount {
		read.deferrals = append(read.deferrals, deferral)
	}
}

func (s *fetchServer) finishConfirmedRead(peer protocol.Address, read *confirmedRead) {
	if s.confirmedReads[peer] == read {
		delete(s.confirmedReads, peer)
	}
	for _, deferral := range read.deferrals {
		s.sendDeferral(peer, deferral)
	}
}
