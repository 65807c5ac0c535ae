package replica

import (
	"slices"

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
	// maxRunningCopyCount bounds the cores and the disk requests that the copies of all peers take.
	maxRunningCopyCount = 2
	// maxQueuedCopyCount bounds the requests that wait. Further ones are dropped, and their senders try another peer.
	maxQueuedCopyCount = 16 * maxCopyWindow
)

func getTransferBytes(recordLength int) int { return recordLength + recordOverheadBytes }

// copyServer executes the copy requests of peers in the order of their arrival.
type copyServer struct {
	queue        []*servedCopy
	runningCount int
}

// servedCopy belongs to the machine until all partitions are listed, and then to a background job.
type servedCopy struct {
	peer    protocol.Address
	request *protocol.CopyRequest
	// listings holds the records of each requested partition, at least up to result.Covered.
	listings      [][]index.RecordLocation
	unlistedCount int
	result        protocol.CopyResult
	records       []protocol.CommittedRecord
	// unreadablePosition, unless 0, is that of the record that ended the reply.
	// It is damaged unless readFailure is set.
	unreadablePosition uint64
	readFailure        error
}

func (r *Replica) queueCopyRequest(peer protocol.Address, request *protocol.CopyRequest) {
	if len(r.copyServer.queue) >= maxQueuedCopyCount {
		r.env.Probe("replica.transfer_dropped")
		return
	}
	r.copyServer.queue = append(r.copyServer.queue, &servedCopy{peer: peer, request: request})
	r.startServedCopies()
}

func (r *Replica) startServedCopies() {
	for server := &r.copyServer; len(server.queue) > 0 && server.runningCount < maxRunningCopyCount; {
		served := server.queue[0]
		server.queue, server.runningCount = slices.Delete(server.queue, 0, 1), server.runningCount+1
		request := served.request
		served.listings = make([][]index.RecordLocation, len(request.Partitions))
		served.result.Covered = max(min(request.Through, request.After+maxCopySpan), request.After)
		served.unlistedCount = len(request.Partitions) + 1
		for slot, id := range request.Partitions {
			if p := r.findPartition(id); p != nil && !p.isUnconfirmed {
				p.runWhenIdle(func() {
					r.listForCopy(served, slot, p)
					r.finishListing(served)
				})
			} else {
				served.result.Refused = append(served.result.Refused, id)
				served.unlistedCount--
			}
		}
		r.finishListing(served)
	}
}

// listForCopy lists the records of the idle p, and shortens the reply to what p can cover.
func (r *Replica) listForCopy(served *servedCopy, slot int, p *partition) {
	result, after := &served.result, served.request.After
	through, maxBytes := min(result.Covered, p.applied), copySizeFactor*r.config.MaxTransferBytes
	// The last of that many records is beyond maxBytes.
	listing, err := p.index.ListRecords(after, max(through, after), maxBytes/recordOverheadBytes+2)
	if err != nil {
		r.recordDamage(p, err)
	}
	if err != nil || through <= after {
		result.Refused = append(result.Refused, p.id)
		return
	}
	if count := countFittingRecords(listing, maxBytes); count < len(listing) {
		through = listing[count].Position - 1
	}
	served.listings[slot], result.Covered = listing, through
}

// countFittingRecords counts records up to and including the one that reaches maxBytes.
func countFittingRecords(records []index.RecordLocation, maxBytes int) (count int) {
	for byteCount := 0; count < len(records) && byteCount < maxBytes; count++ {
		byteCount += getTransferBytes(int(records[count].Length))
	}
	return count
}

// finishListing counts one listing, and reads the records after the last.
func (r *Replica) finishListing(served *servedCopy) {
	if served.unlistedCount--; served.unlistedCount > 0 {
		return
	}
	if len(served.result.Refused) > 0 || len(served.listings) == 0 {
		r.sendServedCopy(served)
		return
	}
	log, hasher, maxBytes := r.log.NewSnapshot(), r.view.Map.Hasher, copySizeFactor*r.config.MaxTransferBytes
	r.env.RunInBackground(func() { served.readRecords(log, hasher, maxBytes) }, func() { r.sendServedCopy(served) })
}

// mergeListings returns each listed record up to result.Covered once, in position order.
func (s *servedCopy) mergeListings() []index.RecordLocation {
	// A key is the offset of a position in the range, followed by an index into listed.
	var keys []uint64
	listed := slices.Concat(s.listings...)
	for slot := range listed {
		if position := listed[slot].Position; position <= s.result.Covered {
			keys = append(slices.Grow(keys, len(listed)-slot), (position-s.request.After-1)*maxCopySpan+uint64(slot))
		}
	}
	slices.Sort(keys)
	keys = slices.CompactFunc(keys, func(left, right uint64) bool { return left/maxCopySpan == right/maxCopySpan })
	merged := make([]index.RecordLocation, len(keys))
	for slot, key := range keys {
		merged[slot] = listed[key%maxCopySpan]
	}
	return merged
}

// readRecords runs in the background.
func (s *servedCopy) readRecords(log *recordlog.Reader, hasher protocol.Hasher, maxBytes int) {
	merged := s.mergeListings()
	if count := countFittingRecords(merged, maxBytes); count < len(merged) {
		merged, s.result.Covered = merged[:count], merged[count].Position-1
	}
	s.records, s.readFailure = readCommittedRecords(log, newLocatedCommits(merged))
	if damaged := slices.IndexFunc(s.records, isUnreadable); damaged >= 0 {
		s.unreadablePosition = s.records[damaged].Commit.Position
		s.records, s.result.Covered = s.records[:damaged], s.unreadablePosition-1
	}
	if len(s.request.Omitted) > 0 {
		isOmitted := newMembershipTest(hasher, s.request.Omitted)
		s.records = slices.DeleteFunc(s.records, func(record protocol.CommittedRecord) bool {
			isStored, _ := isOmitted(record.Record) // A malformed record is sent.
			return isStored
		})
	}
	s.result.Positions = make([][]uint64, len(s.listings))
	for slot, listing := range s.listings {
		positions := make([]uint64, 0, len(listing))
		for index := 0; index < len(listing) && listing[index].Position <= s.result.Covered; index++ {
			positions = append(positions, listing[index].Position)
		}
		s.result.Positions[slot] = positions
	}
}

func (r *Replica) sendServedCopy(served *servedCopy) {
	result := served.result
	if served.readFailure != nil {
		r.reportDiskError(served.readFailure)
	}
	for slot, id := range served.request.Partitions {
		hasPosition := func(record index.RecordLocation) bool { return record.Position == served.unreadablePosition }
		if served.unreadablePosition == 0 || !slices.ContainsFunc(served.listings[slot], hasPosition) {
			continue
		}
		if p := r.findPartition(id); p != nil && served.readFailure == nil {
			r.queueRepair(p, served.unreadablePosition)
		}
		if result.Covered == served.request.After {
			result.Refused = append(result.Refused, id)
		}
	}
	if result.IsLogSlow = r.pacer.isLogSlow(r.now); len(result.Refused) > 0 {
		result = protocol.CopyResult{Refused: result.Refused}
	}
	r.env.Send(served.peer, &protocol.TransferReply{ID: served.request.ID, Records: served.records, Copy: &result})
	// Flush starts the next one.
	r.copyServer.runningCount--
}
