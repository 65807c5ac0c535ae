package simulation

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// This file compares the rows that gateways send with those that replicas store. Nodes that host different
// partitions store different parts of an attempt, and a copy may move a row to another block.

// storedRow is the content of a row, independent of its block. It has no events if it is stored only for its key.
type storedRow struct {
	hasKey bool
	key    protocol.Fingerprint
	digest uint64
	// header is at most the summary of the append, unless its block has covered the home, as isHome says.
	header   []byte
	isHome   bool
	home     protocol.PartitionID
	events   []protocol.EventSummary
	payloads [][]byte
}

// attemptContent holds the first row of an attempt that had its key, and the first that had its events, or the first of its home.
type attemptContent struct {
	keyRow, eventRow *storedRow
	// eventPartitions, which checkLayout sets, are the home and those of the tags.
	eventPartitions protocol.PartitionSet
}

func (r *storedRow) hasKeyOf(other *storedRow) bool {
	return r.hasKey && r.key == other.key && r.digest == other.digest && r.hasHeaderOf(other)
}

func (r *storedRow) hasHeaderOf(other *storedRow) bool {
	length := min(len(r.header), len(other.header))
	return bytes.Equal(r.header[:length], other.header[:length]) && (len(r.header) == len(other.header) || !r.isHome || !other.isHome)
}

func (r *storedRow) hasEventsOf(other *storedRow) bool {
	return r == other || r.home == other.home && r.hasHeaderOf(other) &&
		slices.EqualFunc(r.payloads, other.payloads, bytes.Equal) && reflect.DeepEqual(r.events, other.events)
}

// isStoredBy reports whether row, which may be nil, has all that partition must store of a. It may be erased only once a has tombstones.
func (c *cluster) isStoredBy(a *attempt, row *storedRow, partition protocol.PartitionID) bool {
	if a.erased == nil && c.hasTombstones(a.eventRow) {
		a.erased = a.listErasedContents()
	}
	return a.hasRow(row, partition, a.keyPartition) || slices.ContainsFunc(a.erased, func(erased attemptContent) bool {
		return erased.hasRow(row, partition, a.keyPartition)
	})
}

func (a *attemptContent) hasRow(row *storedRow, partition, keyPartition protocol.PartitionID) bool {
	// A summary without flags is omitted.
	hasSummary := func() bool { return len(row.header) > 0 || a.eventRow.header[0] == 0 }
	return row != nil && (partition != keyPartition || row.hasKeyOf(a.keyRow) && hasSummary()) &&
		(!a.eventPartitions.Contains(partition) || row.hasEventsOf(a.eventRow)) && (partition != a.eventRow.home || bytes.Equal(row.header, a.eventRow.header))
}

// visitRows verifies all of block, and then calls visit for each row.
func visitRows(hasher protocol.Hasher, block format.Block, visit func(protocol.AttemptID, *storedRow)) error {
	var columns format.Columns
	if err := block.Decode(&columns); err != nil {
		return err
	}
	if err := hasher.DeriveTags(block, &columns); err != nil {
		return err
	}
	chunks := make([][]format.Item, len(columns.Chunks))
	for index, extent := range columns.Chunks {
		var err error
		if _, chunks[index], err = block.GetChunk(extent).Decode(nil, nil); err != nil {
			return err
		}
	}
	getItem := func(location format.ItemLocation) []byte {
		if location == 0 {
			return nil
		}
		return bytes.Clone(chunks[location.GetChunkIndex()][location.GetOrdinal()].Data)
	}
	for _, row := range columns.Rows {
		stored := &storedRow{hasKey: row.HasKey, key: protocol.Fingerprint(row.Key), digest: row.Digest, header: getItem(row.Header), isHome: columns.IsHomeOf(&row), home: protocol.PartitionID(row.Home)}
		for _, event := range columns.GetEvents(&row) {
			summary := protocol.EventSummary{Type: protocol.Fingerprint(columns.Types[event.TypeIndex]), Quantity: event.Quantity}
			for _, tag := range columns.GetTags(&event) {
				summary.Tags = append(summary.Tags, protocol.Fingerprint(tag))
			}
			stored.events, stored.payloads = append(stored.events, summary), append(stored.payloads, getItem(event.Payload))
		}
		visit(protocol.AttemptID{Lease: protocol.LeaseID(columns.Lease), Sequence: row.Sequence}, stored)
	}
	return nil
}

func (c *cluster) observeStorageMessage(sent envelope) {
	switch message := sent.message.(type) {
	case *protocol.EpochRequest:
		if len(message.Block) > 0 {
			c.observeBlock(sent, message)
		}
	case *protocol.EpochReply:
		if message.HasAcknowledgment && message.Status == protocol.PrepareStored {
			c.observeAcknowledgments(sent, message.ID, message.Incarnation, message.Ready)
		}
	}
}

// observeBlock checks that all rows of one attempt agree.
func (c *cluster) observeBlock(sent envelope, request *protocol.EpochRequest) {
	var parts []preparedPart
	err := visitRows(c.observer.latestMap.Hasher, request.Block, func(id protocol.AttemptID, row *storedRow) {
		known := c.observeAttempt(id)
		if row.hasKey {
			known.keyRow = cmp.Or(known.keyRow, row)
		}
		if row.events != nil {
			known.eventRow = cmp.Or(known.eventRow, row)
		}
		if row.hasKey && !row.hasKeyOf(known.keyRow) || row.events != nil && !row.hasEventsOf(known.eventRow) {
			c.reportViolation("attempt %v has different rows: %+v, %+v and %+v", id, row, known.keyRow, known.eventRow)
		}
		if row.isHome && !known.eventRow.isHome {
			known.eventRow = row
		}
		if parts = append(parts, preparedPart{known, row}); row.events == nil {
			c.counters["row without events"]++
		}
	})
	if err != nil {
		c.reportViolation("%s sent an invalid block: %w", sent.from.Node, err)
	}
	c.observer.prepares[prepareID{sent.from, sent.to.Node, request.ID}] = parts
}

// checkLayout verifies that the rows of known describe the same append as request, and that request lists each partition that must store it.
func (c *cluster) checkLayout(known *attempt, request *protocol.CommitRequest) {
	keyRow, eventRow := known.keyRow, known.eventRow
	if keyRow == nil || eventRow == nil || !eventRow.isHome || len(eventRow.header) == 0 {
		c.reportViolation("attempt %v is submitted with the key in %+v and the events in %+v", known.id, keyRow, eventRow)
		return
	}
	known.eventPartitions.Add(eventRow.home)
	for _, event := range request.Events {
		for id := protocol.PartitionID(0); event.Type.IsErasureType() && int(id) < c.settings.partitionCount; id++ {
			known.eventPartitions.Add(id)
		}
		for _, tag := range event.Tags {
			known.eventPartitions.Add(c.observer.latestMap.Hasher.GetPartition(tag))
		}
	}
	var expected []protocol.PartitionID
	for id := range protocol.PartitionID(c.settings.partitionCount) {
		if id == known.keyPartition || known.eventPartitions.Contains(id) {
			expected = append(expected, id)
		}
	}
	isSameEvent := func(a, b protocol.EventSummary) bool {
		return a.Type == b.Type && a.Quantity == b.Quantity && slices.Equal(a.Tags, b.Tags)
	}
	if !slices.Equal(expected, request.Partitions) || keyRow.key != request.Key || keyRow.digest != request.Digest || !bytes.HasPrefix(eventRow.header, keyRow.header) ||
		!slices.EqualFunc(eventRow.events, request.Events, isSameEvent) || slices.ContainsFunc(eventRow.payloads, func(payload []byte) bool { return payload == nil }) {
		c.reportViolation("attempt %v has the rows %+v and %+v for partitions %v, but the request %+v", known.id, keyRow, eventRow, expected, request)
	}
}

// segmentContent holds the rows of the intact blocks in a log segment.
type segmentContent map[protocol.AttemptID][]*storedRow

// parseSegment tries each offset, so that it does not depend on the log's recovery.
func parseSegment(hasher protocol.Hasher, segment []byte) segmentContent {
	content := segmentContent{}
	for start := recordlog.HeaderBytes; start < len(segment); start++ {
		skipped := bytes.IndexByte(segment[start:], format.BlockVersion)
		if skipped < 0 {
			break
		}
		start += skipped
		// An entry's header ends with the length of its payload and its kind.
		length := int(binary.LittleEndian.Uint32(segment[start-5:]))
		if length <= len(segment)-start && visitRows(hasher, segment[start:][:length], func(id protocol.AttemptID, row *storedRow) { content[id] = append(content[id], row) }) == nil {
			start += length
		}
	}
	return content
}

// holdsDurably reports whether the synced bytes of n's disk contain all that partition must store of committed.
func (c *cluster) holdsDurably(n *node, committed *attempt, partition protocol.PartitionID) bool {
	return n.hasDurableFile(func(name string, stored []byte) bool {
		return slices.ContainsFunc(c.decodeFile(n, name, stored).content[committed.id], func(row *storedRow) bool { return c.isStoredBy(committed, row, partition) })
	})
}

// checkReplicaContent requests the commits of partition from n, as a peer would.
func (c *cluster) checkReplicaContent(n *node, partition protocol.PartitionID, expected []*attempt) error {
	var partitions protocol.PartitionSet
	partitions.Add(partition)
	for after := uint64(0); len(expected) > 0; {
		reply := c.requestSpan(n, &protocol.SpanRequest{ID: c.random.Uint64(), Partitions: partitions, After: after, Through: expected[len(expected)-1].position})
		if reply.Covered <= after {
			return fmt.Errorf("position %d is not served", expected[0].position)
		}
		rows := segmentContent{}
		for _, block := range reply.Blocks {
			if err := visitRows(c.observer.latestMap.Hasher, block, func(id protocol.AttemptID, row *storedRow) { rows[id] = append(rows[id], row) }); err != nil {
				c.reportViolation("%s served an invalid block for partition %d: %w", n.info.ID, partition, err)
				return c.err
			}
		}
		for _, served := range reply.Commits.Decode() {
			committed := c.observer.commits[served.Position]
			isCommitted := committed != nil && committed.id == served.Attempt
			if isCommitted && !slices.Contains(committed.partitions, partition) {
				continue
			}
			if !isCommitted || len(expected) == 0 || committed != expected[0] {
				c.reportViolation("%s served %+v for partition %d, which is not its next commit", n.info.ID, served, partition)
				return c.err
			}
			if !slices.ContainsFunc(rows[served.Attempt], func(row *storedRow) bool { return c.isStoredBy(committed, row, partition) }) {
				c.reportViolation("%s served %s at position %d of partition %d, expected %s", n.info.ID, describeRows(rows[served.Attempt]...), served.Position, partition,
					describeRows(committed.keyRow, committed.eventRow))
				return c.err
			}
			// The reply may come from memory, so only the scrub finds this damage.
			if n.hasFlippedBits && !c.holdsDurably(n, committed, partition) {
				return fmt.Errorf("position %d is damaged on disk", served.Position)
			}
			expected = expected[1:]
		}
		if after = reply.Covered; len(expected) > 0 && expected[0].position <= after {
			c.reportViolation("%s omitted position %d of partition %d", n.info.ID, expected[0].position, partition)
			return c.err
		}
	}
	return nil
}

func describeRows(rows ...*storedRow) (description string) {
	for _, row := range rows {
		description += fmt.Sprintf("%+v", *row)
	}
	return description
}

// requestSpan returns the reply of n, or an empty reply if there is none.
func (c *cluster) requestSpan(n *node, request *protocol.SpanRequest) protocol.SpanReply {
	answer := &outcome[protocol.SpanReply]{err: errUnanswered}
	// After a forced recovery a replica answers only registered nodes. It never sends itself a request.
	address := protocol.Address{Node: n.info.ID, Actor: protocol.ActorReplica}
	c.network.intercept = func(sent envelope) bool {
		reply, isReply := sent.message.(*protocol.SpanReply)
		if isReply && reply.ID == request.ID {
			answer.result, answer.err = *reply, nil
		}
		return isReply && sent.from == address && sent.to == address
	}
	c.deliverMessage(envelope{address, address, request})
	reply, _ := waitForAnswer(c, answer)
	return reply
}
