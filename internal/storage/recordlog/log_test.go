package recordlog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"
)

func openLog(t require.TestingT, fs vfs.FS, directory string, minimumEnd uint64) *Log {
	log, err := Open(Config{FS: fs, Directory: directory, Salt: 5, SegmentBytes: 4 * blockBytes}, minimumEnd)
	require.NoError(t, err)
	return log
}

func appendEntry(log *Log, payloadLength int) Entry {
	payload := bytes.Repeat([]byte{byte(payloadLength) | 1}, payloadLength)
	return Entry{Address: log.Append(1, payload[:payloadLength/2], payload[payloadLength/2:]), Kind: 1, Payload: payload}
}

func appendRandomEntry(log *Log, payloadLength int) Entry {
	payload := make([]byte, payloadLength)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	return Entry{Address: log.Append(1, nil, payload), Kind: 1, Payload: payload}
}

func writeLog(log *Log) error {
	write := log.StartWrite()
	if write == nil {
		return nil
	}
	write.Run()
	return log.FinishWrite(write)
}

func replayLog(t require.TestingT, log *Log, from uint64) (entries []Entry) {
	require.NoError(t, log.Replay(from, func(entry Entry) { entries = append(entries, entry) }))
	return entries
}

// garbageKind marks the entries that compactLog drops.
const garbageKind = 2

func appendGarbage(log *Log, payloadLength int) Entry {
	payload := bytes.Repeat([]byte{1}, payloadLength)
	return Entry{Address: log.Append(garbageKind, nil, payload), Kind: garbageKind, Payload: payload}
}

func isGarbageKind(entry Entry) bool { return entry.Kind == garbageKind }

func startRemoval(log *Log, address uint64, isGarbage func(Entry) bool) *Compaction {
	return log.StartRewrite(address, Rewrite{Edit: func(entry Entry) ([]byte, bool) { return nil, !isGarbage(entry) }})
}

// listSealedSegments returns those that end at or below the address limit.
func listSealedSegments(log *Log, limit uint64) []AddressRange {
	return slices.DeleteFunc(log.ListSegments(), func(segment AddressRange) bool { return segment.End > limit || !log.IsSealed(segment.Start) })
}

func compactLog(t require.TestingT, log *Log, limit uint64) {
	for _, segment := range listSealedSegments(log, limit) {
		if _, _, isCompacted := log.DescribeSegment(segment.Start); !isCompacted {
			runCompaction(t, log, startRemoval(log, segment.Start, isGarbageKind))
		}
	}
}

func runCompaction(t require.TestingT, log *Log, compaction *Compaction) {
	compaction.Run()
	require.NoError(t, log.FinishCompaction(compaction))
	require.NoError(t, compaction.RemoveOriginal())
}

func requireReadable(t require.TestingT, log *Log, entries []Entry) {
	for _, entry := range entries {
		payload, err := log.ReadEntry(entry.Address, len(entry.Payload))
		require.NoError(t, err)
		require.Equal(t, entry.Payload, payload)
	}
}

func TestEntriesSurviveReopeningOnRealDisk(t *testing.T) {
	directory := t.TempDir()
	log := openLog(t, vfs.Default, directory, 0)
	var entries []Entry
	for _, payloadLength := range []int{1, blockBytes - HeaderBytes, 3 * blockBytes, 20 * blockBytes, 300} {
		entries = append(entries, appendEntry(log, payloadLength))
		require.NoError(t, writeLog(log))
	}
	require.NoError(t, log.Close())
	log = openLog(t, vfs.Default, directory, 0)
	require.Equal(t, entries[2:], replayLog(t, log, entries[2].Address))
	requireReadable(t, log, entries)
	require.NoError(t, log.Close())
}

func TestAppendAfterReplayStartsNewSegment(t *testing.T) {
	disk := vfs.NewMem()
	log := openLog(t, disk, "/", 0)
	entries := []Entry{appendEntry(log, 100), appendEntry(log, 200)}
	require.NoError(t, writeLog(log))
	log = openLog(t, disk, "/", 0)
	replayLog(t, log, entries[1].Address)
	entries = append(entries, appendEntry(log, 1))
	require.NoError(t, writeLog(log))
	require.Equal(t, entries, replayLog(t, openLog(t, disk, "/", 0), 0))
}

// logModel is a log on a faulty disk, with the entries that it has to hold.
type logModel struct {
	disk *vfs.MemFS
	log  *Log
	// entries were appended and not discarded.
	entries    []Entry
	checkpoint uint64
	// writesUntilFull, unless negative, counts down to the writes that find no space.
	writesUntilFull int
}

func (m *logModel) openLog(t *rapid.T) {
	m.log = openLog(t, errorfs.Wrap(m.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt || operation.Kind == errorfs.OpCreate {
			if m.writesUntilFull == 0 {
				return syscall.ENOSPC
			}
			m.writesUntilFull--
		}
		return nil
	})), "/", m.checkpoint)
}

func (m *logModel) writeLog(t *rapid.T) {
	m.writesUntilFull = rapid.IntRange(-3, 4).Draw(t, "writesUntilFull")
	if err := writeLog(m.log); err != nil {
		require.ErrorIs(t, err, ErrDiskFull)
	}
	m.writesUntilFull = -1
}

// sweepLog drops the entries whose payload length is a multiple of a random divisor.
func (m *logModel) sweepLog(t *rapid.T) {
	divisor := rapid.IntRange(1, 4).Draw(t, "divisor")
	isGarbage := func(entry Entry) bool { return len(entry.Payload)%divisor == 0 }
	for _, segment := range listSealedSegments(m.log, m.checkpoint) {
		compaction := startRemoval(m.log, segment.Start, isGarbage)
		m.entries = slices.DeleteFunc(m.entries, func(entry Entry) bool { return entry.Address < segment.End && isGarbage(entry) })
		compaction.Run()
		requireReadable(t, m.log, m.entries)
		require.NoError(t, m.log.FinishCompaction(compaction))
		require.NoError(t, compaction.RemoveOriginal())
	}
}

func (m *logModel) crashLog(t *rapid.T) {
	m.entries = slices.DeleteFunc(m.entries, func(entry Entry) bool { return entry.Address >= m.log.GetDurableEnd() })
	if write := m.log.StartWrite(); write != nil {
		require.NoError(t, write.writer.writeChunk(write.chunks[0]))
	}
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	m.disk = m.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
	m.openLog(t)
	replayed := replayLog(t, m.log, m.checkpoint)
	for _, entry := range m.entries {
		if entry.Address >= m.checkpoint {
			require.Contains(t, replayed, entry)
		}
	}
}

func TestLogMatchesModelUnderTornWritesFullDisksAndCompaction(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &logModel{disk: vfs.NewCrashableMem(), writesUntilFull: -1}
		m.openLog(t)
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				for _, payloadLength := range rapid.SliceOfN(rapid.IntRange(1, 5*blockBytes), 1, 5).Draw(t, "payloadLengths") {
					appendAny := rapid.SampledFrom([]func(*Log, int) Entry{appendEntry, appendRandomEntry}).Draw(t, "append")
					if rapid.Bool().Draw(t, "isDiscarded") {
						appendGarbage(m.log, payloadLength)
					} else {
						m.entries = append(m.entries, appendAny(m.log, payloadLength))
					}
				}
			},
			"compact": func(t *rapid.T) {
				m.checkpoint = m.log.GetDurableEnd()
				compactLog(t, m.log, m.checkpoint)
			},
			"sweep": m.sweepLog,
			"write": m.writeLog,
			"crash": m.crashLog,
			"":      func(t *rapid.T) { requireReadable(t, m.log, m.entries) },
		})
	})
}

func TestEveryDamagedByteIsDetectedAndAPatchOverlaysIt(t *testing.T) {
	const payloadLength = 20
	for offset := range int64(frameHeaderBytes + HeaderBytes + payloadLength) {
		disk := vfs.NewMem()
		log := openLog(t, disk, "/", 0)
		damaged := appendRandomEntry(log, payloadLength)
		require.NoError(t, writeLog(log))
		intact := appendEntry(log, payloadLength)
		require.NoError(t, writeLog(log))
		file, err := disk.OpenReadWrite(log.segments.getPath(damaged.Address, framedSuffix), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		original := make([]byte, 1)
		require.NoError(t, readFull(file, original, offset))
		_, err = file.WriteAt([]byte{original[0] ^ 1}, offset)
		require.NoError(t, err)

		log = openLog(t, disk, "/", 0)
		require.Equal(t, []Entry{intact}, replayLog(t, log, 0))
		_, err = log.ReadEntry(damaged.Address, payloadLength)
		require.ErrorIs(t, err, ErrDamaged)
		writePatch(t, log, damaged)
		requireReadable(t, log, []Entry{damaged, intact})
	}
}

func TestDamageInCompressedBlocksIsDetectedAndAPatchOverlaysIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		disk := vfs.NewCrashableMem()
		log := openLog(t, disk, "/", 0)
		entries := []Entry{appendRandomEntry(log, 2*blockBytes)}
		for payloadLength := 300; payloadLength < 320; payloadLength++ {
			entries = append(entries, appendEntry(log, payloadLength))
		}
		appendGarbage(log, 1)
		appendEntry(log, 4*blockBytes)
		require.NoError(t, writeLog(log))
		suffix := rapid.SampledFrom([]string{framedSuffix, compactSuffix}).Draw(t, "suffix")
		if suffix == compactSuffix {
			runCompaction(t, log, startRemoval(log, entries[0].Address, isGarbageKind))
			require.True(t, log.segments.list[0].isCompacted())
		}
		requireReadable(t, log, entries)

		file, err := disk.OpenReadWrite(log.segments.getPath(entries[0].Address, log.segments.list[0].suffix), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		info, err := file.Stat()
		require.NoError(t, err)
		// The compressed blocks follow two that are stored unchanged.
		require.Less(t, (*log.segments.list[0].reader.content.(*compressedContent).offsets.Load())[3], uint32(2*blockBytes+500))
		offset, stored := rapid.Int64Range(2*blockBytes, info.Size()-1).Draw(t, "offset"), make([]byte, 1)
		require.NoError(t, readFull(file, stored, offset))
		_, err = file.WriteAt([]byte{stored[0] ^ 1<<rapid.IntRange(0, 7).Draw(t, "bit")}, offset)
		require.NoError(t, errors.Join(err, file.Sync()))
		for _, entry := range entries {
			if _, err := log.ReadEntry(entry.Address, len(entry.Payload)); err != nil {
				require.ErrorIs(t, err, ErrDamaged)
				writePatch(t, log, entry)
			}
		}
		requireReadable(t, log, entries)
		requireReadable(t, openLog(t, disk.CrashClone(vfs.CrashCloneCfg{}), "/", 0), entries)
	})
}

func TestReadsSucceedDuringCompactions(t *testing.T) {
	log := openLog(t, vfs.Default, t.TempDir(), 0)
	var entries []Entry
	for payloadLength := 100; payloadLength < 180; payloadLength++ {
		entries = append(entries, appendEntry(log, payloadLength))
		require.NoError(t, writeLog(log))
	}
	ctx, stopReaders := context.WithCancel(t.Context())
	var readers errgroup.Group
	for range 4 {
		snapshot := log.NewSnapshot()
		readers.Go(func() (err error) {
			for ; err == nil && ctx.Err() == nil; runtime.Gosched() {
				entry := entries[rand.N(len(entries))]
				_, err = snapshot.ReadEntry(entry.Address, len(entry.Payload))
			}
			return err
		})
	}
	for _, entry := range entries {
		log.segments.closeReaders(0)
		compactLog(t, log, entry.Address)
	}
	stopReaders()
	require.NoError(t, errors.Join(readers.Wait(), log.Close()))
}

func FuzzSegmentFile(f *testing.F) {
	f.Add(entryCodec{salt: 5}.appendEntry(nil, 0, 1, nil, []byte("payload")))
	f.Add([]byte{1, 0, 0, 0, 9, 0, 0, 0, 8, 0, 0, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		codec := entryCodec{salt: 5}
		for entry := range codec.scanEntries(0, data, nil) {
			require.True(t, bytes.HasPrefix(data[entry.Address:], codec.appendEntry(nil, entry.Address, entry.Kind, nil, entry.Payload)))
		}
		if entry, err := readLeadingEntry(vfs.NewMemFile(data), compressedVersion); err == nil {
			require.True(t, bytes.HasPrefix(data[HeaderBytes:], entry.Payload))
		} else {
			require.ErrorIs(t, err, ErrDamaged)
		}
	})
}

// BenchmarkGroupWrite measures the append, write and fsync of one group of 330-byte entries.
func BenchmarkGroupWrite(b *testing.B) {
	payload := make([]byte, 330-HeaderBytes)
	for _, entryCount := range []int{1, 300, 3000} {
		b.Run(fmt.Sprint("entries=", entryCount), func(b *testing.B) {
			log, err := Open(Config{FS: vfs.Default, Directory: b.TempDir(), SegmentBytes: 64 << 20, TailBytes: 64 << 20}, 0)
			require.NoError(b, err)
			b.SetBytes(int64(entryCount) * 330)
			for b.Loop() {
				for range entryCount {
					log.Append(1, nil, payload)
				}
				require.NoError(b, writeLog(log))
			}
			require.NoError(b, log.Close())
		})
	}
}
