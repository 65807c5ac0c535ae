package replica

import (
	"cmp"
	"errors"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/bulk"
	"github.com/wildgate/tagstore/internal/storage/index"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// A lookup that needs events from beyond the log's tail continues in the
// background as a scan. In its partition's task, its disk reads would delay
// the commits and lookups of that task.

const (
	// maxScanTaskCount bounds the concurrent background tasks, and so the disk's queue depth.
	maxScanTaskCount = 64
	// scanTaskBytes ends a task after the scan with which it reads as many bytes.
	// sharedScanTaskBytes replaces it while the scans read the same part of the log.
	scanTaskBytes       = 4 << 10
	sharedScanTaskBytes = 2 << 20
	// A scan holds up to three copies of what it reads. Those from minLargeScanBytes therefore have a queue of their own,
	// and one starts only while the running ones read less than 1/largeScanMemoryDivisor of Config.MemoryBytes.
	minLargeScanBytes      = 256 << 10
	largeScanMemoryDivisor = 8
	// minScanWork makes a lookup a scan even within the tail, so that it does not delay its partition's commits.
	minScanWork = 512
	// maxQueuedScanBytes bounds what the queued scans will read. Further ones
	// are answered as unavailable.
	maxQueuedScanBytes = 256 << 20
)

var errNotInTail = errors.New("the bytes are not in the log's tail")

type scanQueue struct {
	*nodeState
	replies *replyQueue
	scrub   *scrubber

	queue       []queuedScan
	queuedBytes int
	taskCount   int
	longLookups longLookupQueue

	largeQueue                          []queuedScan
	queuedLargeBytes, runningLargeBytes int
}

type queuedScan struct {
	waitingLookup
	partition *partition
	// scan is nil for a long lookup that has not been admitted.
	scan *index.DetachedScan
}

// startScans queues the scans that the partitions' tasks planned, and starts the oldest ones.
func (s *scanQueue) startScans() {
	var refused []finishedLookup
	previousCount := len(s.queue)
	for _, p := range s.hosted {
		for _, planned := range p.scans {
			switch {
			case planned.scan == nil && len(s.longLookups.waiting) < maxWaitingLongLookups:
				s.longLookups.addLookup(planned.waitingLookup)
			case planned.isLarge() && s.queuedLargeBytes < maxQueuedScanBytes:
				s.largeQueue = append(s.largeQueue, planned)
				s.queuedLargeBytes += planned.scan.GetReadBytes()
			case planned.scan != nil && !planned.isLarge() && s.queuedBytes < maxQueuedScanBytes:
				s.queue = append(s.queue, planned)
				s.queuedBytes += planned.scan.GetReadBytes()
			default:
				refused = append(refused, planned.buildRefusal())
			}
		}
		p.scans = nil
	}
	s.admitLongLookups()
	s.admitLargeScans()
	slices.SortStableFunc(s.queue[previousCount:], func(a, b queuedScan) int { return cmp.Compare(a.getSharedRange(), b.getSharedRange()) })
	var snapshot *recordlog.Reader
	for len(s.queue) > 0 && s.taskCount < maxScanTaskCount {
		var task []queuedScan
		for taskBytes := 0; len(s.queue) > 0 && s.queue[0].canJoinTask(task, taskBytes); {
			if next := s.popScan(); s.now < next.reply.receivedAt+lookupTimeout {
				task, taskBytes = append(task, next), taskBytes+next.scan.GetReadBytes()
			} else {
				s.releaseScan(&next)
				refused = append(refused, next.buildRefusal())
			}
		}
		if snapshot == nil {
			snapshot = s.log.NewSnapshot()
		}
		s.runScans(task, snapshot)
	}
	if refused != nil {
		s.env.Probe("replica.scan_refused")
		s.replies.addResults(refused...)
	}
}

func (s *queuedScan) isLarge() bool {
	return s.scan != nil && s.scan.GetReadBytes() >= minLargeScanBytes
}

func (s *scanQueue) admitLargeScans() {
	for len(s.largeQueue) > 0 && s.runningLargeBytes <= int(s.config.MemoryBytes/largeScanMemoryDivisor) {
		next := s.largeQueue[0]
		s.largeQueue[0], s.largeQueue, s.queue = queuedScan{}, s.largeQueue[1:], append(s.queue, next)
		byteCount := next.scan.GetReadBytes()
		s.queuedLargeBytes, s.queuedBytes, s.runningLargeBytes = s.queuedLargeBytes-byteCount, s.queuedBytes+byteCount, s.runningLargeBytes+byteCount
	}
}

// releaseScan lets further large scans start after one that has ended.
func (s *scanQueue) releaseScan(ended *queuedScan) {
	if ended.isLarge() {
		s.runningLargeBytes -= ended.scan.GetReadBytes()
		s.requestFlush()
	}
}

func (s *scanQueue) popScan() queuedScan {
	next := s.queue[0]
	s.queue[0], s.queue = queuedScan{}, s.queue[1:]
	s.queuedBytes -= next.scan.GetReadBytes()
	return next
}

// getSharedRange identifies the position range of a scan without tags, which
// the other partitions scan too. It is 0 for a scan with tags.
func (s *queuedScan) getSharedRange() uint64 {
	if len(s.request.Item.Tags) > 0 {
		return 0
	}
	return s.request.Through
}

func (s *queuedScan) canJoinTask(task []queuedScan, taskBytes int) bool {
	if len(task) > 0 && (s.longWork > 0) != (task[0].longWork > 0) {
		return false
	}
	return taskBytes < scanTaskBytes ||
		taskBytes < sharedScanTaskBytes && s.getSharedRange() != 0 && s.getSharedRange() == task[len(task)-1].getSharedRange()
}

func (s *scanQueue) runScans(task []queuedScan, log *recordlog.Reader) {
	results, errs := make([]protocol.LookupResult, len(task)), make([]error, len(task))
	s.taskCount++
	runAll := func() {
		batch := scanBatches.Get().(*scanBatch)
		defer scanBatches.Put(batch)
		for index, read := range batch.loadEvents(task, log) {
			results[index], errs[index] = task[index].scan.Run(read)
		}
	}
	work := runAll
	if len(task) > 0 && task[0].longWork > 0 {
		work = func() { bulk.Run(runAll) }
	}
	s.env.RunInBackground(work, func() {
		s.taskCount--
		for index, queued := range task {
			s.releaseScan(&queued)
			if errs[index] != nil && slices.Contains(s.hosted, queued.partition) {
				s.scrub.recordDamage(queued.partition, errs[index])
			}
			s.replies.addResults(queued.attachResult(results[index]))
		}
	})
}
