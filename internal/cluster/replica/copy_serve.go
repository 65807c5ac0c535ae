package replica

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/index"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

const (
	// A reply to a copy ends after copySizeFactor times Config.MaxTransferBytes. The
	// requester aims at that size once, and discards other peers' records beyond a short reply.
	copySizeFactor = 4
	// recordOverheadBytes approximates the memory of a transferred record beyond its own bytes.
	recordOverheadBytes = 96
	// maxReadingCopyCount bounds the cores and the disk requests that the copies of all
	// peers take. The requests that follow, up to maxStartedCopyCount in all, are listed meanwhile.
	maxReadingCopyCount = 2
	maxStartedCopyCount = 4
	// maxQueuedCopyCount bounds the requests that wait. Further ones are dropped, and their senders try another peer.
	maxQueuedCopyCount = 16 * maxCopyWindow
	// maxLookupDelay is the wait of a lookup from which copies yield.
	maxLookupDelay      = 25 * time.Millisecond
	backloggedCopyPause = 320 * time.Millisecond
)

func getTransferBytes(recordLength int) int { return recordLength + recordOverheadBytes }

// copyServer executes the copy requests of peers in the order of their arrival.
type copyServer struct {
	*nodeState
	scrub      *scrubber
	diskErrors *diskErrorReporter
	budget     *backgroundBudget

	// queue holds the requests that are not being read yet.
	queue        []*servedCopy
	readingCount int
	// nextReadAt paces the requests during a backlog of lookups.
	nextReadAt time.Duration
}

// servedCopy belongs to the machine until all partitions are listed, and then to a background job.
type servedCopy struct {
	peer    protocol.Address
	request *protocol.CopyRequest
	// listings has one element per requested partition. It is nil until the request starts.
	listings []recordListing
	// unassigned is indexed by partition, and holds the listings that wait for a task.
	unassigned      []*recordListing
	unfinishedCount int
	result          protocol.CopyResult
	records         []protocol.CommittedRecord
	deferredBytes   uint32
	// unreadable, unless zero, is the record that ended the reply.
	// It is damaged unless readFailure is set.
	unreadable  index.RecordLocation
	readFailure error
}

// recordListing is the part of a servedCopy that needs one partition's index.
type recordListing struct {
	served   *servedCopy
	maxBytes int
	// records holds the partition's records in (after, through]. A task may lower through.
	after, through uint64
	records        []index.RecordLocation
	err            error
}

// listRecords runs in a task.
func (l *recordListing) listRecords(source *index.Index) {
	// The last of that many records is beyond maxBytes.
	l.records, l.err = source.ListRecords(l.after, l.through, l.maxBytes/recordOverheadBytes+2)
	if count := countFittingRecords(l.records, l.maxBytes); count < len(l.records) {
		l.through = l.records[count].Position - 1
	}
}

func (s *copyServer) canSupplyCopy(id protocol.PartitionID, request *protocol.CopyRequest) bool {
	p := s.findPartition(id)
	return p != nil && (p.isConfirmed() || request.IsComparison)
}

func (s *copyServer) queueCopyRequest(peer protocol.Address, request *protocol.CopyRequest) {
	canSupply := func(id protocol.PartitionID) bool { return s.canSupplyCopy(id, request) }
	if refused := slices.DeleteFunc(slices.Clone(request.Partitions), canSupply); len(refused) > 0 {
		s.env.Send(peer, &protocol.TransferReply{ID: request.ID, Copy: &protocol.CopyResult{Refused: refused}})
		return
	}
	if request.IsComparison && len(request.Partitions) == 1 && s.findPartition(request.Partitions[0]).abstainsFromComparison(request) {
		s.env.Send(peer, &protocol.TransferReply{ID: request.ID, Copy: &protocol.CopyResult{Covered: request.After}})
		return
	}
	if len(s.queue) >= maxQueuedCopyCount {
		s.env.Probe("replica.transfer_dropped")
		return
	}
	s.queue = append(s.queue, &servedCopy{peer: peer, request: request})
}

func (s *copyServer) listStarted() []*servedCopy {
	return s.queue[:min(len(s.queue), maxStartedCopyCount-s.readingCount)]
}

// advanceServedCopies reads the copies that are listed, and offers the listings of the next ones to the tasks.
func (s *copyServer) advanceServedCopies() {
	for _, served := range s.listStarted() {
		if served.listings == nil {
			s.startServedCopy(served)
		}
		s.finishListingsWithoutTask(served)
	}
	for s.readingCount < min(maxReadingCopyCount, s.getTaskCoreCount()) {
		slot := slices.IndexFunc(s.listStarted(), func(served *servedCopy) bool { return served.listings != nil && served.unfinishedCount == 0 })
		if slot < 0 || s.hasLookupBacklog() && !s.hasOverdueRequest() && !s.isDue(&s.nextReadAt, backloggedCopyPause) {
			return
		}
		served := s.queue[slot]
		s.queue, s.readingCount = slices.Delete(s.queue, slot, slot+1), s.readingCount+1
		log, hasher, maxBytes := s.log.NewSnapshot(), s.view.Map.Hasher, copySizeFactor*s.config.MaxTransferBytes
		s.env.RunInBackground(func() { served.readRecords(log, hasher, maxBytes) }, func() {
			s.readingCount--
			s.sendServedCopy(served)
		})
	}
}

func (s *copyServer) hasOverdueRequest() bool {
	return slices.ContainsFunc(s.queue, func(served *servedCopy) bool { return served.request.IsOverdue })
}

// hasLookupBacklog reports whether the checks of appends wait for this node. They come before a copy that is not overdue,
// since one saturated replica set fills the quota of every gateway.
func (s *copyServer) hasLookupBacklog() bool {
	return slices.ContainsFunc(s.hosted, func(p *partition) bool {
		return p.lookups.getDelay(s.now) > maxLookupDelay
	})
}

func (s *copyServer) startServedCopy(served *servedCopy) {
	request := served.request
	served.listings, served.unassigned = make([]recordListing, len(request.Partitions)), make([]*recordListing, len(s.partitions))
	served.result.Covered = max(min(request.Through, request.After+maxCopySpan), request.After)
	for slot, id := range request.Partitions {
		if !s.canSupplyCopy(id, request) || served.unassigned[id] != nil {
			served.result.Refused = append(served.result.Refused, id)
			continue
		}
		served.listings[slot] = recordListing{served: served, maxBytes: copySizeFactor * s.config.MaxTransferBytes, after: request.After}
		served.unassigned[id] = &served.listings[slot]
		served.unfinishedCount++
	}
}

// finishListingsWithoutTask handles the partitions that get no task: retired and damaged ones.
func (s *copyServer) finishListingsWithoutTask(served *servedCopy) {
	for number, listing := range served.unassigned {
		switch p := s.partitions[number]; {
		case listing == nil:
		case p == nil:
			served.unassigned[number], served.result.Refused = nil, append(served.result.Refused, protocol.PartitionID(number))
			served.unfinishedCount--
		case p.damage != nil:
			served.takeListing(p).listRecords(p.index)
			s.finishListing(p, listing)
		}
	}
}

// countListings returns the number of listings that wait for a task of p.
func (s *copyServer) countListings(p *partition) (count int) {
	for _, served := range s.listStarted() {
		if served.listings != nil && served.unassigned[p.id] != nil {
			count++
		}
	}
	return count
}

// takeListings appends the listings that wait for a task of p to taken.
func (s *copyServer) takeListings(taken []*recordListing, p *partition) []*recordListing {
	for _, served := range s.listStarted() {
		if served.listings != nil && served.unassigned[p.id] != nil {
			taken = append(taken, served.takeListing(p))
		}
	}
	return taken
}

func (s *servedCopy) takeListing(p *partition) *recordListing {
	listing := s.unassigned[p.id]
	s.unassigned[p.id], listing.through = nil, max(min(s.result.Covered, p.applied), listing.after)
	return listing
}

// finishListing shortens the reply to what p can cover.
func (s *copyServer) finishListing(p *partition, listing *recordListing) {
	if listing.err != nil {
		s.scrub.recordDamage(p, listing.err)
	}
	if result := &listing.served.result; listing.err != nil || listing.through == listing.after {
		result.Refused = append(result.Refused, p.id)
	} else {
		result.Covered = min(result.Covered, listing.through)
	}
	listing.served.unfinishedCount--
}

// countFittingRecords counts records up to and including the position that reaches maxBytes.
func countFittingRecords(records []index.RecordLocation, maxBytes int) (count int) {
	for byteCount := 0; count < len(records) && (byteCount < maxBytes || records[count].Position == records[count-1].Position); count++ {
		byteCount += getTransferBytes(int(records[count].Length))
	}
	return count
}

// isSameRecord holds for two copies in the log too. A key entry is shorter than its split record.
func isSameRecord(left, right index.RecordLocation) bool {
	return left.Position == right.Position && left.Length == right.Length
}

// mergeListings returns each listed record up to result.Covered once, in position order.
func (s *servedCopy) mergeListings() []index.RecordLocation {
	// A key is the offset of a position in the range, followed by an index into listed.
	count := 0
	for _, listing := range s.listings {
		count += len(listing.records)
	}
	keys, listed := make([]uint64, 0, count), make([]*index.RecordLocation, 0, count)
	for _, listing := range s.listings {
		for slot := 0; slot < len(listing.records) && listing.records[slot].Position <= s.result.Covered; slot++ {
			record := &listing.records[slot]
			keys, listed = append(keys, (record.Position-listing.after-1)*maxCopySpan+uint64(len(listed))), append(listed, record)
		}
	}
	slices.Sort(keys)
	merged := make([]index.RecordLocation, 0, len(keys))
	for _, key := range keys {
		// A position has at most two different records.
		record := *listed[key%maxCopySpan]
		if !slices.ContainsFunc(merged[max(0, len(merged)-2):], func(other index.RecordLocation) bool { return isSameRecord(record, other) }) {
			merged = append(merged, record)
		}
	}
	return merged
}

// readRecords runs in the background.
func (s *servedCopy) readRecords(log *recordlog.Reader, hasher protocol.Hasher, maxBytes int) {
	if len(s.result.Refused) > 0 {
		return
	}
	merged := s.mergeListings()
	if count := countFittingRecords(merged, maxBytes); count < len(merged) {
		merged, s.result.Covered = merged[:count], merged[count].Position-1
	}
	commits := newLocatedCommits(merged)
	if s.deferredBytes = getDeferredBytes(commits, s.request.MaxRecordBytes); s.deferredBytes > 0 {
		return
	}
	s.records, s.readFailure = readCommittedRecords(log, commits)
	if damaged := slices.IndexFunc(s.records, isUnreadable); damaged >= 0 {
		s.unreadable = merged[damaged]
		s.records, s.result.Covered = s.records[:damaged], s.unreadable.Position-1
	}
	if len(s.request.Omitted) > 0 {
		isOmitted := newMembershipTest(hasher, s.request.Omitted)
		s.records = slices.DeleteFunc(s.records, func(record protocol.CommittedRecord) bool {
			isStored, _ := isOmitted(record.Record) // A malformed record is sent.
			return isStored
		})
	}
	if s.request.IsComparison {
		replaceWithHashes(s.records)
		return
	}
	s.result.Positions = make([][]uint64, len(s.listings))
	for slot, listing := range s.listings {
		positions := make([]uint64, 0, len(listing.records))
		for index := 0; index < len(listing.records) && listing.records[index].Position <= s.result.Covered; index++ {
			positions = append(positions, listing.records[index].Position)
		}
		s.result.Positions[slot] = positions
	}
}

func (s *copyServer) sendServedCopy(served *servedCopy) {
	result := served.result
	if served.readFailure != nil {
		s.diskErrors.reportDiskError(served.readFailure)
	}
	for slot, id := range served.request.Partitions {
		isUnreadableRecord := func(record index.RecordLocation) bool { return isSameRecord(record, served.unreadable) }
		if served.unreadable.Position == 0 || !slices.ContainsFunc(served.listings[slot].records, isUnreadableRecord) {
			continue
		}
		if p := s.findPartition(id); p != nil && served.readFailure == nil {
			s.scrub.queueRepair(p, served.unreadable.Position)
		}
		if result.Covered == served.request.After {
			result.Refused = append(result.Refused, id)
		}
	}
	if result.IsLogSlow = s.budget.isLogSlow(s.now); len(result.Refused) > 0 {
		result = protocol.CopyResult{Refused: result.Refused}
	}
	s.env.Send(served.peer, &protocol.TransferReply{ID: served.request.ID, Records: served.records, DeferredBytes: served.deferredBytes, Copy: &result})
}
