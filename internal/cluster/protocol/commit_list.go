package protocol

import (
	"encoding/binary"
	"math"
	"math/bits"
)

const (
	// A record has one flag each for the lease, the timestamp, the event count and the sequence.
	commitFlagCount = 4
	// MaxCommitRecordBytes bounds the encoding of one commit.
	MaxCommitRecordBytes = (1 + commitFlagCount) * binary.MaxVarintLen64
	// MaxCommitPosition is the highest position that a record can hold.
	MaxCommitPosition = math.MaxUint64 >> commitFlagCount
)

// CommitList holds consecutive commits of one partition, in the form that voters keep and send.
//
//	record = uvarint(position gap << 4 | flags) [varint(difference) for each set flag]
//
// A flag is set if its field differs from that of the previous commit. The sequence is instead expected
// to grow by the position gap, as it does in a batch of single events. A record takes about two bytes.
type CommitList struct {
	// Previous is the commit before the first record.
	Previous ListedCommit
	Records  []byte
	Count    uint64
}

// ListedCommit is a commit with the number of its events beyond the first.
type ListedCommit struct {
	Commit
	ExtraEventCount uint64
}

// GetLastPosition returns the position of the last event.
func (c *ListedCommit) GetLastPosition() uint64 { return c.Position + c.ExtraEventCount }

// AppendRecord appends the record of next, which follows c, and advances c to next.
func (c *ListedCommit) AppendRecord(records []byte, next *ListedCommit) []byte {
	gap, flagsOffset := next.Position-c.Position, len(records)
	lease, timestamp := uint64(next.Attempt.Lease-c.Attempt.Lease), uint64(next.Timestamp-c.Timestamp)
	extraCount, sequence := next.ExtraEventCount-c.ExtraEventCount, next.Attempt.Sequence-c.Attempt.Sequence-gap
	records = binary.AppendUvarint(records, gap<<commitFlagCount)
	if c.Position, c.Attempt.Sequence = next.Position, next.Attempt.Sequence; lease|timestamp|extraCount|sequence == 0 {
		return records
	}
	for flagIndex, difference := range &[commitFlagCount]uint64{lease, timestamp, extraCount, sequence} {
		if difference != 0 {
			records[flagsOffset] |= 1 << flagIndex
			records = binary.AppendVarint(records, int64(difference))
		}
	}
	c.Attempt.Lease, c.Timestamp, c.ExtraEventCount = next.Attempt.Lease, next.Timestamp, next.ExtraEventCount
	return records
}

// ReadRecord advances c to the commit at offset, and returns the next offset. That is beyond the end after a malformed record.
func (c *ListedCommit) ReadRecord(records []byte, offset int) int {
	input := requestBytes(records)
	header, offset := input.readUvarint(offset)
	var differences [commitFlagCount]uint64
	for flags := header % (1 << commitFlagCount); flags != 0; flags &= flags - 1 {
		offset = input.readDelta(&differences[bits.TrailingZeros64(flags)], offset)
	}
	gap := header >> commitFlagCount
	c.Attempt.Lease, c.Timestamp = c.Attempt.Lease+LeaseID(differences[0]), c.Timestamp+int64(differences[1])
	c.Position, c.ExtraEventCount, c.Attempt.Sequence = c.Position+gap, c.ExtraEventCount+differences[2], c.Attempt.Sequence+differences[3]+gap
	return offset
}

// EncodeCommits returns the list of commits.
func EncodeCommits(commits ...Commit) CommitList {
	list, last := CommitList{Count: uint64(len(commits))}, ListedCommit{}
	for _, commit := range commits {
		list.Records = last.AppendRecord(list.Records, &ListedCommit{Commit: commit})
	}
	return list
}

// Decode returns the commits of l.
func (l *CommitList) Decode() []Commit {
	commits, current, offset := make([]Commit, l.Count), l.Previous, 0
	for index := range commits {
		offset = current.ReadRecord(l.Records, offset)
		commits[index] = current.Commit
	}
	return commits
}

// Code implements Codable.
func (l *CommitList) Code(c *Codec) {
	l.Previous.Code(c)
	c.Uvarint(&l.Previous.ExtraEventCount)
	CodeBytes(c, &l.Records)
	c.Uvarint(&l.Count)
	c.Require(l.Count <= uint64(len(l.Records)))
}
