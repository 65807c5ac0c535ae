package blockstore

import (
	"slices"
	"sync/atomic"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
)

// The index holds addresses, and a log that was rolled back may have other events there. Each start therefore draws a nonce, which
// its spans carry, and each file of the index names the latest durable span. The file is used only with a log that has led through that span.

// logMark is the end of a span, and the nonce of the start that logged it.
type logMark struct{ nonce, end uint64 }

// Code implements protocol.Codable.
func (m *logMark) Code(c *protocol.Codec) {
	c.Uvarint(&m.nonce)
	c.Uvarint(&m.end)
}

// logLineage lists the starts that have written the log.
type logLineage struct {
	nonce uint64
	// marks holds the last span of each start.
	marks []logMark
	// durable is nil until a span is known to be durable.
	durable atomic.Pointer[logMark]
}

// addMark ignores a span of an earlier start. A segment of another history then lies between its spans.
func (l *logLineage) addMark(mark logMark) {
	if last := len(l.marks) - 1; last >= 0 && l.marks[last].nonce == mark.nonce {
		l.marks[last] = mark
	} else if !slices.ContainsFunc(l.marks, func(earlier logMark) bool { return earlier.nonce == mark.nonce }) {
		l.marks = append(l.marks, mark)
	}
}

func (l *logLineage) listMarks() []logMark { return slices.Clone(l.marks) }

// finishReplay takes all that was replayed as durable.
func (l *logLineage) finishReplay() {
	if last := len(l.marks) - 1; last >= 0 {
		l.durable.Store(new(l.marks[last]))
	}
}

// getStamp is safe on any goroutine.
func (l *logLineage) getStamp() entryindex.Stamp {
	if mark := l.durable.Load(); mark != nil {
		return entryindex.Stamp{mark.nonce, mark.end}
	}
	return entryindex.Stamp{}
}

// hasStamp accepts the zero stamp. A file that precedes all spans holds only tag lists, which have no addresses.
func (l *logLineage) hasStamp(stamp entryindex.Stamp) bool {
	return stamp == entryindex.Stamp{} || slices.ContainsFunc(l.marks, func(mark logMark) bool { return mark.nonce == stamp[0] && mark.end >= stamp[1] })
}
