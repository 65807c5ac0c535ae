package lane

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
	"github.com/wildgate/tagstore/internal/runtime/bulk"
	"github.com/wildgate/tagstore/internal/storage/format"
)

func (e entry) SubmitRecordReads(calls []backend.RecordReadCall) {
	for _, call := range calls {
		submitQuery(e, call, func(_ *fingerprinter, call backend.RecordReadCall) query {
			q := new(appendsQuery)
			q.call = call
			return q
		})
	}
}

// appendsQuery reads one page of whole appends from their homes, with one request for each replica set.
// A set withholds an append above its share of the page, and only the first such appends are then requested again.
type appendsQuery struct {
	queryCall[backend.RecordRange, backend.RecordPage]
	// startCount voids the requests of an earlier map.
	startCount int
	// replies is parallel to sets, which belong to the topology with layoutVersion.
	layoutVersion uint64
	sets          []*replicaSet
	replies       []*protocol.EventReply
	pendingCount  int
}

func (q *appendsQuery) startQuery(r *reader) {
	q.openCall(r)
	// The head must be fresh even if it is known to exceed the range, since any later tombstone may erase its events.
	q.awaitArchiveHead(func(head uint64) {
		if q.continueCall(translate.CheckReadPositions(&dcb.ReadRequest{After: q.call.Request.After, Head: q.call.Request.Through}, head)) {
			q.requestAppends()
		}
	})
}

func (q *appendsQuery) requestAppends() {
	q.startCount, q.layoutVersion = q.startCount+1, q.topology.layoutVersion
	q.sets, q.replies, q.pendingCount = q.topology.sets, make([]*protocol.EventReply, len(q.topology.sets)), len(q.topology.sets)
	for index := range q.sets {
		q.requestFromSet(index, len(q.sets) > 1)
	}
}

func (q *appendsQuery) requestFromSet(index int, isStrict bool) {
	selected, set, startCount, class := q.call.Request, q.sets[index], q.startCount, readClass
	if selected.Through-selected.After > maxShortSpan {
		class = longClass
	}
	maxBytes := max(1, pageBytes/len(q.sets))
	request := &protocol.EventRequest{
		After: selected.After, Through: selected.Through, Homes: set.partitions, SelectsAppends: true,
		MaxBytes: uint32(maxBytes), MaxEvents: uint32(maxBytes/minEventBytes + 1), IsStrict: isStrict,
	}
	q.requestEvents(request, set, class, func(reply *protocol.EventReply, err *dcb.Error) {
		switch {
		case q.startCount != startCount || q.isFinished:
		case err == errMapChanged && q.now-q.startedAt < replicaTimeout:
			q.requestAppends()
		case q.continueCall(err):
			if q.replies[index] = reply; !q.reserveMemory(0) {
				q.continueCall(backend.ErrNoMemory)
			} else if q.pendingCount--; q.pendingCount == 0 && (!isStrict || !q.requestWithheldAppends()) {
				q.answerWithPage()
			}
		}
	})
}

// reserveMemory asks for the replies so far, and for decodedBytes beside them.
func (q *appendsQuery) reserveMemory(decodedBytes int) bool {
	frameBytes := 0
	for _, reply := range q.replies {
		if reply != nil {
			frameBytes += measureFrame(reply)
		}
	}
	return q.call.ReserveMemory == nil || q.call.ReserveMemory(frameBytes, decodedBytes)
}

// requestWithheldAppends requests those that the page has capacity for, in the order of their positions, and reports whether there are any.
func (q *appendsQuery) requestWithheldAppends() bool {
	if q.layoutVersion != q.topology.layoutVersion {
		q.requestAppends()
		return true
	}
	var stopped []int
	for index, reply := range q.replies {
		if reply.Status == protocol.LookupPartial {
			stopped = append(stopped, index)
		}
	}
	slices.SortStableFunc(stopped, func(a, b int) int { return cmp.Compare(q.replies[a].Covered, q.replies[b].Covered) })
	// The page ends at the first reply that has stopped for another reason.
	count := 0
	for byteCount := 0; count < len(stopped) && byteCount < pageBytes && q.replies[stopped[count]].NextEventBytes > 0; count++ {
		byteCount += int(q.replies[stopped[count]].NextEventBytes)
	}
	q.pendingCount = count
	for _, index := range stopped[:count] {
		q.requestFromSet(index, false)
	}
	return count > 0
}

func (q *appendsQuery) answerWithPage() {
	var page backend.RecordPage
	var err *dcb.Error
	through := q.call.Request.Through
	q.env.RunInBackground(func() { bulk.Run(func() { page, err = mergeAppends(q.replies, through, q.reserveMemory) }) }, func() { q.finishCall(page, err) })
}

// listedAppend is one append of a reply.
type listedAppend struct {
	items *itemReader
	// locations has the header, and then the events.
	locations []protocol.EventLocation
}

// mergeAppends returns the appends up to through, or up to where the first reply has stopped or the page is full.
// It passes the page's size to reserveMemory before it decompresses the replies, and before it decodes an append that exceeds the last grant.
func mergeAppends(replies []*protocol.EventReply, through uint64, reserveMemory func(decodedBytes int) bool) (backend.RecordPage, *dcb.Error) {
	var listed []listedAppend
	reservedBytes := 0
	for _, reply := range replies {
		reservedBytes += measureReply(reply)
		if reply.Status == protocol.LookupPartial {
			through = min(through, reply.Covered)
		}
		items, start := newItemReader(reply), 0
		for end := 1; end <= len(reply.Events); end++ {
			// Only a header has the position of the next location.
			if end == len(reply.Events) || end+1 < len(reply.Events) && reply.Events[end].Position == reply.Events[end+1].Position {
				listed, start = append(listed, listedAppend{items, reply.Events[start:end]}), end
			}
		}
	}
	if !reserveMemory(reservedBytes) {
		return backend.RecordPage{}, backend.ErrNoMemory
	}
	slices.SortFunc(listed, func(a, b listedAppend) int { return cmp.Compare(a.locations[0].Position, b.locations[0].Position) })
	page, byteCount, decodedBytes := backend.RecordPage{Appends: make([]backend.StoredAppend, 0, len(listed)), Covered: through}, 0, 0
	var decoder appendDecoder
	for _, next := range listed {
		position := next.locations[0].Position
		if position > through || byteCount >= pageBytes || decodedBytes >= maxDecodedPageBytes {
			page.Covered = min(through, position-1)
			break
		}
		itemBytes, appendBytes, err := decoder.readItems(next)
		if byteCount, decodedBytes = byteCount+itemBytes, decodedBytes+appendBytes; err == nil && decodedBytes > reservedBytes {
			// The margin keeps the requests rare.
			if reservedBytes = decodedBytes + min(decodedBytes, pageBytes)/8; !reserveMemory(reservedBytes) {
				if len(page.Appends) == 0 {
					return backend.RecordPage{}, backend.ErrNoMemory
				}
				page.Covered = position - 1
				break
			}
		}
		var decoded backend.StoredAppend
		if err == nil {
			decoded, err = decoder.decodeAppend(&next.locations[0])
		}
		if err != nil {
			return backend.RecordPage{}, dcb.Errorf(dcb.CodeUnavailable, "append at position %d: %v", position, err)
		}
		page.Appends = append(page.Appends, decoded)
	}
	return page, nil
}

// appendDecoder measures an append, and then decodes it.
type appendDecoder struct {
	protocol.EventDecoder
	// items has the header and the events of the latest readItems.
	items [][]byte
}

// readItems returns the size of listed in a page, and its memory once it is decoded.
func (d *appendDecoder) readItems(listed listedAppend) (itemBytes, decodedBytes int, _ error) {
	d.items = d.items[:0]
	for index := range listed.locations {
		item, err := listed.items.readItem(&listed.locations[index])
		if err != nil {
			return 0, 0, err
		}
		if d.items = append(d.items, item.Data); index == 0 {
			itemBytes, decodedBytes = len(item.Data), len(item.Data)+int(unsafe.Sizeof(backend.StoredAppend{}))
		} else {
			itemBytes, decodedBytes = itemBytes+max(len(item.Data), minEventBytes), decodedBytes+protocol.EncodedEvent(item.Data).EstimateDecodedBytes()
		}
	}
	return itemBytes, decodedBytes, nil
}

// decodeAppend returns the append of the latest readItems, whose header is at location.
func (d *appendDecoder) decodeAppend(location *protocol.EventLocation) (backend.StoredAppend, error) {
	summary, key, err := protocol.DecodeRowHeader(d.items[0], 0)
	if err != nil || int(summary.EventCount) != len(d.items)-1 {
		return backend.StoredAppend{}, format.ErrCorrupt
	}
	decoded := backend.StoredAppend{
		Position: location.Position, Timestamp: location.Timestamp, Key: string(key), Receipt: summary.Receipt, Events: make([]dcb.Event, summary.EventCount),
	}
	for index := 0; index < len(decoded.Events) && err == nil; index++ {
		decoded.Events[index], err = d.DecodeEvent(d.items[1+index])
	}
	return decoded, err
}

// measureFrame returns the memory of reply itself.
func measureFrame(reply *protocol.EventReply) int {
	byteCount := len(reply.Events) * locationBytes
	for _, chunk := range reply.Chunks {
		byteCount += len(chunk)
	}
	return byteCount
}
