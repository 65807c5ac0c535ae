package replica

import (
	"errors"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/index"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// maxServingCount bounds the fetch replies that are being read from disk.
// Further requests are dropped, and their senders try another peer.
const maxServingCount = 128

const (
	// maxInlineRecords is the largest reply that the machine reads from the tail itself.
	maxInlineRecords = 256
	// fetchListCount is the number of applied records that one index search lists for a fetch.
	fetchListCount = 32
)

// fetchServer answers the fetches of peers.
type fetchServer struct {
	*nodeState
	records    *recordStore
	scrub      *scrubber
	diskErrors *diskErrorReporter

	// servingCount is the number of replies being read from disk.
	servingCount int
	// confirmedReads holds the latest confirmed fetch of each peer, while it is being read.
	confirmedReads map[protocol.Address]*confirmedRead
}

// newLocatedCommits returns the commits of records, without their attempts.
func newLocatedCommits(records []index.RecordLocation) []locatedCommit {
	commits := make([]locatedCommit, len(records))
	for index, record := range records {
		commits[index] = locatedCommit{protocol.Commit{Position: record.Position, Timestamp: record.Timestamp}, getLocation(record)}
	}
	return commits
}

func (s *fetchServer) serveFetch(peer protocol.Address, request *protocol.FetchRequest) {
	p, reply := s.findPartition(request.Partition), &protocol.TransferReply{ID: request.ID, Partition: request.Partition, ConfirmationCount: request.ConfirmationCount}
	switch {
	case p == nil && request.IsComparison:
		// An empty reply would state that this node stores none of the records.
		return
	case p == nil || !p.isConfirmed() && !request.IsComparison:
		s.env.Send(peer, reply)
		return
	case s.servingCount >= maxServingCount:
		s.env.Probe("replica.transfer_dropped")
		return
	case p.damage == nil && len(p.repairs) == 0:
		reply.Durable = p.durable
	}
	var commits, applied []locatedCommit
	for _, commit := range request.Commits {
		if found := s.locateForPeer(p, commit, &applied); !found.isMissing() {
			commits = append(commits, locatedCommit{commit, found})
		}
	}
	if request.IsComparison {
		s.readRecords(p, commits, func(records []protocol.CommittedRecord) {
			reply.Records = slices.DeleteFunc(records, isUnreadable)
			replaceWithHashes(reply.Records)
			s.env.Send(peer, reply)
		})
		return
	}
	commits = limitCommits(commits, maxFetchRecords, s.config.MaxTransferBytes)
	if reply.DeferredBytes = getDeferredBytes(commits, request.MaxRecordBytes); reply.DeferredBytes > 0 {
		s.sendDeferral(peer, reply)
		return
	}
	read := new(confirmedRead)
	if request.MaxRecordBytes == unlimitedRecordBytes {
		s.confirmedReads[peer] = read
	}
	s.readRecords(p, commits, func(records []protocol.CommittedRecord) {
		reply.Records = slices.DeleteFunc(records, isUnreadable)
		s.env.Send(peer, reply)
		s.finishConfirmedRead(peer, read)
	})
}

// locateForPeer keeps the result of its latest index search in applied, for the next commit.
func (s *fetchServer) locateForPeer(p *partition, commit protocol.Commit, applied *[]locatedCommit) location {
	if index, found := searchCommits(p.pending, commit.Position); found && !p.pending[index].location.isMissing() {
		return p.pending[index].location
	}
	if found := s.records.locateCommit(p, commit); !found.isMissing() || commit.Position > p.applied {
		return found
	}
	index, found := searchCommits(*applied, commit.Position)
	if !found {
		*applied, _ = s.scrub.listApplied(p, commit.Position-1, p.applied, fetchListCount)
		if len(*applied) == 0 {
			// The damage that ended the search may lie beyond commit.
			*applied, _ = s.scrub.listApplied(p, commit.Position-1, commit.Position, 1)
		}
		if index, found = searchCommits(*applied, commit.Position); !found {
			return location{}
		}
	}
	return (*applied)[index].location
}

// listApplied returns the first maxCount commits of p in (after, through],
// without their attempts. ok is false if the index is damaged there.
func (s *scrubber) listApplied(p *partition, after, through uint64, maxCount int) (commits []locatedCommit, ok bool) {
	if after >= through {
		return nil, true
	}
	records, err := p.index.ListRecords(after, through, maxCount)
	if err != nil {
		s.recordDamage(p, err)
		return nil, false
	}
	return newLocatedCommits(records), true
}

// limitCommits cuts commits after maxCount records, or after the record that reaches maxBytes.
func limitCommits(commits []locatedCommit, maxCount, maxBytes int) []locatedCommit {
	count, totalBytes := 0, 0
	for ; count < min(len(commits), maxCount) && totalBytes < maxBytes; count++ {
		totalBytes += int(commits[count].location.length)
	}
	return commits[:count]
}

func isUnreadable(record protocol.CommittedRecord) bool { return record.Record == nil }

// readEntries returns the unverified log entries of commits.
func readEntries(log *recordlog.Reader, commits []locatedCommit) []recordlog.BatchedRead {
	byteCount := 0
	for index := range commits {
		byteCount += recordlog.HeaderBytes + attemptBytes + int(commits[index].location.length)
	}
	reads, unused := make([]recordlog.BatchedRead, len(commits)), make([]byte, byteCount)
	for index := range commits {
		address, payloadLength := commits[index].location.getEntry()
		reads[index] = recordlog.BatchedRead{Address: address, Buffer: unused[:recordlog.HeaderBytes+payloadLength]}
		unused = unused[len(reads[index].Buffer):]
	}
	log.ReadBatch(reads)
	return reads
}

// verifyRecord returns the payload of entry, which was read for stored. It fails unless
// the entry is intact, and holds the record that was indexed at this location.
func verifyRecord(log *recordlog.Reader, stored location, entry []byte) ([]byte, error) {
	address, _ := stored.getEntry()
	payload, err := log.VerifyEntry(address, entry)
	if err != nil {
		return nil, err
	}
	return payload, stored.hash.VerifyRecord(payload[attemptBytes:])
}

// readCommittedRecords returns the records of commits, with their attempts. An
// unreadable record is nil. It is damaged unless readFailure is set.
func readCommittedRecords(log *recordlog.Reader, commits []locatedCommit) (records []protocol.CommittedRecord, readFailure error) {
	records = make([]protocol.CommittedRecord, len(commits))
	for index, read := range readEntries(log, commits) {
		records[index].Commit = commits[index].Commit
		if errors.Is(read.Err, durablefs.ErrReadFailed) {
			readFailure = read.Err
		}
		if payload, err := verifyRecord(log, commits[index].location, read.Buffer); err == nil {
			records[index].Commit.Attempt, records[index].Record = decodeAttempt(payload), payload[attemptBytes:]
		}
	}
	return records, readFailure
}

// readRecords passes the records of commits to done. An unreadable record is nil,
// and a damaged one is queued for repair. Disk reads and long replies run in the background,
// so that a peer's fetch does not delay this node's prepares and lookups.
func (s *fetchServer) readRecords(p *partition, commits []locatedCommit, done func([]protocol.CommittedRecord)) {
	var records []protocol.CommittedRecord
	var readFailure error
	readAll := func(log *recordlog.Reader) { records, readFailure = readCommittedRecords(log, commits) }
	// Recent records skip the background, where a slow disk may hold up tasks.
	needsDisk := func(commit locatedCommit) bool { return s.log.FindInTail(commit.location.address, 1) == nil }
	if len(commits) <= maxInlineRecords && !slices.ContainsFunc(commits, needsDisk) {
		if readAll(&s.log.Reader); !slices.ContainsFunc(records, isUnreadable) {
			done(records)
			return
		}
	}
	snapshot := s.log.NewSnapshot()
	s.servingCount++
	s.env.RunInBackground(func() { readAll(snapshot) }, func() {
		s.servingCount--
		if readFailure != nil {
			s.diskErrors.reportDiskError(readFailure)
		}
		for _, record := range records {
			if isUnreadable(record) && readFailure == nil && s.findPartition(p.id) == p {
				s.scrub.queueRepair(p, record.Commit.Position)
			}
		}
		done(records)
	})
}
