package gateway

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
	"github.com/wildgate/tagstore/internal/runtime/credit"
)

const (
	// prepareResendDelay, times the number of sends so far, separates resends.
	prepareResendDelay = 250 * time.Millisecond
	// maxPrepareBatchBytes ends a batch after the record that reaches it.
	maxPrepareBatchBytes = 1 << 20
)

// prepareBatch is one PrepareBatch message and its reply.
type prepareBatch struct {
	id        uint64
	lease     protocol.LeaseID
	peer      *peer
	byteCount int
	// isLarge is that of all its appends. A replica that refuses a large record refuses its whole batch.
	isLarge bool
	// appends is set from the send until the reply.
	appends []*appendOperation
	// waiterCount counts the appends that still refer to the batch.
	waiterCount int
	reply       *protocol.PrepareReply
	sentAt      time.Duration
}

// prepareTable holds the unanswered batches that an append still waits for.
type prepareTable struct {
	*laneContext
	lastID  uint64
	batches map[uint64]*prepareBatch
	// records holds each record of the next epoch once. hasSentEarly is set if a batch with some of them has been sent.
	records      []protocol.PreparedRecord
	hasSentEarly bool
	// maxByteCount is that of the largest batch of the next epoch.
	maxByteCount int
}

// delivery is the membership of one append in one prepare batch.
type delivery struct {
	batch *prepareBatch
	// parts is what the peer's partitions needed when the batch was built. The
	// acknowledgment must not count for a partition, moved to it later, that needs more.
	parts recordParts
}

// sendPrepares sends a to every replica of its participants whose
// acknowledgment it lacks.
func (g *Gateway) sendPrepares(a *appendOperation) {
	if err := g.topology.checkQuorums(a.participants); err != nil {
		a.failOperation(g, err)
		return
	}
	g.epoch.joinEpoch(a)
	a.prepareCount++
	a.preparedAt = g.now
	if a.stored.record == nil {
		g.topology.chooseLayout(a)
	}
	isFirst := len(a.deliveries) == 0
	for index, partition := range a.participants {
		for _, p := range g.topology.replicas[partition] {
			switch {
			case isFirst && g.now < p.discardsUntil:
				// The empty batch finds out when the node is ready.
				g.addToPrepareBatch(p, a, 0)
			case isFirst || !a.isAcknowledged(p, index) && !g.prepares.isQueuedAt(p, a):
				g.addToPrepareBatch(p, a, g.topology.getPartsForPeer(a, p, index))
			}
		}
	}
}

// isQueuedAt reports whether p is still working through batches that precede
// one with a. A resend to such a peer would only add to its backlog.
func (t *prepareTable) isQueuedAt(p *peer, a *appendOperation) bool {
	return t.now-p.answeredAt < prepareResendDelay && slices.ContainsFunc(a.deliveries, func(d delivery) bool {
		return d.batch.peer == p && d.batch.reply == nil && d.batch.id > p.answeredID
	})
}

func (a *appendOperation) getResendTime() time.Duration {
	return a.preparedAt + prepareResendDelay*time.Duration(a.prepareCount)
}

func (g *Gateway) resendPrepares(a *appendOperation) {
	g.dropLateCandidate(a)
	_, isMissing := g.topology.findMissingQuorum(a)
	if a.skipsWrite || !isMissing {
		// A new map can complete a quorum without a reply.
		g.scheduleAppend(a)
		return
	}
	if g.now >= a.getResendTime() {
		g.env.Probe("gateway.prepare_resent")
		g.sendPrepares(a)
	}
}

func (g *Gateway) addToPrepareBatch(p *peer, a *appendOperation, parts recordParts) {
	batch := p.prepare
	if batch != nil && p.appends[len(p.appends)-1] == a && slices.ContainsFunc(a.deliveries, func(d delivery) bool { return d.batch == batch }) {
		return
	}
	// A batch stays open until the next epoch, so its lease may have expired.
	if batch == nil || batch.lease != g.session.lease || batch.byteCount >= maxPrepareBatchBytes || batch.isLarge != a.stored.isLarge {
		batch = g.openPrepareBatch(p)
		batch.isLarge = a.stored.isLarge
	}
	p.appends = append(p.appends, a)
	previousByteCount := batch.byteCount
	if parts&partRecord != 0 {
		g.prepares.addRecord(p, g.session.getSequence(a.serial), a.stored.record)
	}
	if parts&partKeyEntry != 0 {
		g.prepares.addRecord(p, g.session.getSequence(a.serial), a.stored.keyEntry)
	}
	g.forwards.ownRate.byteCount += batch.byteCount - previousByteCount
	batch.waiterCount++
	a.deliveries = append(a.deliveries, delivery{batch: batch, parts: parts})
}

// addRecord adds record to the open batch of p. The at most two records of an append are added for all peers in a row.
func (t *prepareTable) addRecord(p *peer, sequence uint64, record protocol.Record) {
	index := max(0, len(t.records)-2)
	for index < len(t.records) && (t.records[index].Sequence != sequence || &t.records[index].Record[0] != &record[0]) {
		index++
	}
	if index == len(t.records) {
		t.records = append(t.records, protocol.PreparedRecord{Sequence: sequence, Record: record})
	}
	p.recordIndexes = append(p.recordIndexes, uint32(index))
	p.prepare.byteCount += len(record)
	t.maxByteCount = max(t.maxByteCount, p.prepare.byteCount)
}

func selectRecords(records []protocol.PreparedRecord, indexes []uint32) []protocol.PreparedRecord {
	selected := slices.Grow([]protocol.PreparedRecord(nil), len(indexes))
	for _, index := range indexes {
		selected = append(selected, records[index])
	}
	return selected
}

// openPrepareBatch starts a new batch for p, after sending its full one, if any.
func (g *Gateway) openPrepareBatch(p *peer) *prepareBatch {
	g.topology.markPending(p)
	if p.prepare != nil {
		g.prepares.sendPrepareBatch(p)
		g.prepares.hasSentEarly = true
	}
	g.prepares.lastID++
	p.prepare = &prepareBatch{id: g.prepares.lastID, lease: g.session.lease, peer: p}
	return p.prepare
}

// closePrepareBatch ends the open batch of p, and awaits its reply unless all its appends have finished.
func (t *prepareTable) closePrepareBatch(p *peer) *prepareBatch {
	batch := p.prepare
	p.prepare, batch.appends, batch.sentAt = nil, takeElements(&p.appends), t.now
	if batch.waiterCount > 0 {
		t.batches[batch.id] = batch
	}
	return batch
}

func (t *prepareTable) sendPrepareBatch(p *peer) {
	if batch := t.closePrepareBatch(p); batch.waiterCount > 0 {
		p.recordRequest(t.now)
		t.env.Send(p.address, &protocol.PrepareBatch{ID: batch.id, Lease: batch.lease, Records: selectRecords(t.records, p.recordIndexes)})
	}
	p.recordIndexes = p.recordIndexes[:0]
}

// takeElements returns a copy of buffer, and empties it for reuse.
func takeElements[T any](buffer *[]T) []T {
	elements := slices.Clone(*buffer)
	clearElements(buffer)
	return elements
}

func clearElements[T any](buffer *[]T) {
	clear(*buffer)
	*buffer = (*buffer)[:0]
}

func (g *Gateway) handlePrepareReply(from protocol.NodeID, reply *protocol.PrepareReply) {
	if p := g.lookups.recordReply(from); p != nil {
		p.avoidIfLagging(reply, g.now)
	}
	batch := g.prepares.batches[reply.ID]
	if batch == nil {
		return
	}
	delete(g.prepares.batches, reply.ID)
	batch.reply = reply
	if p := batch.peer; reply.Status == protocol.PrepareStored {
		p.answeredID, p.answeredAt = max(p.answeredID, reply.ID), g.now
		p.RecordLatency(g.now - batch.sentAt)
	}
	for _, a := range batch.appends {
		switch {
		case a.finished || a.commitBatch != nil || a.skipsWrite:
		case reply.Status == protocol.PrepareStored:
			if a.pendingScans == 0 && !g.topology.hasVerifiedQuorums(a) {
				g.scheduleAppend(a)
			}
		default:
			g.handlePrepareRefusal(a, reply.Status)
		}
	}
	batch.appends = nil
}

// handlePrepareRefusal fails a at once if a partition cannot reach a quorum.
func (g *Gateway) handlePrepareRefusal(a *appendOperation, status protocol.PrepareStatus) {
	partition, found := g.topology.findBlockedPartition(a.participants, func(p *peer) bool {
		return p.down || slices.ContainsFunc(a.deliveries, func(d delivery) bool {
			return d.batch.peer == p && d.batch.reply != nil && d.batch.reply.Status == status
		})
	})
	switch {
	case found && status == protocol.PrepareOverloaded:
		a.failOperation(g, credit.NewRefusal("the replicas of partition %d are overloaded", partition))
	case found && status == protocol.PrepareDiskFull:
		a.failOperation(g, translate.NewNoQuorumError(partition, "have a full disk"))
	}
}

// leavePrepareBatches drops the acknowledgments of a, and forgets batches that
// nobody waits for, so that a silent peer retains no memory.
func (t *prepareTable) leavePrepareBatches(a *appendOperation) {
	for _, d := range a.deliveries {
		d.batch.waiterCount--
		if d.batch.waiterCount == 0 && d.batch.reply == nil {
			delete(t.batches, d.batch.id)
		}
	}
	clear(a.inline.deliveries[:])
	a.deliveries, a.prepareCount, a.quorums = a.inline.deliveries[:0], 0, verifiedQuorums{}
}
