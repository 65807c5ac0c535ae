package replica

import (
	"slices"
	"sync"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/index"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// scanBatch is the reusable memory into which one task reads the events of all
// its scans, so that neighbours in the log share a system call.
type scanBatch struct {
	reads []recordlog.BatchedRead
	data  []byte
}

var scanBatches = sync.Pool{New: func() any { return new(scanBatch) }}

// loadEvents returns a reader for each scan of task. They are valid until the next call.
func (b *scanBatch) loadEvents(task []queuedScan, log *recordlog.Reader) []index.LogReader {
	readCount, byteCount := 0, 0
	for _, queued := range task {
		readCount += queued.scan.GetReadCount()
		byteCount += queued.scan.GetReadBytes() + queued.scan.GetReadCount()*queued.getPrefixBytes()
	}
	b.reads, b.data = slices.Grow(b.reads[:0], readCount), slices.Grow(b.data[:0], byteCount)
	readers, unused := make([]index.LogReader, 0, len(task)), b.data[:byteCount]
	for _, queued := range task {
		start, prefixBytes := len(b.reads), queued.getPrefixBytes()
		for index := range queued.countCertainReads() {
			event := queued.scan.GetRead(index)
			length := prefixBytes + int(event.Length)
			b.reads = append(b.reads, recordlog.BatchedRead{Address: event.Address - uint64(prefixBytes), Buffer: unused[:length]})
			unused = unused[length:]
		}
		readers = append(readers, newLoadedReader(log, b.reads[start:], prefixBytes))
	}
	log.ReadBatch(b.reads)
	return readers
}

// getPrefixBytes extends whole records to their log entries, because only the
// entry's checksum covers the idempotency key.
func (s *queuedScan) getPrefixBytes() int {
	if s.request.Kind == protocol.LookupRecords {
		return recordlog.HeaderBytes + attemptBytes
	}
	return 0
}

// countCertainReads excludes the candidates that a scan with several tags or
// a group reads only if earlier ones do not match.
func (s *queuedScan) countCertainReads() int {
	if (len(s.request.Item.Tags) > 1 || s.request.Group != nil) && s.request.MaxEvents != 0 {
		return min(s.scan.GetReadCount(), int(s.request.MaxEvents)*s.request.Group.GetMemberCount())
	}
	return s.scan.GetReadCount()
}

// newLoadedReader serves consecutive reads from loaded, and further ones from log.
func newLoadedReader(log *recordlog.Reader, loaded []recordlog.BatchedRead, prefixBytes int) index.LogReader {
	return func(address uint64, buffer []byte) error {
		if len(loaded) == 0 {
			return log.Read(address, buffer)
		}
		next := &loaded[0]
		if loaded = loaded[1:]; next.Err == nil && prefixBytes > 0 {
			_, next.Err = log.VerifyEntry(next.Address, next.Buffer)
		}
		copy(buffer, next.Buffer[prefixBytes:])
		return next.Err
	}
}
