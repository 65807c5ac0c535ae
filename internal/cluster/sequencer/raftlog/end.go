package raftlog

import "github.com/wildgate/tagstore/internal/cluster/protocol"

// The log file alone cannot show whether an unreadable last frame was torn by
// a crash, or was acknowledged and damaged later. With other voters it does not
// matter, since recovery restores the frame from them. The only copy of a log
// instead records its last entry in the end file, after the log's fsync and
// before any acknowledgment. A log that ends before that entry is damaged.

// SetOnlyCopy selects whether later writes update the end file, at the cost of a second fsync.
func (l *Log) SetOnlyCopy(isOnlyCopy bool) { l.isOnlyCopy = isOnlyCopy }

// Code implements protocol.Codable.
func (id *EntryID) Code(c *protocol.Codec) {
	// The fixed size lets a write replace the previous one without changing the file's length.
	c.Fixed64(&id.Term)
	c.Fixed64(&id.Index)
}

func (l *Log) writeEnd(end *EntryID) (err error) {
	l.buffer = encodeFrame(l.buffer, end)
	if l.endFile == nil {
		l.endFile, err = l.directory.replaceFile(endFileName, l.buffer)
		return err
	}
	return writeAndSync(l.endFile, l.buffer, 0)
}

// verifyEnd compares the loaded log with the end file, if there is one.
func (l *Log) verifyEnd() error {
	data, err := l.directory.readFile(endFileName)
	if data == nil || err != nil {
		return err
	}
	if !isSingleFrame(data) {
		// The two files are written in turn, so a crash tears at most one.
		l.damaged = l.damaged || l.hasDiscardedTail
		return nil
	}
	var end EntryID
	if err := decodeFrame(data, &end); err != nil {
		return err
	}
	l.damaged = l.damaged || l.GetLastEntryID().Compare(end) < 0
	return nil
}
