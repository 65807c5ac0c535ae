package sequencer

import (
	"encoding/binary"
	"math"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// command is the content of a normal log entry. Its parts apply in field order.
type command struct {
	// head is the head that the leader assumed before this entry. A member
	// whose own head differs has a divergent history, and stops.
	head uint64
	// timestamp is the time of the proposal, in microseconds since the Unix epoch.
	timestamp int64
	batches   []decidedBatch
	expired   []protocol.LeaseID
	// grantNonce, if set, grants a lease whose ID follows from the entry's index.
	grantNonce *uint64
	mapChange  *protocol.MapChange
	trims      []protocol.PartitionProgress
	// recoveries, if not empty, start a new history.
	recoveries protocol.Recoveries
	// fences name the idempotency keys whose refusals in batches are final.
	fences        []fence
	restoreChange *protocol.RestoreChange
	// generation is that of the proposing leader, or 0.
	generation uint64
	// leaderNonce is random in the first command of a leader, and otherwise 0.
	leaderNonce uint64
}

// decidedBatch is the outcome of a CommitBatch. With number 0 it only moves watermarks.
type decidedBatch struct {
	lease protocol.LeaseID
	watermarks
	recordedBatch
	commits commitList
}

// watermarks are a lease's CommitBatch.Watermark and BatchWatermark.
type watermarks struct{ sequence, batch uint64 }

// recordedBatch answers resends of batch number.
type recordedBatch struct {
	number uint64
	// verdicts is an encoded protocol.VerdictList. Only a resend needs to decode it.
	verdicts []byte
}

// commitList holds the committed attempts of a batch, in position order. It is
// used in place:
//
//	commit = varint(sequence - previous sequence) uvarint(event count)
//	         uvarint(partition count) uvarint(partition)...
//
// A restored commit is preceded by varint(timestamp) uvarint(0). A run of commits with one event each is
// varint(change of the previous sequence) uvarint(runFlag + count) protocol.PackedCommit...
type commitList []byte

const runFlag = 1 << 32

func (l commitList) appendRun(sequenceDifference uint64, commits []protocol.PackedCommit) commitList {
	return protocol.AppendCommits(binary.AppendUvarint(binary.AppendVarint(l, int64(sequenceDifference)), runFlag+uint64(len(commits))), commits)
}

func (l commitList) appendCommit(request *protocol.CommitRequest, previousSequence uint64) commitList {
	l = binary.AppendVarint(l, int64(request.Sequence-previousSequence))
	l = binary.AppendUvarint(l, uint64(len(request.Events)))
	l = binary.AppendUvarint(l, uint64(len(request.Partitions)))
	for _, partition := range request.Partitions {
		l = binary.AppendUvarint(l, uint64(partition))
	}
	return l
}

// appendTimestamp gives the next commit its own timestamp.
func (l commitList) appendTimestamp(timestamp int64) commitList {
	return append(binary.AppendVarint(l, timestamp), 0)
}

// commitRecord is a timestamp, a run or a single commit.
type commitRecord struct {
	isTimestamp, isRun bool
	// value is the timestamp, or the change of the sequence.
	value int64
	// eventCount covers all commits of the record.
	eventCount uint64
	run        []protocol.PackedCommit
	// partitions are those of a single commit, without their count.
	partitions commitList
}

// readRecord decodes the first record into record. A single commit is malformed unless its partitions ascend and are below partitionCount.
func (l commitList) readRecord(record *commitRecord, partitionCount int) (rest commitList, isWellFormed bool) {
	zigzag, rest := l.readUvarint()
	count, rest := rest.readUvarint()
	record.isTimestamp, record.isRun, record.value = count == 0, count >= runFlag, int64(zigzag>>1)^-int64(zigzag&1)
	record.eventCount, record.run, record.partitions = count, record.run[:0], record.partitions[:0]
	if record.isTimestamp {
		return rest, true
	}
	if record.isRun {
		run := protocol.ViewCommits(rest)
		if record.eventCount -= runFlag; record.eventCount > uint64(len(run)) {
			return nil, false
		}
		record.run = run[:record.eventCount]
		return rest[len(record.run)*len(protocol.PackedCommit{}):], true
	}
	count, partitions := rest.readUvarint()
	rest = partitions
	var partition uint64
	for minPartition := uint64(0); count > 0; count, minPartition = count-1, partition+1 {
		if partition, rest = rest.readUvarint(); partition < minPartition || partition >= uint64(partitionCount) {
			return nil, false
		}
	}
	record.partitions = partitions[:len(partitions)-len(rest)]
	return rest, true
}

// allPartitions iterates over those of a single commit.
func (r *commitRecord) allPartitions(yield func(uint64) bool) {
	var partition uint64
	for rest := r.partitions; len(rest) > 0; {
		if partition, rest = rest.readUvarint(); !yield(partition) {
			return
		}
	}
}

// readUvarint returns the first field and the remaining list. A malformed field
// ends the list, and reads as a value that is neither a valid count nor a partition.
func (l commitList) readUvarint() (value uint64, rest commitList) {
	for index, part := range l {
		if value |= uint64(part&0x7f) << (7 * uint(index)); part < 0x80 {
			return value, l[index+1:]
		}
	}
	return math.MaxUint64, nil
}

// advanceWatermarks raises w to other, and reports whether it moved.
func (w *watermarks) advanceWatermarks(other watermarks) bool {
	previous := *w
	*w = watermarks{max(w.sequence, other.sequence), max(w.batch, other.batch)}
	return *w != previous
}

func codeLeaseID(id *protocol.LeaseID, c *protocol.Codec) { protocol.CodeUint(c, id) }

// codeTrim omits Bytes, which the entries of data formats 1 to 5 lack.
func codeTrim(trim *protocol.PartitionProgress, c *protocol.Codec) {
	trim.Partition.Code(c)
	c.Position(&trim.Durable)
}

func (m *command) Code(c *protocol.Codec) {
	c.CodeVersion() // It is 1 in data formats 1 to 5.
	c.Uvarint(&m.head)
	c.Varint(&m.timestamp)
	protocol.CodeSlice(c, &m.batches, (*decidedBatch).Code)
	protocol.CodeSlice(c, &m.expired, codeLeaseID)
	protocol.CodeOptional(c, &m.grantNonce, func(nonce *uint64, c *protocol.Codec) { c.Fixed64(nonce) })
	protocol.CodeOptional(c, &m.mapChange, (*protocol.MapChange).Code)
	protocol.CodeSlice(c, &m.trims, codeTrim)
	if !c.IsExhausted() {
		m.recoveries.Code(c)
		codeFences(&m.fences, c)
		protocol.CodeOptional(c, &m.restoreChange, (*protocol.RestoreChange).Code)
	}
	if !c.IsExhausted() {
		c.Uvarint(&m.generation)
	}
	if !c.IsExhausted() {
		c.Uvarint(&m.leaderNonce)
	}
}

func (b *decidedBatch) Code(c *protocol.Codec) {
	codeLeaseID(&b.lease, c)
	b.watermarks.Code(c)
	b.recordedBatch.Code(c)
	protocol.CodeBytes(c, &b.commits)
}

func (w *watermarks) Code(c *protocol.Codec) {
	c.Uvarint(&w.sequence)
	c.Uvarint(&w.batch)
}

func (b *recordedBatch) Code(c *protocol.Codec) {
	c.Uvarint(&b.number)
	protocol.CodeBytes(c, &b.verdicts)
}
