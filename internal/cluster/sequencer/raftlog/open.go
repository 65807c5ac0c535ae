package raftlog

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/storage/divergence"
)

// Open loads the log in path, creating the directory if necessary. Damage is
// not an error: the Log then holds the intact prefix, and IsDamaged is true.
// No file changes before the first write. That write replaces the log file, since
// what Open read may include a frame that a failed fsync left only in the page cache.
func Open(env machine.Environment, fs vfs.FS, path string) (*Log, error) {
	l := &Log{MemoryStorage: raft.NewMemoryStorage(), env: env, directory: directory{fs, path}, needsRewrite: true}
	for _, step := range []func() error{l.directory.createDirectory, l.checkDivergence, l.loadSnapshot, l.loadEntries, l.verifyEnd} {
		if err := step(); err != nil {
			return nil, fmt.Errorf("open sequencer log in %s: %w", path, err)
		}
	}
	return l, nil
}

// RecordDivergence makes every later Open fail. It returns the error with which the node stops.
func (l *Log) RecordDivergence(cause error) error {
	return divergence.Record(l.directory.fs, l.directory.path, cause)
}

func (l *Log) checkDivergence() error { return divergence.Check(l.directory.fs, l.directory.path) }

func (l *Log) loadSnapshot() error {
	data, err := l.directory.readFile(snapshotFileName)
	if data == nil || err != nil {
		return err
	}
	if !isPaddedFrame(data) {
		l.damaged = true
		return nil
	}
	var snapshot Snapshot
	if err := decodeFrame(data[:measureFrame(data)], &snapshot); err != nil || snapshot.Index == 0 {
		return err
	}
	return l.resetToSnapshot(snapshot)
}

func (l *Log) loadEntries() error {
	data, err := l.directory.readFile(logFileName)
	if err != nil {
		return err
	}
	entries, err := l.replayRecords(data)
	if err != nil {
		return err
	}
	if err := l.Append(l.selectEntriesAfterSnapshot(entries)); err != nil {
		return err
	}
	lastIndex := l.GetLastEntryID().Index
	l.damaged = l.damaged || l.hardState.Commit > lastIndex
	l.hardState.Commit = max(l.snapshot.Index, min(l.hardState.Commit, lastIndex))
	l.appendedBytes = len(data)
	return nil
}

// replayRecords sets the hard state from the log file's content and returns its entries.
func (l *Log) replayRecords(content []byte) ([]*raftpb.Entry, error) {
	var entries []*raftpb.Entry
	for rest := content; len(rest) > 0; {
		size := measureFrame(rest)
		if size == 0 {
			// The first frame is synced before the file gets its name, so it is never torn.
			l.damaged = l.damaged || len(rest) == len(content) || containsFrame(rest)
			if l.hasDiscardedTail = len(bytes.TrimLeft(rest, "\x00")) > 0; l.hasDiscardedTail {
				l.env.Probe("sequencer_log_tail_discarded")
			}
			break
		}
		var next record
		if err := decodeFrame(rest[:size], &next); err != nil {
			return nil, err
		}
		for _, entry := range next.entries {
			if len(entries) > 0 {
				keptCount := max(entry.GetIndex(), entries[0].GetIndex()) - entries[0].GetIndex()
				if keptCount > uint64(len(entries)) {
					l.damaged = true
					return entries, nil
				}
				entries = entries[:keptCount]
			}
			entries = append(entries, entry)
		}
		l.hardState, rest = next.hardState, rest[size:]
	}
	return entries, nil
}

// selectEntriesAfterSnapshot returns the entries that continue the snapshot.
// The snapshot is written before the log is rewritten, so after a crash the
// log may overlap it, end before it, or belong to an overwritten branch.
func (l *Log) selectEntriesAfterSnapshot(entries []*raftpb.Entry) []*raftpb.Entry {
	if len(entries) == 0 {
		return nil
	}
	if entries[0].GetIndex() > l.snapshot.Index+1 {
		l.damaged = true
		return nil
	}
	overlap := l.snapshot.Index + 1 - entries[0].GetIndex()
	if overlap > uint64(len(entries)) || overlap > 0 && entries[overlap-1].GetTerm() != l.snapshot.Term {
		return nil
	}
	return entries[overlap:]
}
