// Package entryindex maps the idempotency keys and the tags of a node's partitions to positions, totals
// and locations in the log. It has no write-ahead log: after a restart, the caller applies again all
// that follows GetFlushedPosition.
//
// An Index has a single owner and starts no goroutines. Disk writes happen in a Job, which the owner
// starts, runs on any goroutine, and finishes.
package entryindex

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/format"
)

// Config describes the index of one node.
type Config struct {
	FS vfs.FS
	// Directory belongs to this index alone.
	Directory      string
	PartitionCount int
	// Owner identifies the cluster. A file with another owner is damage.
	Owner uint64
	// MemoryBytes bounds the memtables, caches and mappings of all partitions together.
	MemoryBytes int64
}

// Index holds the entries of a node's partitions. It is not safe for concurrent use.
type Index struct {
	applied  []uint64
	keys     map[Fingerprint]KeyResult
	postings map[Fingerprint][]Event
}

// Open loads the index in config.Directory. A partition without files is empty at position 0.
func Open(config Config) (*Index, error) {
	if config.PartitionCount < 1 {
		return nil, fmt.Errorf("index PartitionCount is %d, expected at least 1", config.PartitionCount)
	}
	return &Index{make([]uint64, config.PartitionCount), map[Fingerprint]KeyResult{}, map[Fingerprint][]Event{}}, nil
}

// Close releases the index without flushing it.
func (x *Index) Close() {}

// GetFlushedPosition returns the position through which the entries of partition are durable.
func (x *Index) GetFlushedPosition(partition int) uint64 { return 0 }

// GetAppliedPosition returns the position at which lookups in partition are answered.
func (x *Index) GetAppliedPosition(partition int) uint64 { return x.applied[partition] }

// Apply advances the partitions in the bitmap to through. keys and events are in ascending order of
// position, and hold all entries of those partitions above their applied positions. Entries of other
// partitions, and those already applied, are ignored. A key occurs at most once in a partition's history.
// Apply does not retain its arguments.
func (x *Index) Apply(partitions []uint64, keys []Key, events []Event, through uint64) {
	contains := func(partition int) bool {
		return partition/64 < len(partitions) && partitions[partition/64]>>(partition%64)&1 != 0
	}
	isNew := func(name Fingerprint, position uint64) bool {
		partition := int(name.High % uint64(len(x.applied)))
		return contains(partition) && position > x.applied[partition]
	}
	for _, key := range keys {
		if isNew(key.Key, key.Position) {
			x.keys[key.Key] = key.KeyResult
		}
	}
	for _, event := range events {
		event.Tags = slices.Clone(event.Tags)
		for _, tag := range event.Tags {
			if isNew(tag, event.Position) {
				x.postings[tag] = append(x.postings[tag], event)
			}
		}
	}
	for partition := range x.applied {
		if contains(partition) {
			x.applied[partition] = max(x.applied[partition], through)
		}
	}
}

// LookupKeys sets results[i] to the entry of keys[i]. After an error, no result is valid.
func (x *Index) LookupKeys(keys []Fingerprint, results []KeyResult) error {
	for index, key := range keys {
		results[index] = x.keys[key]
	}
	return nil
}

// LookupTotals sets results[i] to the exact total of queries[i]. After an error, no result is valid.
func (x *Index) LookupTotals(queries []Query, results []TotalResult) error {
	for index, query := range queries {
		results[index] = TotalResult{}
		for _, event := range x.postings[query.Tags[0]] {
			if query.matchesEvent(&event) {
				results[index] = TotalResult{results[index].Total.Add(format.NewTotal(event.Quantity)), event.Position}
			}
		}
	}
	return nil
}

func (q *Query) matchesEvent(event *Event) bool {
	return event.Position > q.After && (len(q.Types) == 0 || slices.Contains(q.Types, event.Type)) &&
		!slices.ContainsFunc(q.Tags, func(tag Fingerprint) bool { return !slices.Contains(event.Tags, tag) })
}

// Scan appends the matches of query to buffer, in the order of the scan. It may stop before MaxCount to bound
// its work. The rest of a forward scan is (resume, Through], and that of a backward scan is (After, resume].
// Through must not exceed the applied position.
func (x *Index) Scan(query ScanQuery, buffer []Match) (matches []Match, resume uint64, err error) {
	events, end := x.postings[query.Tags[0]], len(buffer)+query.MaxCount
	for index := range events {
		if query.IsBackward {
			index = len(events) - 1 - index
		}
		if event := &events[index]; event.Position <= query.Through && query.matchesEvent(event) {
			if buffer = append(buffer, event.Match); len(buffer) == end && query.IsBackward {
				return buffer, event.Position - 1, nil
			} else if len(buffer) == end {
				return buffer, event.Position, nil
			}
		}
	}
	if query.IsBackward {
		return buffer, query.After, nil
	}
	return buffer, query.Through, nil
}

// Job is a flush or a merge.
type Job struct{}

// StartJob returns a job that is due, or nil. Several may be pending at once. A flush covers no position above durablePosition.
func (x *Index) StartJob(durablePosition uint64) *Job { return nil }

// Run does the job's I/O. It may be called on any goroutine, concurrently with the index and its other jobs.
func (j *Job) Run() {}

// FinishJob publishes the outcome of job, and must be called once for each started job.
func (x *Index) FinishJob(job *Job) error { return errors.New("index has no pending job") }

// IsBacklogged reports that the memtables exceed their budget, because flushes are late or fail.
func (x *Index) IsBacklogged() bool { return false }
