package protocol

import "encoding/binary"

const (
	shortRecordBytes = 4
	// MaxCommitRecordBytes bounds the encoding of one commit.
	MaxCommitRecordBytes = 2 + 5*binary.MaxVarintLen64
)

// CommitList holds consecutive commits of one partition, in the form that voters keep and send. Each field
// is the difference from the previous commit. Most records are short, and take no unpredictable branch.
//
//	record = position:uint16 sequence:int16
//	       | 0:uint16 varint(position) varint(sequence) varint(lease) varint(timestamp) varint(event count)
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

// GetShortRecord returns the record of next, which follows c, or 0 if that is not short.
func (c *ListedCommit) GetShortRecord(next *ListedCommit) uint32 {
	gap, sequence := next.Position-c.Position, next.Attempt.Sequence-c.Attempt.Sequence
	if uint64(next.Attempt.Lease^c.Attempt.Lease)|uint64(next.Timestamp^c.Timestamp)|(next.ExtraEventCount^c.ExtraEventCount)|(gap|(gap-1)|(sequence+1<<15))>>16 != 0 {
		return 0
	}
	return uint32(gap) | uint32(sequence)<<16
}

// AppendRecord appends the record of next, which follows c, and advances c to next.
func (c *ListedCommit) AppendRecord(records []byte, next *ListedCommit) []byte {
	if record := c.GetShortRecord(next); record != 0 {
		c.Position, c.Attempt.Sequence = next.Position, next.Attempt.Sequence
		return binary.LittleEndian.AppendUint32(records, record)
	}
	records = appendDelta(appendDelta(append(records, 0, 0), next.Position, &c.Position), next.Attempt.Sequence, &c.Attempt.Sequence)
	records = binary.AppendVarint(appendDelta(records, uint64(next.Attempt.Lease), (*uint64)(&c.Attempt.Lease)), next.Timestamp-c.Timestamp)
	c.Timestamp = next.Timestamp
	return appendDelta(records, next.ExtraEventCount, &c.ExtraEventCount)
}

// ReadRecord advances c to the commit at offset, and returns the next offset. That is beyond the end after a malformed record.
func (c *ListedCommit) ReadRecord(records []byte, offset int) int {
	if offset+shortRecordBytes > len(records) {
		return len(records) + 1
	}
	if record := binary.LittleEndian.Uint32(records[offset:]); uint16(record) != 0 {
		c.Position, c.Attempt.Sequence = c.Position+uint64(uint16(record)), c.Attempt.Sequence+uint64(int32(record)>>16)
		return offset + shortRecordBytes
	}
	timestamp, offset := uint64(c.Timestamp), offset+2
	for _, field := range &[...]*uint64{&c.Position, &c.Attempt.Sequence, (*uint64)(&c.Attempt.Lease), &timestamp, &c.ExtraEventCount} {
		offset = requestBytes(records).readDelta(field, offset)
	}
	c.Timestamp = int64(timestamp)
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
	c.Require(l.Count <= uint64(len(l.Records)/shortRecordBytes))
}
