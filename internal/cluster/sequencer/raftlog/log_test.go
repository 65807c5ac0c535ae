package raftlog

import (
	"bytes"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const testDirectory = "/data/sequencer"

type testLog struct {
	*Log
	t   *testing.T
	env *machinetest.Environment
}

func openLog(t *testing.T, fs vfs.FS) testLog {
	env := machinetest.NewEnvironment(protocol.Address{}, 1)
	log, err := Open(env, fs, testDirectory)
	require.NoError(t, err)
	return testLog{log, t, env}
}

func (l testLog) saveEntries(firstIndex uint64, terms ...uint64) {
	for offset, term := range terms {
		entry := &raftpb.Entry{Index: new(firstIndex + uint64(offset)), Term: &term, Data: bytes.Repeat([]byte{7}, 6000)}
		require.NoError(l.t, l.SaveEntries([]*raftpb.Entry{entry}))
	}
}

func (l testLog) completeWrite() {
	l.Flush()
	l.env.CompleteTasks()
}

func (l testLog) listTerms() (terms []uint64) {
	entries, _ := l.Entries(l.snapshot.Index+1, l.GetLastEntryID().Index+1, math.MaxUint64)
	for _, entry := range entries {
		terms = append(terms, entry.GetTerm())
	}
	return terms
}

// failOperation makes each operation of kind return *err.
func failOperation(fs vfs.FS, kind errorfs.OpKind, err *error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == kind {
			return *err
		}
		return nil
	}))
}

func TestOverwrittenSuffixStaysOverwritten(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log := openLog(t, fs)
	log.saveEntries(1, 1, 1, 1)
	log.completeWrite()
	log.saveEntries(2, 2)
	log.SaveHardState(HardState{Term: 2, Vote: 3, Commit: 1})
	log.completeWrite()

	reopened := openLog(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, []uint64{1, 2}, reopened.listTerms())
	require.Equal(t, log.GetHardState(), reopened.GetHardState())
}

func TestSuffixOverwrittenBeforeItsWriteStaysOverwritten(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log := openLog(t, fs)
	log.saveEntries(1, 1, 1)
	log.completeWrite()
	log.saveEntries(3, 1, 1, 1)
	log.saveEntries(4, 2)
	log.saveEntries(2, 3)
	log.completeWrite()

	reopened := openLog(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	require.False(t, reopened.IsDamaged())
	require.Equal(t, []uint64{1, 3}, reopened.listTerms())
}

func TestFramesOverwritePaddingAndSurviveACrash(t *testing.T) {
	const writeCount = 100
	fs := vfs.NewCrashableMem()
	log, fileSizes := openLog(t, fs), map[int64]bool{}
	for index := range uint64(writeCount) {
		log.saveEntries(index+1, 1)
		log.completeWrite()
		info, err := log.file.Stat()
		require.NoError(t, err)
		fileSizes[info.Size()] = true
		reopened := openLog(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		require.Equal(t, index+1, reopened.GetLastEntryID().Index)
		require.False(t, reopened.IsDamaged() || reopened.hasDiscardedTail)
	}
	require.Less(t, len(fileSizes), writeCount/10)
}

func TestCallbackWaitsForItsOwnWrite(t *testing.T) {
	log := openLog(t, vfs.NewMem())
	var synced []uint64
	for index := uint64(1); index <= 2; index++ {
		log.saveEntries(index, 1)
		log.AfterSync(func() { synced = append(synced, index) })
		log.Flush()
	}
	require.Empty(t, synced)
	log.completeWrite()
	require.Equal(t, []uint64{1}, synced)
	log.completeWrite()
	require.Equal(t, []uint64{1, 2}, synced)
}

func TestFailedSyncStopsNodeAndTornTailIsNotDamage(t *testing.T) {
	fs := vfs.NewCrashableMem()
	var syncError error
	log := openLog(t, failOperation(fs, errorfs.OpFileSyncData, &syncError))
	log.saveEntries(1, 1)
	log.completeWrite()
	syncError = syscall.EIO
	log.saveEntries(2, 1, 1, 1)
	log.AfterSync(func() { t.Error("callback ran after a failed fsync") })
	log.completeWrite()
	require.ErrorIs(t, log.env.Failure, syscall.EIO)

	for seed := range uint64(20) {
		reopened := openLog(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 60, RNG: rand.New(rand.NewPCG(seed, 0))}))
		require.False(t, reopened.IsDamaged())
		require.Contains(t, []int{1, 4}, len(reopened.listTerms()))
	}
}

func TestWriteResumesWhenSpaceReturns(t *testing.T) {
	fs := vfs.NewCrashableMem()
	var writeError error = syscall.ENOSPC
	log := openLog(t, failOperation(fs, errorfs.OpFileWriteAt, &writeError))
	synced := false
	log.saveEntries(1, 1, 1)
	log.AfterSync(func() { synced = true })
	log.completeWrite()
	require.True(t, log.IsDiskFull())
	require.False(t, synced)

	writeError = nil
	log.env.Time += diskFullRetryInterval
	log.completeWrite()
	require.NoError(t, log.env.Failure)
	require.True(t, synced)
	require.Equal(t, []uint64{1, 1}, openLog(t, fs.CrashClone(vfs.CrashCloneCfg{})).listTerms())
}

func TestCompactionTruncatesLogFile(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log := openLog(t, fs)
	log.saveEntries(1, 1, 1, 1, 2)
	log.completeWrite()
	log.StartCompaction(EntryID{Term: 1, Index: 3}, 3, func() []byte { return []byte("state") })
	log.env.CompleteTasks()
	beforeRewrite := openLog(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, []uint64{2}, beforeRewrite.listTerms())

	log.saveEntries(5, 3)
	log.completeWrite()
	reopened := openLog(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, Snapshot{Index: 3, Term: 1, Data: []byte("state")}, reopened.GetSnapshot())
	require.Equal(t, []uint64{2, 3}, reopened.listTerms())
	require.Less(t, reopened.GetAppendedBytes(), beforeRewrite.GetAppendedBytes())
}

func TestReceivedSnapshotSupersedesConflictingLog(t *testing.T) {
	fs := vfs.NewMem()
	log := openLog(t, fs)
	log.saveEntries(1, 1, 1, 1)
	log.completeWrite()
	require.NoError(t, log.directory.writeSnapshot(&Snapshot{Index: 2, Term: 5}))

	reopened := openLog(t, fs)
	require.False(t, reopened.IsDamaged())
	require.Equal(t, EntryID{Term: 5, Index: 2}, reopened.GetLastEntryID())
}

func FuzzRecordRoundTrip(f *testing.F) {
	f.Add(protocol.Encode(nil, &record{HardState{1, 2, 3}, []*raftpb.Entry{{Index: new(uint64(1)), Data: []byte("entry")}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second record
		if protocol.Decode(data, &first) != nil {
			return
		}
		frame := encodeFrame(nil, &first)
		require.Equal(t, len(frame), measureFrame(append(frame, data...)))
		require.NoError(t, decodeFrame(frame, &second))
		require.Equal(t, frame, encodeFrame(nil, &second))
	})
}

// FuzzOpen loads a log of two frames with valid checksums, followed by tail.
func FuzzOpen(f *testing.F) {
	encodeRecord := func(index uint64) []byte {
		return protocol.Encode(nil, &record{HardState{1, 2, index}, []*raftpb.Entry{{Index: &index}, {Index: new(index + 1)}}})
	}
	f.Add(uint64(0), encodeRecord(1), encodeRecord(2), []byte(frameMagic))
	f.Add(uint64(2), encodeRecord(2), encodeRecord(9), encodeFrame(nil, &record{}))
	f.Fuzz(func(t *testing.T, snapshotIndex uint64, first, second, tail []byte) {
		var content []byte
		for _, payload := range [][]byte{first, second} {
			if decoded := new(record); protocol.Decode(payload, decoded) == nil {
				content = append(content, encodeFrame(nil, decoded)...)
			}
		}
		fs := vfs.NewMem()
		empty := openLog(t, fs)
		empty.overwriteFile(logFileName, append(content, tail...))
		empty.overwriteFile(snapshotFileName, encodeFrame(nil, &Snapshot{Index: snapshotIndex}))
		log, err := Open(empty.env, fs, testDirectory)
		if err != nil {
			return
		}
		lastIndex := log.GetLastEntryID().Index
		require.LessOrEqual(t, log.GetHardState().Commit, lastIndex)
		entries, _ := log.Entries(snapshotIndex+1, lastIndex+1, math.MaxUint64)
		for offset, entry := range entries {
			require.Equal(t, snapshotIndex+1+uint64(offset), entry.GetIndex())
		}
	})
}
