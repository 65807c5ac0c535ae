package lane

import (
	"cmp"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// reader owns the queries. They are few beside the appends, so each is an object.
type reader struct {
	*laneContext
	lookups     *lookupTable
	heads       headQueue
	contended   *contentionTable
	frequencies tagFrequencies
	running     runningReads
	window      pageWindow
	rereads     []*rereadQueue
	// sharedQueueAllowedAt is the earliest time at which an item without a conflict may join rereads.
	sharedQueueAllowedAt time.Duration
	// headlessPages have started a probe, and have not requested a head. Some may have finished.
	headlessPages []*pageQuery
	// largeAppendReads starts with the one that is running (erased_keys.go).
	largeAppendReads []func()
	// duplicates have a head, and wait for answerDuplicates.
	duplicates []usedKeyRow
}

// query is a read, a count or a key lookup.
type query interface{ startQuery(*reader) }

// queryCall is the part that all queries share.
type queryCall[Request, Result any] struct {
	*reader
	call       backend.Call[Request, Result]
	startedAt  time.Duration
	isFinished bool
}

func (q *queryCall[Request, Result]) openCall(r *reader) { q.reader, q.startedAt = r, r.now }

// awaitHead calls handleHead with a linearizable head, unless the call fails.
func (q *queryCall[Request, Result]) awaitHead(handleHead func(uint64)) {
	q.heads.requestHead(func(head uint64, err *dcb.Error) {
		if q.continueCall(err) {
			handleHead(head)
		}
	})
}

// continueCall reports whether the call goes on after a step that ended with err, which may be nil.
func (q *queryCall[Request, Result]) continueCall(err *dcb.Error) bool {
	if err == nil && q.hasCallEnded() {
		err = backend.ErrCallEnded
	}
	if err != nil {
		q.finishCall(*new(Result), err)
	}
	return !q.isFinished
}

func (q *queryCall[Request, Result]) hasCallEnded() bool {
	return q.call.Timeout != 0 && q.now-q.startedAt >= q.call.Timeout || q.call.Context != nil && q.call.Context.Err() != nil
}

func (q *queryCall[Request, Result]) finishCall(result Result, err *dcb.Error) {
	if q.isFinished {
		return
	}
	if q.isFinished = true; err == nil {
		err = q.history.checkBarePosition(q.call.BarePosition)
	}
	if err != nil {
		q.call.Done(*new(Result), err)
	} else {
		q.call.Done(result, nil)
	}
}

// keyUse describes the committed append that holds a key.
type keyUse struct {
	status        dcb.KeyStatus
	contentDigest uint64
	erasedEvents  []byte
	// followsAllTombstones is set if the append is known not to be the target of one.
	followsAllTombstones bool
}

// findKeyUse searches the history up to at least through for key. It follows changes of the map until timeoutAt.
// No error about a key may name a position, because the append may be outside the scope of the caller's token.
func (r *reader) findKeyUse(key protocol.Fingerprint, through uint64, timeoutAt time.Duration, done func(keyUse, *dcb.Error)) {
	request := &protocol.EventRequest{Through: through, Key: new(format.Fingerprint(key))}
	r.requestEvents(request, r.topology.findSet(key), readClass, func(reply *protocol.EventReply, err *dcb.Error) {
		switch {
		case err == errMapChanged && r.now < timeoutAt:
			r.findKeyUse(key, through, timeoutAt, done)
		case err != nil || reply.KeyPosition == 0:
			done(keyUse{}, err)
		default:
			done(decodeKeyUse(reply))
		}
	})
}

// requestEvents sets the ID of request and the default of its MinApplied, and sends it with the next epoch.
func (r *reader) requestEvents(request *protocol.EventRequest, set *replicaSet, class lookupClass, done func(*protocol.EventReply, *dcb.Error)) *lookup {
	request.ID, request.MinApplied = r.lookups.takeID(), cmp.Or(request.MinApplied, r.history.head)
	l := &lookup{request: request, id: request.ID, set: set, layoutVersion: r.topology.layoutVersion, class: class, done: func(message protocol.Message, err *dcb.Error) {
		reply, _ := message.(*protocol.EventReply)
		done(reply, err)
	}}
	r.lookups.queueLookup(l)
	return l
}

func decodeKeyUse(reply *protocol.EventReply) (keyUse, *dcb.Error) {
	var header format.Item
	var summary protocol.RecordSummary
	var err error
	if len(reply.Events) > 0 {
		header, err = newItemReader(reply).readItem(&reply.Events[0])
	}
	if err == nil {
		summary, _, err = protocol.DecodeRowHeader(header.Data, reply.KeyDigest)
	}
	if err != nil {
		return keyUse{}, dcb.Errorf(dcb.CodeUnavailable, "append of the idempotency key: %v", err)
	}
	status := dcb.KeyStatus{Committed: true, FirstPosition: reply.KeyPosition, LastPosition: reply.KeyPosition + uint64(summary.EventCount) - 1, Receipt: summary.Receipt}
	status.IsErasedCopy = len(summary.ErasedEvents) > 0
	return keyUse{status, summary.ContentDigest, summary.ErasedEvents, reply.NextEventBytes == protocol.KeyFollowsAllTombstones}, nil
}

// keyQuery looks up an idempotency key on its partition, at a fresh head.
type keyQuery struct {
	queryCall[*dcb.KeyRequest, dcb.KeyStatus]
	key protocol.Fingerprint
	// required has the names whose partitions must not be known to lack a quorum.
	required []protocol.Fingerprint
}

func newKeyQuery(names *fingerprinter, call backend.KeyCall) query {
	q := &keyQuery{key: names.hasher.HashKey(call.Request.IdempotencyKey), required: names.hashTags(call.Request.RequiredTags)}
	if q.call = call; len(q.required) > 0 {
		q.required = append(q.required, q.key)
	}
	return q
}

func (q *keyQuery) startQuery(r *reader) {
	q.openCall(r)
	for _, name := range q.required {
		if q.topology.findSet(name).isDown() {
			q.continueCall(translate.NewPartitionDownError(q.topology.clusterMap.Hasher.GetPartition(name), "are down"))
			return
		}
	}
	q.awaitHead(func(head uint64) {
		// Another cluster may have a key that a read-only one lacks.
		staleness := q.heads.restore.ExplainReadOnly()
		q.findKeyStatus(q.key, head, q.now+replicaTimeout, func(use keyUse, err *dcb.Error) {
			if err == nil && !use.status.Committed {
				err = staleness
			}
			q.finishCall(use.status, err)
		})
	})
}
