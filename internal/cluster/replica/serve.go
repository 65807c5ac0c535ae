package replica

import (
	"errors"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/index"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// maxServingCount bounds the transfer replies that are being read from disk.
// Further requests are dropped, and their senders try another peer.
const maxServingCount = 128

const (
	// maxInlineRecords is the largest reply that the machine reads from the tail itself.
	maxInlineRecords = 256
	// fetchListCount is the number of applied records that one index search lists for a fetch.
	fetchListCount = 32
)

func newLocatedCommit(record index.RecordLocation) locatedCommit {
	return locatedCommit{protocol.Commit{Position: record.Position, Timestamp: record.Timestamp}, getLocation(record)}
}

// startReply returns the partition that a peer asks about and an empty reply.
// The partition is nil if the request needs no further handling.
func (r *Replica) startReply(peer protocol.Address, id uint64, partitionID protocol.PartitionID) (*partition, *protocol.TransferReply) {
	p, reply := r.findPartition(partitionID), &protocol.TransferReply{ID: id, Partition: partitionID}
	switch {
	case p == nil:
		r.env.Send(peer, reply)
	case r.servingCount >= maxServingCount:
		r.env.Probe("replica.transfer_dropped")
		return nil, nil
	case p.damage == nil && len(p.repairs) == 0:
		reply.Durable = p.durable
	}
	return p, reply
}

func (r *Replica) serveFetch(peer protocol.Address, request *protocol.FetchRequest) {
	p, reply := r.startReply(peer, request.ID, request.Partition)
	if p == nil {
		return
	}
	var commits, applied []locatedCommit
	for _, commit := range request.Commits {
		if found := r.locateForPeer(p, commit, &applied); !found.isMissing() {
			commits = append(commits, locatedCommit{commit, found})
		}
	}
	r.readRecords(p, r.limitTransfer(commits), nil, func(records []protocol.CommittedRecord) {
		reply.Records = slices.DeleteFunc(records, isUnreadable)
		r.env.Send(peer, reply)
	})
}

// locateForPeer keeps the result of its latest index search in applied, for the next commit.
func (r *Replica) locateForPeer(p *partition, commit protocol.Commit, applied *[]locatedCommit) location {
	if index, found := searchCommits(p.pending, commit.Position); found && !p.pending[index].location.isMissing() {
		return p.pending[index].location
	}
	if found := r.locateCommit(p, commit); !found.isMissing() || commit.Position > p.applied {
		return found
	}
	index, found := searchCommits(*applied, commit.Position)
	if !found {
		*applied, _ = r.listApplied(p, commit.Position-1, p.applied, fetchListCount)
		if len(*applied) == 0 {
			// The damage that ended the search may lie beyond commit.
			*applied, _ = r.listApplied(p, commit.Position-1, commit.Position, 1)
		}
		if index, found = searchCommits(*applied, commit.Position); !found {
			return location{}
		}
	}
	return (*applied)[index].location
}

func (r *Replica) serveCopy(peer protocol.Address, request *protocol.CopyRequest) {
	p, reply := r.startReply(peer, request.ID, request.Partition)
	if p == nil {
		return
	}
	through := min(request.Through, p.applied)
	listed, ok := r.listApplied(p, request.After, through, maxTransferRecords+1)
	if !ok {
		r.env.Send(peer, reply)
		return
	}
	commits := r.limitTransfer(listed)
	reply.Covered = through
	if len(commits) < len(listed) {
		reply.Covered = listed[len(commits)].Position - 1
	}
	r.readRecords(p, commits, request.OmittedHomes, func(records []protocol.CommittedRecord) {
		if damaged := slices.IndexFunc(records, isUnreadable); damaged >= 0 {
			records, reply.Covered = records[:damaged], records[damaged].Commit.Position-1
		}
		reply.Records = records
		r.env.Send(peer, reply)
	})
}

// listApplied returns the first maxCount commits of p in (after, through],
// without their attempts. ok is false if the index is damaged there.
func (r *Replica) listApplied(p *partition, after, through uint64, maxCount int) (commits []locatedCommit, ok bool) {
	if after >= through {
		return nil, true
	}
	records, err := p.index.ListRecords(after, through, maxCount)
	if err != nil {
		r.recordDamage(p, err)
		return nil, false
	}
	commits = make([]locatedCommit, len(records))
	for index, record := range records {
		commits[index] = newLocatedCommit(record)
	}
	return commits, true
}

// limitTransfer returns the prefix of commits that fits in one reply.
func (r *Replica) limitTransfer(commits []locatedCommit) []locatedCommit {
	return limitCommits(commits, maxTransferRecords, r.config.MaxTransferBytes)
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

// omitRecord returns an empty record if the home of record is one of omittedHomes other than requested.
func omitRecord(record protocol.Record, hasher protocol.Hasher, requested protocol.PartitionID,
	omittedHomes protocol.PartitionSet,
) protocol.Record {
	if reader, err := record.Open(); err == nil {
		if home := hasher.GetPartition(hasher.HashKey(reader.Key)); home != requested && omittedHomes.Contains(home) {
			return protocol.Record{}
		}
	}
	return record
}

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

// readRecords passes the records of commits to done. An unreadable record is nil,
// and a damaged one is queued for repair. Disk reads and long replies run in the background,
// so that a peer's copy does not delay this node's prepares and lookups.
func (r *Replica) readRecords(p *partition, commits []locatedCommit, omittedHomes protocol.PartitionSet,
	done func([]protocol.CommittedRecord),
) {
	records, hasher, id := make([]protocol.CommittedRecord, len(commits)), r.view.Map.Hasher, p.id
	var readFailure error
	readAll := func(log *recordlog.Reader) {
		for index, read := range readEntries(log, commits) {
			records[index].Commit = commits[index].Commit
			if errors.Is(read.Err, durablefs.ErrReadFailed) {
				readFailure = read.Err
			}
			if payload, err := log.VerifyEntry(read.Address, read.Buffer); err == nil {
				records[index].Commit.Attempt = decodeAttempt(payload)
				records[index].Record = omitRecord(payload[attemptBytes:], hasher, id, omittedHomes)
			}
		}
	}
	// Recent records skip the background, where a slow disk may hold up tasks.
	needsDisk := func(commit locatedCommit) bool { return r.log.FindInTail(commit.location.address, 1) == nil }
	if len(commits) <= maxInlineRecords && !slices.ContainsFunc(commits, needsDisk) {
		if readAll(&r.log.Reader); !slices.ContainsFunc(records, isUnreadable) {
			done(records)
			return
		}
	}
	snapshot := r.log.NewSnapshot()
	r.servingCount++
	r.env.RunInBackground(func() { readAll(snapshot) }, func() {
		r.servingCount--
		if readFailure != nil {
			r.reportDiskError(readFailure)
		}
		for _, record := range records {
			if isUnreadable(record) && readFailure == nil && r.findPartition(p.id) == p {
				r.queueRepair(p, record.Commit.Position)
			}
		}
		done(records)
	})
}
