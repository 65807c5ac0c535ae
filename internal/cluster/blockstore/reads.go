package blockstore

import (
	"slices"
	"sync"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
	"github.com/wildgate/tagstore/internal/storage/format"
)

const (
	// maxWaitingReads bounds the queued requests, and maxRunningReads the disk's queue depth and the memory of replies.
	maxWaitingReads = 32 << 10
	maxRunningReads = 32
	// maxReplyBytes and maxReplyEvents end a reply after the append that reaches them.
	maxReplyBytes  = 4 << 20
	maxReplyEvents = 64 << 10
	// maxTagMatches bounds the matches that one read takes from the index, apart from those of its last append.
	maxTagMatches = 16 << 10
	// minEventBytes estimates how many matches can fit into a reply.
	minEventBytes = 128
)

// rangeReaders keeps the buffers of reads.
var rangeReaders = sync.Pool{New: func() any { return new(rangeReader) }}

type waitingRead struct {
	from       protocol.Address
	events     *protocol.EventRequest
	partitions protocol.PartitionSet
	receivedAt time.Duration
}

// readQueue serves the requests for events. It consults the index on the machine, and reads the log in the background.
type readQueue struct {
	*node
	directory *directory
	indexer   *indexer

	// ahead waits for the feed, and ready for its turn.
	ahead, ready []waitingRead
	// awaitedPosition is the highest position for which a request waits.
	awaitedPosition uint64
	// ahead is visited when checkedPosition, the sum of the applied positions, has changed, and at timeoutDueAt.
	checkedPosition uint64
	timeoutDueAt    time.Duration
	runningCount    int
}

func (q *readQueue) addEventRequest(from protocol.Address, request *protocol.EventRequest) {
	read := waitingRead{from: from, events: request, receivedAt: q.env.Now()}
	if q.view != nil {
		read.partitions = q.findSelectedPartitions(request)
	}
	switch {
	case !q.canAnswer(read.partitions, request.Through) || len(q.ahead)+len(q.ready) >= maxWaitingReads:
		q.refuseRead(read)
	case request.Through > q.getApplied(read.partitions):
		q.ahead, q.awaitedPosition = append(q.ahead, read), max(q.awaitedPosition, request.Through)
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

func (read waitingRead) buildRefusal() protocol.Message {
	return &protocol.EventReply{ID: read.events.ID, Status: protocol.LookupUnavailable}
}

func (q *readQueue) refuseRead(read waitingRead) { q.env.Send(read.from, read.buildRefusal()) }

func (q *readQueue) startReads() {
	now := q.env.Now()
	var positionSum uint64
	for _, g := range q.groups {
		positionSum += g.getApplied()
	}
	if len(q.ahead) > 0 && (positionSum != q.checkedPosition || q.isDue(&q.timeoutDueAt, lookupTimeout/4)) {
		q.checkedPosition, q.awaitedPosition = positionSum, 0
		q.ahead = slices.DeleteFunc(q.ahead, func(read waitingRead) bool {
			if read.events.Through > q.getApplied(read.partitions) && now < read.receivedAt+lookupTimeout {
				q.awaitedPosition = max(q.awaitedPosition, read.events.Through)
				return false
			}
			q.ready = append(q.ready, read)
			return true
		})
	}
	for len(q.ready) > 0 && q.runningCount < maxRunningReads {
		read := q.ready[0]
		if q.ready[0], q.ready = (waitingRead{}), q.ready[1:]; now >= read.receivedAt+lookupTimeout ||
			!q.canAnswer(read.partitions, read.events.Through) || read.events.Through > q.getApplied(read.partitions) {
			q.refuseRead(read)
		} else {
			q.startRead(read)
		}
	}
}

// readJob builds a reply with a reader of the log.
type readJob func(reader *rangeReader) (protocol.Message, error)

func (q *readQueue) startRead(read waitingRead) {
	reply, job, err := q.planRead(read)
	sendReply := func() {
		if err != nil {
			q.env.Logger().Error("a read has failed", "error", err)
			reply = read.buildRefusal()
		}
		q.env.Send(read.from, reply)
	}
	if err != nil {
		q.indexer.recordFailure(err)
		q.refuseRead(read)
		return
	}
	if job == nil {
		sendReply()
		return
	}
	log := q.log.NewSnapshot()
	q.runningCount++
	q.env.RunInBackground(func() {
		reader := rangeReaders.Get().(*rangeReader)
		reader.log = log
		reply, err = job(reader)
		*reader = rangeReader{block: loadedBlock{Columns: reader.block.Columns}, rows: reader.rows}
		rangeReaders.Put(reader)
	}, func() {
		q.runningCount--
		sendReply()
	})
}

// planRead returns one of its results.
func (q *readQueue) planRead(read waitingRead) (protocol.Message, readJob, error) {
	switch request := read.events; {
	case (request.Key != nil || len(request.Tags) > 0) && !q.indexer.canLookUp(read.partitions):
		return read.buildRefusal(), nil, nil
	case request.Key != nil:
		return q.planKeyRead(request, q.getApplied(read.partitions))
	case len(request.Tags) > 0:
		return q.planTagRead(request)
	default:
		sections := q.directory.listSections(request.Homes, request.After, request.Through)
		return nil, func(reader *rangeReader) (protocol.Message, error) { return reader.readSections(sections, request) }, nil
	}
}

func (q *readQueue) planKeyRead(request *protocol.EventRequest, applied uint64) (protocol.Message, readJob, error) {
	var results [1]entryindex.KeyResult
	err := q.indexer.index.LookupKeys([]format.Fingerprint{*request.Key}, results[:])
	reply := &protocol.EventReply{ID: request.ID, Covered: applied, KeyPosition: results[0].Position, KeyDigest: results[0].Digest}
	if err != nil || results[0].Locator == 0 {
		return reply, nil, err
	}
	return nil, func(reader *rangeReader) (protocol.Message, error) {
		return reply, readMatches(reader.log, request, reply, []entryindex.Match{{Position: reply.KeyPosition, Locator: results[0].Locator}}, matchBounds{isComplete: true})
	}, nil
}

func (q *readQueue) planTagRead(request *protocol.EventRequest) (protocol.Message, readJob, error) {
	limit := newReplyLimit(request)
	query := entryindex.ScanQuery{
		Query: entryindex.Query{Tags: request.Tags, Types: request.Types, After: request.After}, Through: request.Through,
		MaxCount: min(limit.maxEvents, limit.maxBytes/minEventBytes+1, maxTagMatches), IsBackward: request.IsBackward,
	}
	matches, resume, err := q.indexer.index.Scan(query, nil)
	reply := &protocol.EventReply{ID: request.ID, Covered: request.Through}
	// The last append may continue beyond resume, for fewer than dcb.MaxAppendEvents positions, and with the same timestamp.
	if request.IsBackward {
		query.After, query.Through = max(request.After, resume-min(resume, dcb.MaxAppendEvents)), resume
	} else {
		query.After, query.Through = resume, min(request.Through, resume+dcb.MaxAppendEvents)
	}
	bounds := matchBounds{resume: resume, isComplete: query.After >= query.Through}
	last := len(matches) - 1
	for query.MaxCount = 4; err == nil && last >= 0 && query.After < query.Through && matches[len(matches)-1].Timestamp == matches[last].Timestamp; query.MaxCount *= 4 {
		if matches, resume, err = q.indexer.index.Scan(query, matches); request.IsBackward {
			query.Through = resume
		} else {
			query.After = resume
		}
	}
	switch {
	case err != nil:
		return nil, nil, err
	case len(matches) == 0 && bounds.isComplete:
		return reply, nil, nil
	}
	return nil, func(reader *rangeReader) (protocol.Message, error) {
		return reply, readMatches(reader.log, request, reply, matches, bounds)
	}, nil
}
