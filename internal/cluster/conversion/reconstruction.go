package conversion

import (
	"cmp"
	"errors"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// The index runs have the key, the types, the tags and the quantities of a record. If no peer can supply a damaged one,
// this file builds a row from those, so that the new index is complete and only reads of its content are refused.

// The terms of these tags list the records of a partition, the events whose home it is, and those again by type.
var (
	recordsTag   = format.Fingerprint{Low: 1}
	homeTag      = format.Fingerprint{Low: 2}
	typedHomeTag = format.Fingerprint{Low: 3}
)

// lostPayload takes the place of an event in a chunk that is never readable.
var lostPayload = protocol.EncodedEvent{0}

// indexedEvent is what the runs say about one position.
type indexedEvent struct {
	event
	home    protocol.PartitionID
	hasHome bool
	// startsRecord is set if a run lists a record at this position, and hasKey if one has its key.
	startsRecord, hasKey bool
	key                  protocol.Fingerprint
	digest               uint64
}

// indexedRange holds the entries of the records that start in a range.
type indexedRange struct {
	positionRange
	events map[uint64]*indexedEvent
}

// findEvent returns nil for a position that none of those records can have.
func (x *indexedRange) findEvent(position uint64) *indexedEvent {
	if position <= x.after || position > x.through+dcb.MaxAppendEvents {
		return nil
	}
	if x.events[position] == nil {
		x.events[position] = &indexedEvent{event: event{encoded: lostPayload}}
	}
	return x.events[position]
}

// readIndexedRange reads all of each run that overlaps positions. The result is empty if one is damaged.
func (s *source) readIndexedRange(positions positionRange) (*indexedRange, error) {
	x := &indexedRange{positions, map[uint64]*indexedEvent{}}
	for _, p := range s.partitions {
		for _, run := range p.runs {
			if max(run.after, positions.after) >= min(run.through, positions.through) {
				continue
			}
			reader, err := run.openReader(s.FS)
			if err == nil {
				err = errors.Join(x.addRun(reader, p.id), reader.file.Close())
			}
			if isRunDamage(err) {
				return new(indexedRange), nil
			} else if err != nil {
				return nil, err
			}
		}
	}
	return x, nil
}

// rowCursor reads one table of a run in order.
type rowCursor struct {
	runReader
	table  int
	number uint64
	rest   [][columnCount]uint64
	err    error
}

func (r *runReader) openTable(table int) *rowCursor {
	return &rowCursor{runReader: runReader{file: r.file, fileBytes: r.fileBytes, footer: r.footer}, table: table}
}

func (c *rowCursor) hasRow() bool {
	return c.err == nil && c.number < c.footer.Tables[c.table].RowCount
}

// readRow returns zeros after an error.
func (c *rowCursor) readRow() (row [columnCount]uint64) {
	if len(c.rest) == 0 && c.err == nil {
		c.rest, c.err = c.readRows(c.table, c.number)
	}
	if c.err == nil {
		row, c.rest, c.number = c.rest[0], c.rest[1:], c.number+1
	}
	return row
}

func (x *indexedRange) addRun(reader *runReader, id protocol.PartitionID) error {
	keys, terms, postings := reader.openTable(keyTable), reader.openTable(termTable), reader.openTable(postingTable)
	for keys.hasRow() {
		row := keys.readRow()
		if found := x.findEvent(row[2]); found != nil {
			found.hasKey, found.key, found.digest = true, protocol.Fingerprint{High: row[0], Low: row[1]}, row[3]
		}
	}
	for terms.hasRow() && postings.err == nil {
		term := terms.readRow()
		tag, sum := format.Fingerprint{High: term[0], Low: term[1]}, uint64(0)
		for count := uint64(0); count < term[5] && postings.err == nil; count++ {
			row := postings.readRow()
			switch found := x.findEvent(row[0]); {
			case found == nil || tag == homeTag:
			case tag == recordsTag:
				found.startsRecord = true
			case tag == typedHomeTag:
				found.hasHome, found.home, found.eventType, found.quantity = true, id, format.Fingerprint{High: term[2], Low: term[3]}, int64(row[4]-sum)
			default:
				found.tags = append(found.tags, tag)
			}
			sum = row[4]
		}
	}
	return cmp.Or(keys.err, terms.err, postings.err)
}

// reconstructRecord returns nil unless runs have all entries of the record at position. Its attempt is invented.
func (s *source) reconstructRecord(x *indexedRange, position uint64) *record {
	if slices.ContainsFunc(s.partitions, func(p *partitionSource) bool {
		_, isLogged := slices.BinarySearchFunc(p.logged, position, func(logged location, position uint64) int { return cmp.Compare(logged.position, position) })
		return isLogged
	}) {
		return nil
	}
	first := x.events[position]
	if first == nil || !first.hasKey || !first.hasHome {
		return nil
	}
	found := &record{attempt: protocol.AttemptID{Sequence: position}, key: first.key, digest: first.digest, home: first.home, events: []event{first.event}}
	for next := x.events[position+1]; next != nil && next.hasHome && !next.startsRecord; next = x.events[position+uint64(len(found.events))] {
		found.events = append(found.events, next.event)
	}
	found.summary.EventCount = uint32(len(found.events))
	return found
}
