// Package raftlog stores a Raft log and its snapshot in checksummed files.
//
// Every change takes effect in memory at once and reaches the disk in the
// background, with one fsync for all that accumulated during the previous one.
// The owner delays only its acknowledgments, through AfterSync, so a slow disk
// never blocks it.
package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

const (
	// diskFullRetryInterval separates write attempts while space or file descriptors are short.
	diskFullRetryInterval = 500 * time.Millisecond
	// maxPaddingBytes bounds the zeros that one write adds to the log file.
	maxPaddingBytes = 256 << 10
)

// EntryID identifies a log entry.
type EntryID struct{ Term, Index uint64 }

// Compare orders last entries as Raft elections do: by term, then by index.
func (id EntryID) Compare(other EntryID) int {
	return cmp.Or(cmp.Compare(id.Term, other.Term), cmp.Compare(id.Index, other.Index))
}

// Log is a durable Raft log. It belongs to one machine.
type Log struct {
	// peers belongs to LoadPeers and StorePeers.
	peers peersFile

	// MemoryStorage holds every entry after the previous snapshot, synced or
	// not. The owner only reads it.
	*raft.MemoryStorage
	env       machine.Environment
	directory directory
	hardState HardState
	snapshot  Snapshot
	damaged   bool
	// needsReset makes the next write empty the log file before it replaces the snapshot.
	// Otherwise a crash could leave the old entries beside an unrelated snapshot, or none.
	needsReset bool
	// hasDiscardedTail is set if Open found more than zeros after the last intact frame.
	hasDiscardedTail bool
	isOnlyCopy       bool
	// appendedBytes counts entry data since the latest snapshot.
	appendedBytes int

	// The next write. needsRewrite replaces the log file instead of appending
	// unwritten, and needsSnapshot first replaces the snapshot file.
	dirty         bool
	needsRewrite  bool
	needsSnapshot bool
	unwritten     []*raftpb.Entry
	// callbacks wait for the running write or for the next one, in order.
	callbacks []func()

	// At most one write and one compaction run at a time, and at most one of
	// them writes the snapshot file, which writingSnapshot records.
	writing         bool
	writingSnapshot bool
	// isRewriting is set if the latest write replaces the log file.
	isRewriting bool
	// writeStart is the start of the oldest write that has not succeeded.
	writeStart time.Duration
	// writeError is the result of the latest write.
	writeError error
	retryTime  time.Duration

	scrub scrubState
	// hasRosterFile is set once LoadRoster has found that file, or StoreRoster has written it.
	hasRosterFile bool

	// The remaining fields belong to the running write.
	file, endFile vfs.File
	buffer        []byte
	// file holds frames up to frameEnd, and zeros from there to fileBytes.
	frameEnd, fileBytes int
}

// IsDamaged reports whether Open found damage that no new hard state has superseded.
func (l *Log) IsDamaged() bool { return l.damaged }

// IsDiskFull reports whether the latest write failed for lack of space.
func (l *Log) IsDiskFull() bool { return durablefs.IsOutOfSpace(l.writeError) }

// GetHardState returns the latest hard state, synced or not.
func (l *Log) GetHardState() HardState { return l.hardState }

// GetSnapshot returns the latest snapshot. Its Index is 0 if there is none.
func (l *Log) GetSnapshot() Snapshot { return l.snapshot }

// GetAppendedBytes returns the size of the entries appended since the latest snapshot.
func (l *Log) GetAppendedBytes() int { return l.appendedBytes }

// GetCallbackCount returns the number of AfterSync callbacks that have not run.
func (l *Log) GetCallbackCount() int { return len(l.callbacks) }

// GetWriteDelay returns for how long the oldest incomplete write has been running.
func (l *Log) GetWriteDelay() time.Duration {
	if !l.writing && l.writeError == nil {
		return 0
	}
	return l.env.Now() - l.writeStart
}

// GetLastEntryID returns the ID of the last entry, synced or not.
func (l *Log) GetLastEntryID() EntryID {
	// MemoryStorage fails neither call for its last index.
	index, _ := l.LastIndex()
	term, _ := l.Term(index)
	return EntryID{Term: term, Index: index}
}

// SaveHardState replaces the hard state. A change of Commit alone causes no
// write: it is stored with the next one.
func (l *Log) SaveHardState(hardState HardState) {
	l.dirty = l.dirty || l.needsRewrite || hardState.Term != l.hardState.Term || hardState.Vote != l.hardState.Vote
	l.hardState, l.damaged = hardState, false
}

// StoreCommitIndex makes the next Flush write the hard state, even if only Commit has changed.
func (l *Log) StoreCommitIndex() { l.dirty = true }

// SaveEntries replaces the log from the index of the first of entries.
func (l *Log) SaveEntries(entries []*raftpb.Entry) error {
	for _, entry := range entries {
		l.appendedBytes += len(entry.GetData())
		l.dirty = true
	}
	if !l.needsRewrite && len(entries) > 0 {
		// A record holds consecutive entries, so those that entries overwrite are dropped.
		keptCount := sort.Search(len(l.unwritten), func(offset int) bool { return l.unwritten[offset].GetIndex() >= entries[0].GetIndex() })
		l.unwritten = append(l.unwritten[:keptCount], entries...)
	}
	return l.Append(entries)
}

// InstallSnapshot replaces the whole log with snapshot.
func (l *Log) InstallSnapshot(snapshot Snapshot) error {
	l.dirty, l.needsSnapshot, l.needsRewrite = true, true, true
	return l.resetToSnapshot(snapshot)
}

func (l *Log) resetToSnapshot(snapshot Snapshot) error {
	l.snapshot, l.appendedBytes = snapshot, 0
	l.hardState.Commit = snapshot.Index
	return l.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &snapshot.Index, Term: &snapshot.Term}})
}

// ResetIfIdle empties the log, unless a write or a compaction is unfinished.
func (l *Log) ResetIfIdle() bool {
	if l.dirty || l.writing || l.writingSnapshot {
		return false
	}
	l.MemoryStorage, l.hardState, l.snapshot, l.appendedBytes = raft.NewMemoryStorage(), HardState{}, Snapshot{}, 0
	l.dirty, l.needsSnapshot, l.needsRewrite, l.needsReset = true, true, true, true
	return true
}

// AfterSync calls callback once everything saved so far is durable, which may be at once.
func (l *Log) AfterSync(callback func()) {
	if l.dirty || l.writing {
		l.callbacks = append(l.callbacks, callback)
	} else {
		callback()
	}
}

// Flush starts a write, unless one is running or nothing has changed.
func (l *Log) Flush() {
	l.startScrubIfDue()
	if !l.dirty || l.writing || l.needsSnapshot && l.writingSnapshot || l.writeError != nil && l.env.Now() < l.retryTime {
		return
	}
	next := write{record: record{l.hardState, l.unwritten}, isRewrite: l.needsRewrite, isReset: l.needsReset, callbackCount: len(l.callbacks)}
	if l.needsSnapshot {
		next.snapshot, l.writingSnapshot = new(l.snapshot), true
	}
	if l.needsRewrite {
		l.scrub.fileReplaced = true
		// The only possible error is ErrUnavailable, for a log without entries.
		next.record.entries, _ = l.Entries(l.snapshot.Index+1, l.GetLastEntryID().Index+1, math.MaxUint64)
	}
	if l.isOnlyCopy {
		next.end = new(l.GetLastEntryID())
	}
	if l.writeError == nil {
		l.writeStart = l.env.Now()
	}
	l.writing, l.dirty, l.needsRewrite, l.needsSnapshot, l.unwritten = true, false, false, false, nil
	l.isRewriting, l.needsReset = next.isRewrite, false
	var err error
	l.env.RunInBackground(func() { err = l.performWrite(&next) }, func() { l.finishWrite(&next, err) })
}

// write is the content of one background write.
type write struct {
	snapshot  *Snapshot
	record    record
	isRewrite bool
	isReset   bool
	// frameBytes is the encoded size of record, once it is written.
	frameBytes int
	// end, if set, is stored in the end file once record is durable.
	end *EntryID
	// callbackCount is the number of callbacks that wait for nothing later.
	callbackCount int
}

func (l *Log) performWrite(w *write) error {
	if w.isReset {
		if err := l.writeRecord(&write{isRewrite: true}); err != nil {
			return err
		}
	}
	if w.snapshot != nil {
		if err := l.directory.writeSnapshot(w.snapshot); err != nil {
			return err
		}
	}
	if err := l.writeRecord(w); err != nil || w.end == nil {
		return err
	}
	return l.writeEnd(w.end)
}

func (l *Log) writeRecord(w *write) error {
	l.buffer = encodeFrame(l.buffer, &w.record)
	w.frameBytes = len(l.buffer)
	if !w.isRewrite {
		return l.appendFrame()
	}
	l.frameEnd, l.fileBytes = len(l.buffer), len(l.buffer)
	err := l.Close()
	if err == nil {
		l.file, err = l.directory.replaceFile(logFileName, l.buffer)
	}
	return err
}

// appendFrame durably adds the frame in buffer to the log file. A frame that
// extends the file is followed by zeros. The next ones overwrite those, so their
// fsync changes no metadata and does not wait for the file system's journal.
func (l *Log) appendFrame() error {
	offset := l.frameEnd
	if l.frameEnd += len(l.buffer); l.frameEnd > l.fileBytes {
		l.fileBytes = l.frameEnd + min(l.frameEnd, maxPaddingBytes)
		l.buffer = append(l.buffer, make([]byte, l.fileBytes-l.frameEnd)...)
	}
	return writeAndSync(l.file, l.buffer, offset)
}

func (l *Log) finishWrite(w *write, err error) {
	l.writing, l.writeError = false, err
	if w.snapshot != nil {
		l.writingSnapshot = false
	}
	if err != nil {
		// The file's tail is now unknown, so the retry replaces the file.
		l.dirty, l.needsRewrite, l.needsSnapshot = true, true, l.needsSnapshot || w.snapshot != nil
		l.needsReset = w.isReset
		l.handleWriteError(err)
		return
	}
	if w.isRewrite {
		l.scrub.syncedBytes = 0
	}
	l.scrub.syncedBytes += w.frameBytes
	readyCount := w.callbackCount
	if !l.dirty {
		readyCount = len(l.callbacks)
	}
	ready := l.callbacks[:readyCount]
	l.callbacks = l.callbacks[readyCount:]
	for _, callback := range ready {
		callback()
	}
}

// handleWriteError schedules a retry if space or another resource is short, and otherwise
// stops the node. A retry writes new files, so it does not depend on pages that an fsync lost.
func (l *Log) handleWriteError(err error) {
	switch {
	case durablefs.IsOutOfSpace(err):
		l.env.Probe("sequencer_disk_full")
	case durablefs.IsOutOfResources(err):
		l.env.Probe("sequencer_write_repeated")
		l.env.Logger().Warn("cannot write the sequencer log; retrying", "directory", l.directory.path, "error", err)
	default:
		l.env.Fail(fmt.Errorf("write sequencer log in %s: %w", l.directory.path, err))
	}
	l.retryTime = l.env.Now() + diskFullRetryInterval
}

// IsReplacingFiles reports whether a snapshot, or the rewrite of the log that follows it, is unfinished.
func (l *Log) IsReplacingFiles() bool { return l.writing && l.isRewriting || !l.CanCompact() }

// CanCompact reports whether StartCompaction may be called.
func (l *Log) CanCompact() bool {
	return !l.writingSnapshot && !l.needsSnapshot && l.env.Now() >= l.retryTime
}

// StartCompaction stores a snapshot at the committed entry id, and then
// truncates the log. It calls encodeState in the background. Memory keeps the entries after retainedAfter.
func (l *Log) StartCompaction(id EntryID, retainedAfter uint64, encodeState func() []byte) {
	l.writingSnapshot = true
	snapshot := Snapshot{Index: id.Index, Term: id.Term}
	var err error
	l.env.RunInBackground(func() {
		snapshot.Data = encodeState()
		err = l.directory.writeSnapshot(&snapshot)
	}, func() {
		l.writingSnapshot = false
		if err != nil {
			l.handleWriteError(err)
		} else if snapshot.Index > l.snapshot.Index {
			// Memory keeps one more interval, so that a slightly lagging follower
			// needs no snapshot. The only possible error is ErrCompacted.
			_ = l.Compact(min(l.snapshot.Index, retainedAfter))
			l.snapshot, l.appendedBytes, l.needsRewrite = snapshot, 0, true
		}
	})
}

// Close closes the files. No write may be running.
func (l *Log) Close() error { return errors.Join(closeFile(&l.file), closeFile(&l.endFile)) }

// closeFile closes *slot, unless it is nil, and sets it to nil.
func closeFile(slot *vfs.File) error {
	file := *slot
	if *slot = nil; file == nil {
		return nil
	}
	return file.Close()
}
