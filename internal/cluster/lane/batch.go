package lane

import (
	"encoding/binary"
	"slices"
	"time"
	"unsafe"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
	"github.com/wildgate/tagstore/internal/contract/resend"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// This file translates requests into rows. It runs on the caller's goroutine, which keeps that work off the state machine.

const (
	// commitEntryBytes bounds the encoding of a commit request, event or guard without its names.
	commitEntryBytes = 96
	nameBytes        = 17
)

// row is one append. Its slices are parts of the columns of its batch.
type row struct {
	// commit accumulates the results of checks. Sequence and Partitions are set for each attempt.
	commit protocol.CommitRequest
	batch  *batch
	call   backend.BatchedCall
	// member is nil on the common path.
	member *member
	// contender is nil unless the row has a contended item.
	contender *contender
	// longCheck is set while a guard is being summed apart from an epoch. The timeouts of the row exclude checkDuration.
	longCheck     *longCheck
	checkDuration time.Duration
	// keyFence is nil on the common path.
	keyFence *keyFence
	// header is as in protocol/row_header.go, and events as in protocol.AppendEvents. The key starts at header[summaryBytes].
	header, events []byte
	contentDigest  uint64
	// participants has the storingCount partitions that store the row, sorted, and then those that only guards need.
	participants []protocol.PartitionID
	// ranges is parallel to commit.Guards.
	ranges []guardRange
	// ownTotals has, for a provisional row, the total of its own events for each limit.
	ownTotals []protocol.Total
	// requiredCheckEnd is the position up to which partitions must check the guards, because the sequencer found them too expensive.
	requiredCheckEnd uint64
	// fence has a token if the caller sent none, and the call thus began at this gateway.
	fence resend.Fence

	summaryBytes, commitBytes int32
	// pendingCheckCount counts the unanswered lookups of the current attempt.
	pendingCheckCount int32
	storingCount      uint16
	// conditionCount guards precede those of the limits.
	conditionCount uint16
	// erasureGuardCount is 0, or half of conditionCount (erasure.go).
	erasureGuardCount uint16
	keyPartition      protocol.PartitionID
	// With hasConflict, a committed event fails the guard at conflictGuard. That is never set in a chain.
	conflictGuard uint16
	hasConflict   bool

	hasGeneratedKey      bool
	hasTagOnKeyPartition bool
	// isKeyReplaceable is set if the client has generated the key, and a fence stops all its sends.
	isKeyReplaceable bool
	// isSubmitted is set while a commit request is outstanding. Only then can the row commit.
	isSubmitted bool
	// isUncertain is set once a commit request was outstanding as its lease expired. Only a key check then gives a definite outcome.
	isUncertain bool
	// skipsWrite is set while the attempt stores nothing. isRetried is set from the second attempt on.
	skipsWrite, isRetried bool
}

// guardRange has the position after which a guard applies, and its latest committed match that the lane knows.
type guardRange struct{ after, lastMatch uint64 }

// markConflict records that the committed event at position fails the guard at guardIndex.
func (r *row) markConflict(guardIndex int, position uint64) {
	r.hasConflict, r.skipsWrite, r.conflictGuard, r.ranges[guardIndex].lastMatch = true, true, uint16(guardIndex), position
	r.endLongCheck()
}

// isPlainCondition reports whether any match fails the guard at guardIndex.
func (r *row) isPlainCondition(guardIndex int32) bool {
	return guardIndex < int32(r.conditionCount) && !r.isInChain()
}

// addTotal takes the matches of the guard at guardIndex from its checked position through the position covered.
func (r *row) addTotal(guardIndex int32, result *protocol.TotalResult, covered uint64) {
	guard, lastMatch := &r.commit.Guards[guardIndex], &r.ranges[guardIndex].lastMatch
	guard.Base, guard.Checked, *lastMatch = guard.Base.Add(protocol.Total(result.Total)), max(guard.Checked, covered), max(*lastMatch, result.Position)
	if guard.Base.Count > 0 && r.isPlainCondition(guardIndex) && !r.hasConflict {
		r.markConflict(int(guardIndex), *lastMatch)
	}
}

// getAge returns the time that counts toward the lane's own timeouts of r.
func (r *row) getAge(now time.Duration) time.Duration {
	return now - r.batch.startedAt - r.checkDuration
}

// readEvent returns the event at offset in r.events, and the offset of the next one.
func (r *row) readEvent(offset int) (event []byte, nextOffset int) {
	length, prefixBytes := binary.Uvarint(r.events[offset:])
	return r.events[offset+prefixBytes:][:length], offset + prefixBytes + int(length)
}

// getWindowCost returns what r counts in the window of a replica set or an item.
func (r *row) getWindowCost() int32 { return int32(1 + len(r.events)/windowUnitBytes) }

// getDeadline requires a call with a timeout.
func (r *row) getDeadline() time.Duration { return r.batch.startedAt - r.batch.delay + r.call.Timeout }

func (r *row) getKey() string { return string(r.header[r.summaryBytes:]) }

// batch implements backend.Batch. After Submit it belongs to the lane, which reuses it when it has delivered all results.
type batch struct {
	backend.BatchSource
	entry    entry
	identity *identity
	// isLight and isPipelined are as in backend.Call.
	isLight, isPipelined bool
	startTime            time.Time
	// startedAt is startTime on the lane's clock. The timeouts of the calls had started delay earlier.
	startedAt, delay time.Duration
	unfinishedCount  int
	sizeClass        int

	// A column may move when it grows. The earlier rows then keep its former memory.
	rows       []row
	payload    []byte
	events     []protocol.EventSummary
	guards     []protocol.Guard
	ranges     []guardRange
	ownTotals  []protocol.Total
	partitions []protocol.PartitionID
	names      fingerprinter
	results    []backend.BatchedResult
	members    memberColumns
	// bareEvents is the memory of computeContentDigest.
	bareEvents []dcb.Event
}

// Submit implements backend.Batch.
func (b *batch) Submit(startTime time.Time, delay time.Duration, isLight bool) {
	b.startTime, b.delay, b.isLight = startTime, delay, isLight
	// The lane may reuse b as soon as it is queued.
	target := b.entry
	if shouldWake := target.lane.intake.arrivals.addBatch(b); startTime.IsZero() {
		// Its calls start when the lane takes them, so it must not wait for the next epoch.
		target.post(target.lane.acceptArrivals)
	} else if shouldWake {
		target.post(wakeLane)
	}
}

// acceptArrivals must be called as a step of the machine.
func (l *Lane) acceptArrivals() {
	l.now = l.env.Now()
	l.intake.acceptArrivals()
}

// wakeLane is an empty step, which a flush follows.
func wakeLane() {}

func (b *batch) addRow(call backend.BatchedCall) *row {
	b.rows = append(b.rows, row{})
	r := &b.rows[len(b.rows)-1]
	r.batch, r.call, r.commit.Writer.Token = b, call, b.Caller.ID
	b.names.forgetTags()
	return r
}

// AddAppend implements backend.Batch.
func (b *batch) AddAppend(request *dcb.AppendRequest, call backend.BatchedCall) {
	r, key := b.addRow(call), request.IdempotencyKey
	commit := &r.commit
	if condition := request.Condition; condition != nil && condition.Chain != nil {
		b.addMember(r, condition.Chain)
	}
	b.addEvents(r, request.Events)
	if r.hasGeneratedKey = key == ""; r.hasGeneratedKey {
		key = b.generateKey(commit.Events)
	} else {
		// The position may exceed the head that this gateway knows. The sequencer validates it.
		position, isGenerated := resend.ParseGeneratedKey(key, b.identity.historyID)
		commit.KeyChecked, commit.FencesRefusal = position, request.NeedsFence() || !isGenerated && r.member == nil && !request.IsProvisional
		r.isKeyReplaceable = request.IsNewKey && !request.IsProvisional && !request.FenceToken.IsZero()
	}
	commit.Key, commit.FenceToken, commit.CallID, commit.CallScope = b.identity.hasher.HashKey(key), request.FenceToken, request.CallID, request.CallScope
	commit.IsProvisional, commit.IsFence = request.IsProvisional, len(request.Events) == 0 && !r.hasGeneratedKey
	b.addGuards(r, request.Condition, request.Limits)
	b.addPayload(r, key, request)
	b.addParticipants(r)
}

func (b *batch) addEvents(r *row, events []dcb.Event) {
	start, nameCount, maxNameCount := len(b.events), 0, 0
	for index := range events {
		maxNameCount += 1 + len(events[index].Tags)
	}
	// The summaries refer to the column, so each growth within the loop would keep the previous array alive.
	b.names.column = slices.Grow(b.names.column, maxNameCount)
	for index := range events {
		event := &events[index]
		summary := protocol.EventSummary{Type: b.names.hashType(event.Type)[0], Tags: b.names.hashEventTags(event.Tags), Quantity: event.GetQuantity()}
		if event.IsTombstone() {
			b.summarizeTombstone(event, &summary)
		}
		b.events, nameCount = append(b.events, summary), nameCount+len(summary.Tags)
	}
	r.commit.Events = b.events[start:]
	r.commitBytes += int32(commitEntryBytes*(1+len(events)) + nameBytes*nameCount)
}

// addGuards adds one guard per condition item, and then one per limit.
func (b *batch) addGuards(r *row, condition *dcb.AppendCondition, limits []dcb.Limit) {
	start := len(b.guards)
	if condition != nil {
		for index, item := range translate.GetQueryItems(condition.FailIfEventsMatch) {
			guard := b.addGuard(r, item, translate.GetItemAfter(condition.After, condition.ItemAfter, index))
			if condition.Chain != nil && index < len(condition.Chain.SeenCounts) {
				guard.MaxCount = condition.Chain.SeenCounts[index]
			}
		}
		if query := &condition.FailIfEventsMatch; query.IncludesErasures && len(query.Items) > 0 {
			b.addErasureGuards(r, start)
		}
	}
	r.conditionCount = uint16(len(b.guards) - start)
	for index := range limits {
		translate.SetLimit(b.addGuard(r, limits[index].Item, 0), &limits[index])
	}
	r.commit.Guards, r.ranges = b.guards[start:], b.ranges[start:]
	// The cost is events times limits, which no state machine may spend.
	limitGuards := r.commit.Guards[r.conditionCount:]
	if translate.SumOwnEvents(limitGuards, r.commit.Events); r.commit.IsProvisional {
		start = len(b.ownTotals)
		for index := range limitGuards {
			b.ownTotals = append(b.ownTotals, limitGuards[index].Base)
		}
		r.ownTotals = b.ownTotals[start:]
	}
}

func (b *batch) addGuard(r *row, item dcb.QueryItem, after uint64) *protocol.Guard {
	b.guards, b.ranges = append(b.guards, protocol.Guard{}), append(b.ranges, guardRange{after: after})
	guard := &b.guards[len(b.guards)-1]
	guard.Item, guard.Checked = b.names.hashItem(item), after
	r.commitBytes += int32(commitEntryBytes + nameBytes*(len(item.Types)+len(item.Tags)))
	return guard
}

func (b *batch) addPayload(r *row, key string, request *dcb.AppendRequest) {
	hasher, start := b.identity.hasher, len(b.payload)
	b.payload = protocol.AppendEvents(b.payload, request.Events)
	r.events, start = b.payload[start:], len(b.payload)
	r.commit.Digest = hasher.HashEvents(r.events)
	if r.contentDigest = r.commit.Digest; slices.ContainsFunc(request.Events, func(event dcb.Event) bool { return len(event.Metadata) > 0 }) {
		r.contentDigest = b.computeContentDigest(request.Events)
	}
	summary := protocol.RecordSummary{EventCount: uint32(len(request.Events)), ContentDigest: r.contentDigest, Receipt: request.Receipt}
	if summary.ErasedEvents, summary.Receipt.IsErased = protocol.MarkErasedEvents(request.Events), false; summary.ErasedEvents != nil {
		summary.Receipt = dcb.Receipt{IsErased: true}
	}
	b.payload = protocol.AppendRowSummary(b.payload, &summary, r.commit.Digest)
	r.summaryBytes, b.payload = int32(len(b.payload)-start), append(b.payload, key...)
	r.header = b.payload[start:]
}

// computeContentDigest is protocol.ComputeContentDigest in the memory of b.
func (b *batch) computeContentDigest(events []dcb.Event) uint64 {
	b.bareEvents = append(b.bareEvents[:0], events...)
	for index := range b.bareEvents {
		b.bareEvents[index].Metadata = nil
	}
	digest := b.identity.hasher.HashEvents(protocol.AppendEvents(b.payload[len(b.payload):], b.bareEvents))
	clear(b.bareEvents)
	return digest
}

func (b *batch) addParticipants(r *row) {
	var added [protocol.MaxPartitionCount / 64]uint64
	hasher, start := b.identity.hasher, len(b.partitions)
	addPartition := func(partition protocol.PartitionID) (isNew bool) {
		bit := uint64(1) << (partition % 64)
		if isNew = added[partition/64]&bit == 0; isNew {
			added[partition/64] |= bit
			b.partitions = append(b.partitions, partition)
		}
		return isNew
	}
	for index := range r.commit.Events {
		for _, tag := range r.commit.Events[index].Tags {
			addPartition(hasher.GetPartition(tag))
		}
	}
	if r.hasTombstones() {
		for partition := range hasher.PartitionCount {
			addPartition(protocol.PartitionID(partition))
		}
	}
	r.keyPartition = hasher.GetPartition(r.commit.Key)
	r.hasTagOnKeyPartition = !addPartition(r.keyPartition)
	r.storingCount = uint16(len(b.partitions) - start)
	slices.Sort(b.partitions[start:])
	for index := range r.commit.Guards {
		if tags := r.commit.Guards[index].Item.Tags; len(tags) > 0 {
			addPartition(hasher.GetPartition(tags[0]))
			continue
		}
		for partition := range protocol.PartitionID(hasher.PartitionCount) {
			addPartition(partition)
		}
		break
	}
	r.participants = b.partitions[start:]
}

// convertNames views names as the fingerprints of package format, which have the same fields.
func convertNames(names []protocol.Fingerprint) []format.Fingerprint {
	return unsafe.Slice((*format.Fingerprint)(unsafe.SliceData(names)), len(names))
}
