package raftlog

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// ReplaceSnapshotData rewrites the files, and keeps every index and term. It requires CanCompact.
func (l *Log) ReplaceSnapshotData(data []byte) {
	l.snapshot.Data = data
	l.dirty, l.needsSnapshot, l.needsRewrite = true, true, true
}

// EditEntries does the same for each entry after the snapshot for which edit returns other data than nil.
func (l *Log) EditEntries(edit func(*raftpb.Entry) ([]byte, error)) error {
	// The only possible error is ErrUnavailable, for a log without entries.
	entries, _ := l.Entries(l.snapshot.Index+1, l.GetLastEntryID().Index+1, math.MaxUint64)
	entries = slices.Clone(entries)
	for index, entry := range entries {
		if data, err := edit(entry); err != nil {
			return err
		} else if data != nil {
			// A running write may be reading entry.
			entries[index] = proto.CloneOf(entry)
			entries[index].Data, l.dirty, l.needsRewrite = data, true, true
		}
	}
	return l.Append(entries)
}
