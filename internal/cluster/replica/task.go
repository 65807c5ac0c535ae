package replica

import (
	"errors"
	"runtime"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/index"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// This file holds the code that runs concurrently with the machine. It has no
// access to the Replica. schedule.go is the machine's side.

const (
	// prefetchCount is the number of commits whose cache misses overlap.
	prefetchCount = 32
	// The processor prefetches a record by itself beyond maxPrefetchBytes.
	maxPrefetchBytes = 512
	cacheLineBytes   = 64
	// maxLookupCost defers a partition's remaining lookups to its next task, so
	// that a backlog of them cannot starve its commits. The unit of cost is one
	// byte of a returned event.
	maxLookupCost  = 128 << 10
	lookupBaseCost = 1 << 10
	postingCost    = 16
)

// indexWork is one partition's part of a task: commits to apply, then lookups to execute.
type indexWork struct {
	index *index.Index
	// commits is a prefix of the partition's pending commits. None is missing its record.
	commits []locatedCommit
	// applied is the partition's position after commits. A task that stops early shortens both.
	applied uint64
	// lookups is left with those that the task did not execute.
	lookups []waitingLookup
	// listings belong to the copies of peers.
	listings []*recordListing

	// lastPosition is that of the index after commits.
	lastPosition uint64
	// nextRecordError is set if the task stopped at a record that it could not read.
	nextRecordError error
	results         []finishedLookup
	scans           []queuedScan
	lookupErrors    []error
	// shortened is the buffer of shortenLookup.
	shortened protocol.Lookup
}

// recordSource supplies records to the indexes of one goroutine.
type recordSource struct {
	log        *recordlog.Reader
	summaries  index.SummaryView
	parseCache *index.ParseCache
}

func (w *indexWork) applyCommits(source *recordSource) {
	for count := range w.commits {
		if count%prefetchCount == 0 {
			source.prefetchRecords(w.commits[count:])
		}
		record := w.commits[count].getRecordLocation()
		if w.index.IsBacklogged() || !w.applyRecord(source, w.commits[count].location.summarySlot, record) {
			w.commits, w.applied = w.commits[:count], record.Position-1
			break
		}
	}
	w.lastPosition = w.index.GetLastPosition()
}

func (w *indexWork) applyRecord(source *recordSource, summarySlot uint32, record index.RecordLocation) (isApplied bool) {
	if !w.index.ApplySummary(&source.summaries, summarySlot, record) {
		w.nextRecordError = source.indexRecord(w.index, record)
	}
	return w.nextRecordError == nil
}

// executeLookups executes the oldest lookups until it has spent maxLookupCost.
func (w *indexWork) executeLookups(source *recordSource) {
	var loaded uint64
	for index := range w.lookups {
		loaded += w.index.PrefetchLookup(w.lookups[index].request)
	}
	runtime.KeepAlive(loaded)
	remaining, cost := w.lookups[:0], 0
	for _, lookup := range w.lookups {
		if lookup.position > w.applied || cost >= maxLookupCost {
			remaining = append(remaining, lookup)
		} else {
			cost += lookupBaseCost + w.executeLookup(source, lookup)
		}
	}
	clear(w.lookups[len(remaining):])
	w.lookups = remaining
}

// executeLookup adds lookup to w.results or to w.scans, and returns its variable cost.
func (w *indexWork) executeLookup(source *recordSource, lookup waitingLookup) (cost int) {
	request := lookup.request
	if lookup.admittedBy == nil {
		if lookup.longWork > 0 {
			w.scans = append(w.scans, queuedScan{waitingLookup: lookup})
			return 0
		}
		request = shortenLookup(request, &w.shortened)
	}
	result, err := protocol.LookupResult{}, errNotInTail
	if lookup.longWork < minScanWork {
		result, err = w.index.ExecuteLookup(request, w.applied, source.readTail)
	}
	finished, planned := lookup.attachResult(result), queuedScan{waitingLookup: lookup}
	isCut := result.Status == protocol.LookupTooCommon || result.Status == protocol.LookupPartial && len(result.Events) == int(request.MaxEvents)
	if errors.Is(err, errNotInTail) {
		planned.scan, err = w.index.PlanScan(request, w.applied)
		isCut = planned.scan.GetReadCount() >= protocol.ShortLookupWork
	}
	switch {
	case err != nil:
		w.lookupErrors, w.results = append(w.lookupErrors, err), append(w.results, lookup.buildRefusal())
	case isCut && request != lookup.request:
		lookup.longWork = estimateSliceWork(w.index, lookup.request, w.applied)
		w.scans = append(w.scans, queuedScan{waitingLookup: lookup})
	case planned.scan != nil:
		w.scans = append(w.scans, planned)
		return planned.scan.GetReadCount() * postingCost
	default:
		w.results = append(w.results, finished)
	}
	return finished.eventBytes
}

// prefetchRecords overlaps the cache misses of the next commits: those of their summaries, or else of their log entries.
func (s *recordSource) prefetchRecords(commits []locatedCommit) {
	slots, entries := make([]uint32, 0, prefetchCount), make([][]byte, 0, prefetchCount)
	for index := range min(len(commits), prefetchCount) {
		if stored := commits[index].location; stored.summarySlot != 0 {
			slots = append(slots, stored.summarySlot)
		} else {
			address, payloadLength := stored.getEntry()
			entries = append(entries, s.log.FindInTail(address, min(recordlog.HeaderBytes+payloadLength, maxPrefetchBytes)))
		}
	}
	s.summaries.PrefetchSlots(slots)
	var loaded byte
	for _, entry := range entries {
		for offset := 0; offset < len(entry); offset += cacheLineBytes {
			loaded += entry[offset] + entry[len(entry)-1]
		}
	}
	runtime.KeepAlive(loaded)
}

// indexRecord applies record to target from the log.
func (s *recordSource) indexRecord(target *index.Index, record index.RecordLocation) error {
	read := func() (protocol.Record, error) {
		payload, err := s.log.ReadEntry(getLocation(record).getEntry())
		if err != nil {
			return nil, err
		}
		return payload[attemptBytes:], nil
	}
	if record.Length >= index.MinSharedRecordBytes {
		return target.ApplyShared(s.parseCache, record, read)
	}
	encoded, err := read()
	if err != nil {
		return err
	}
	return target.ApplyRecord(record.Position, record.Timestamp, record.Address, encoded)
}

// readTail is an index.LogReader that does no I/O.
func (s *recordSource) readTail(address uint64, buffer []byte) error {
	if copy(buffer, s.log.FindInTail(address, len(buffer))) < len(buffer) {
		return errNotInTail
	}
	return nil
}
