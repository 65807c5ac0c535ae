package blockstore

import (
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

const (
	// maxWaitingReads bounds the queued requests.
	maxWaitingReads = 32 << 10
	// maxStartedReads bounds the work of one Flush.
	maxStartedReads = 256
	// maxReplyBytes and maxReplyEvents end a reply after the append that reaches them.
	maxReplyBytes  = 4 << 20
	maxReplyEvents = 64 << 10
	// minEventBytes estimates how many matches can fit into a reply.
	minEventBytes    = 128
	tailUseIntervals = 10
	// A strict read of events loads no block above both its MaxBytes and maxWalkedBlockBytes. The index leads it to single chunks instead.
	maxWalkedBlockBytes = 1 << 20
)

// rangeReaders keeps the buffers of reads.
var rangeReaders = sync.Pool{New: func() any { return new(rangeReader) }}

type waitingRead struct {
	from       protocol.Address
	events     *protocol.EventRequest
	partitions protocol.PartitionSet
	// position must be applied first.
	position   uint64
	receivedAt time.Duration
	// search is set while the read may be repeated with refreshed locators.
	search *indexSearch
	// hasLargeBlock is set once a walk has ended with errLargeBlock.
	hasLargeBlock bool
}

// readQueue serves the requests for events. It searches the index, and reads all files, in the pool.
type readQueue struct {
	*node
	directory *directory
	indexer   *indexer
	pool      *readPool

	// ahead waits for the feed, and ready for its turn.
	ahead, ready []waitingRead
	// awaitedPosition is the highest position for which a request waits.
	awaitedPosition uint64
	// ahead is visited when checkedPosition, the sum of the applied positions, has changed, and at timeoutDueAt.
	checkedPosition uint64
	timeoutDueAt    time.Duration
	// tailUsedUntil is tailUseIntervals maintenance intervals after the latest read.
	tailUsedUntil time.Duration

	slotCache       *slotCache
	slotCacheUsedAt time.Duration
}

func (q *readQueue) addEventRequest(from protocol.Address, request *protocol.EventRequest) {
	read := waitingRead{from: from, events: request, position: max(request.Through, request.MinApplied), receivedAt: q.env.Now()}
	if request.Group != nil {
		q.stalls.recordRequest(read.receivedAt)
	}
	if q.view != nil {
		read.partitions = q.findSelectedPartitions(request)
	}
	switch {
	case !q.canAnswer(read.partitions, read.position) || len(q.ahead)+len(q.ready) >= maxWaitingReads || q.erasures.mayLackTargetAfter(getReadStart(request)):
		q.refuseRead(read)
	case read.position > q.getApplied(read.partitions):
		q.ahead, q.awaitedPosition = append(q.ahead, read), max(q.awaitedPosition, read.position)
	default:
		q.ready = append(q.ready, read)
	}
}

func (n *node) findSelectedPartitions(request *protocol.EventRequest) (partitions protocol.PartitionSet) {
	switch {
	case request.Key != nil:
		partitions.Add(n.getPartition(*request.Key))
	case len(request.Tags) > 0:
		partitions.Add(n.getPartition(request.Tags[0]))
	default:
		partitions = request.Homes
	}
	return partitions
}

func (q *readQueue) refuseRead(read waitingRead) {
	q.env.Send(read.from, &protocol.EventReply{ID: read.events.ID, Status: protocol.LookupUnavailable, StallLevel: q.stalls.getLevel()})
}

func (q *readQueue) startReads() {
	now := q.env.Now()
	if now >= q.slotCacheUsedAt+slotCacheTimeout {
		q.slotCache = nil
	}
	var positionSum uint64
	for _, g := range q.groups {
		positionSum += g.getApplied()
	}
	if len(q.ahead) > 0 && (positionSum != q.checkedPosition || q.isDue(&q.timeoutDueAt, lookupTimeout/4)) {
		q.checkedPosition, q.awaitedPosition = positionSum, 0
		q.ahead = slices.DeleteFunc(q.ahead, func(read waitingRead) bool {
			if read.position > q.getApplied(read.partitions) && now < read.receivedAt+lookupTimeout {
				q.awaitedPosition = max(q.awaitedPosition, read.position)
				return false
			}
			q.ready = append(q.ready, read)
			return true
		})
	}
	for count := 0; len(q.ready) > 0 && q.pool.hasCapacity(shortClass); count++ {
		if count == maxStartedReads {
			q.env.ScheduleFlush(now)
			break
		}
		read := q.ready[0]
		if q.ready[0], q.ready = (waitingRead{}), q.ready[1:]; now >= read.receivedAt+lookupTimeout ||
			!q.canAnswer(read.partitions, read.position) || read.position > q.getApplied(read.partitions) {
			q.refuseRead(read)
		} else {
			q.startRead(read)
		}
	}
}

// readJob builds a reply with a reader of the log.
type readJob func(reader *rangeReader) (*protocol.EventReply, error)

func (q *readQueue) startRead(read waitingRead) {
	request := read.events
	q.tailUsedUntil = q.env.Now() + tailUseIntervals*q.getMaintenanceInterval()
	span := int(min(request.Through-min(request.After, request.Through), math.MaxInt32))
	maxWalkedSpan := 8 * q.config.MaxShortRead
	if request.Group != nil {
		// Only that walk shares its decoding among the members.
		maxWalkedSpan *= groupSpanFactor
	}
	switch canLookUp := q.indexer.canLookUp(read.partitions, getReadStart(request)); {
	case request.Key == nil && len(request.Tags) == 0 && (!canLookUp || request.SelectsAppends || !read.hasLargeBlock && (len(request.Types) == 0 || span <= maxWalkedSpan)):
		// The work follows the positions, of which the homes have only a share.
		work := span * len(listPartitions(request.Homes)) / len(q.view.Map.Partitions)
		if request.Group == nil && len(request.Types) == 0 {
			work = min(work, newReplyLimit(request).maxEvents)
		}
		overlapping := q.directory.listOverlappingSections(positionRange{request.Homes, request.After, request.Through})
		ordinaryType, maxBlockBytes := q.hashOrdinaryType(), uint32(0)
		if canLookUp && request.IsStrict && !request.SelectsAppends {
			maxBlockBytes = max(request.MaxBytes, maxWalkedBlockBytes)
		}
		job := func(reader *rangeReader) (*protocol.EventReply, error) {
			reader.ordinaryType, reader.maxBlockBytes = ordinaryType, maxBlockBytes
			return reader.readSections(resolveOverlaps(overlapping), request)
		}
		if request.Group != nil && !request.SelectsAppends {
			cache := q.openSlotCache()
			job = func(reader *rangeReader) (*protocol.EventReply, error) {
				reader.ordinaryType, reader.maxBlockBytes = ordinaryType, maxBlockBytes
				return reader.readMemberEvents(cache, resolveOverlaps(overlapping), request)
			}
		}
		q.readLog(read, work, job)
	case !canLookUp:
		q.refuseRead(read)
	case request.Key != nil:
		q.searchIndex(read, q.startKeySearch(read))
	default:
		q.searchIndex(read, q.startEventSearch(request))
	}
}

func (q *readQueue) hashOrdinaryType() format.Fingerprint {
	return format.Fingerprint(q.view.Map.Hasher.HashType(dcb.ErasureType))
}

// searchIndex completes s, and reads its items. That is one task if they are few.
func (q *readQueue) searchIndex(read waitingRead, s *indexSearch) {
	var reply *protocol.EventReply
	var err error
	read.search = s
	finishSearch := func(hasRun bool) {
		switch {
		case !q.indexer.closeReader(s.reader, hasRun):
			q.refuseRead(read)
		case reply != nil || err != nil:
			q.sendReply(read, reply, err)
		case len(s.matches) == 0:
			reply, err = s.readItems(new(rangeReader))
			q.sendReply(read, reply, err)
		default:
			q.readLog(read, len(s.matches), s.readItems)
		}
	}
	if s.reader.IsComplete() {
		s.listMatches()
		finishSearch(true)
		return
	}
	log, readItems := q.log.NewSnapshot(), q.erasures.getMask().maskJob(read.events, s.readItems)
	q.pool.addSearch(shortClass, read.receivedAt, s.reader, func() {
		if s.listMatches(); len(s.matches) <= q.config.MaxShortRead {
			reply, err = runReadJob(log, readItems)
		}
	}, finishSearch)
}

// readLog takes the number of events that job will visit.
func (q *readQueue) readLog(read waitingRead, work int, job readJob) {
	var reply *protocol.EventReply
	var err error
	class, log := shortClass, q.log.NewSnapshot()
	job = q.erasures.getMask().maskJob(read.events, job)
	if work > q.config.MaxShortRead {
		class = longClass
	}
	q.pool.addTask(class, readTask{receivedAt: read.receivedAt, work: work, run: func() { reply, err = runReadJob(log, job) }, finish: func(hasRun bool) {
		if hasRun && err == nil {
			reply.IsLongRead = class == longClass && len(reply.Events) > 0
		}
		if hasRun {
			q.sendReply(read, reply, err)
		} else {
			q.refuseRead(read)
		}
	}})
}

func runReadJob(log *recordlog.Reader, job readJob) (*protocol.EventReply, error) {
	reader := rangeReaders.Get().(*rangeReader)
	reader.log = log
	reply, err := job(reader)
	clear(reader.runs[:cap(reader.runs)])
	if *reader = (rangeReader{block: reader.block, runs: reader.runs, rows: reader.rows, slotted: reader.slotted, matches: reader.matches[:0]}); reader.block != nil {
		*reader.block = loadedBlock{Columns: reader.block.Columns}
	}
	rangeReaders.Put(reader)
	return reply, err
}

// sendReply takes the outcome of every read that was not refused.
func (q *readQueue) sendReply(read waitingRead, reply *protocol.EventReply, err error) {
	needsColumns := errors.Is(err, errNeedsColumns)
	if errors.Is(err, errLargeBlock) {
		q.env.Probe("blockstore.large_block_avoided")
		read.hasLargeBlock = true
		q.ready = append(q.ready, read)
		q.env.ScheduleFlush(q.env.Now())
	} else if s := read.search; s != nil && (needsColumns || isLogDamage(err)) && read.events.Through <= q.getApplied(read.partitions) {
		if read.search = nil; !needsColumns {
			q.env.Probe("blockstore.locators_refreshed")
		}
		q.readLog(read, len(s.matches), s.planRefreshedRead(q.directory, read.partitions, q.hashOrdinaryType()))
	} else if err != nil {
		if !needsColumns {
			q.reportReadFailure(err)
		}
		q.refuseRead(read)
	} else {
		reply.StallLevel = q.stalls.getLevel()
		q.env.Send(read.from, reply)
	}
}
