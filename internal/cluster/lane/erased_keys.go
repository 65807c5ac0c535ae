package lane

import (
	"cmp"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/bulk"
)

// An erasure replaces a stored receipt with a flag. An append without a receipt has nothing in its key's partition that could
// take that flag, so its events tell whether it is erased. They are read only if a tombstone may follow the append.

// maxConcurrentAppendBytes bounds the appends that a lane reads concurrently for that. It reads larger ones in sequence.
const maxConcurrentAppendBytes = 64 << 10

// findKeyStatus is findKeyUse for a caller that returns the receipt.
func (r *reader) findKeyStatus(key protocol.Fingerprint, through uint64, timeoutAt time.Duration, done func(keyUse, *dcb.Error)) {
	r.findKeyUse(key, through, timeoutAt, func(use keyUse, err *dcb.Error) {
		if receipt := use.status.Receipt; err != nil || !use.status.Committed || !receipt.IsZero() || receipt.IsErased || use.followsAllTombstones {
			done(use, err)
			return
		}
		search := &erasureSearch{reader: r, position: use.status.FirstPosition, through: through, timeoutAt: timeoutAt, pendingCount: len(r.topology.sets)}
		search.done = func(isErased bool, err *dcb.Error) {
			if use.status.Receipt.IsErased = isErased; err == errMapChanged && r.now < timeoutAt {
				r.findKeyStatus(key, through, timeoutAt, done)
			} else {
				done(use, err)
			}
		}
		for _, set := range r.topology.sets {
			search.requestAppend(set, true, func() {})
		}
	})
}

// erasureSearch asks all replica sets for the append at position. It needs only the answer of that append's home.
type erasureSearch struct {
	*reader
	position, through uint64
	timeoutAt         time.Duration
	pendingCount      int
	err               *dcb.Error
	// done is nil once the home has returned the append.
	done func(isErased bool, err *dcb.Error)
}

// requestAppend calls release once the reply is no longer needed.
func (s *erasureSearch) requestAppend(set *replicaSet, isStrict bool, release func()) {
	request := &protocol.EventRequest{
		After: s.position - 1, Through: s.position, MinApplied: max(s.through, s.position), Homes: set.partitions,
		SelectsAppends: true, MaxBytes: maxConcurrentAppendBytes, IsStrict: isStrict,
	}
	layoutVersion := s.topology.layoutVersion
	s.requestEvents(request, set, readClass, func(reply *protocol.EventReply, err *dcb.Error) {
		switch {
		case err == nil && len(reply.Events) > 0:
			s.inspectAppend(reply, release)
			return
		case err == nil && isStrict && reply.Status == protocol.LookupPartial:
			s.queueLargeAppend(set, layoutVersion)
		default:
			s.recordMiss(err)
		}
		release()
	})
}

func (s *erasureSearch) recordMiss(err *dcb.Error) {
	if s.err = cmp.Or(s.err, err); err == errMapChanged {
		s.err = err
	}
	if s.pendingCount--; s.pendingCount == 0 && s.done != nil {
		s.done(false, cmp.Or(s.err, dcb.Errorf(dcb.CodeUnavailable, "no replica has returned the append of the idempotency key")))
	}
}

func (s *erasureSearch) queueLargeAppend(set *replicaSet, layoutVersion uint64) {
	startNext := func() {
		if s.largeAppendReads = s.largeAppendReads[1:]; len(s.largeAppendReads) > 0 {
			s.largeAppendReads[0]()
		}
	}
	start := func() {
		switch {
		case s.topology.layoutVersion != layoutVersion:
			s.recordMiss(errMapChanged)
		case s.now >= s.timeoutAt:
			s.recordMiss(dcb.Errorf(dcb.CodeOverloaded, "too many concurrent lookups need the events of a large append"))
		default:
			s.requestAppend(set, false, startNext)
			return
		}
		startNext()
	}
	if s.largeAppendReads = append(s.largeAppendReads, start); len(s.largeAppendReads) == 1 {
		start()
	}
}

// inspectAppend takes the reply with the append's header and events.
func (s *erasureSearch) inspectAppend(reply *protocol.EventReply, release func()) {
	var isErased bool
	var failure *dcb.Error
	done := s.done
	s.done = nil
	inspect := func() {
		items := newItemReader(reply)
		for index := 1; index < len(reply.Events) && !isErased && failure == nil; index++ {
			if item, err := items.readItem(&reply.Events[index]); err != nil {
				failure = dcb.Errorf(dcb.CodeUnavailable, "append of the idempotency key: %v", err)
			} else {
				isErased = protocol.EncodedEvent(item.Data).IsErased()
			}
		}
	}
	s.env.RunInBackground(func() { bulk.Run(inspect) }, func() {
		release()
		done(isErased, failure)
	})
}
