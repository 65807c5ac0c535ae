package recordlog

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

// unreadableCase is a segment without a footer, of which one block is unreadable.
type unreadableCase struct {
	fs     *disk.UnreadableBlockFS
	config Config
	// readable and unreadable divide entries as the process that wrote them finds them.
	entries, readable, unreadable []Entry
	// scannable is readable without the rest of the affected write, since a scan resumes at the next write.
	scannable []Entry
}

// runForEachUnreadableBlock includes the first and the last block of the file.
func runForEachUnreadableBlock(t *testing.T, check func(*testing.T, *unreadableCase)) {
	const entriesPerWrite = 20
	for offset := int64(0); ; offset += blockBytes {
		c := &unreadableCase{fs: &disk.UnreadableBlockFS{FS: vfs.NewMem(), Offset: offset}}
		c.config = Config{FS: c.fs, Directory: "/", SegmentBytes: 256 * blockBytes}
		log := c.openLog(t)
		for range 2 * entriesPerWrite {
			if c.entries = append(c.entries, appendEntry(log, 5000), appendRandomEntry(log, 900)); len(c.entries)%entriesPerWrite == 0 {
				require.NoError(t, writeLog(log))
			}
		}
		if offset == log.ListSegmentSizes()[0].FileBytes {
			return
		}
		c.fs.Path = log.segments.getPath(log.activeSegment, framedSuffix)
		reader := log.NewDiskReader()
		affectedWrite := -1
		for index, entry := range c.entries {
			if _, err := reader.ReadEntry(entry.Address, len(entry.Payload)); err != nil {
				c.unreadable, affectedWrite = append(c.unreadable, entry), index/entriesPerWrite
			} else if c.readable = append(c.readable, entry); index/entriesPerWrite != affectedWrite {
				c.scannable = append(c.scannable, entry)
			}
		}
		reader.Close()
		require.NotEmpty(t, c.unreadable)
		t.Run(fmt.Sprint("offset ", offset), func(t *testing.T) { check(t, c) })
	}
}

func (c *unreadableCase) openLog(t *testing.T) *Log {
	log, err := Open(c.config, 0)
	require.NoError(t, err)
	return log
}

func TestUnreadableBlockFailsOnlyItsEntriesUntilItIsReadableAgain(t *testing.T) {
	runForEachUnreadableBlock(t, func(t *testing.T, c *unreadableCase) {
		log := c.openLog(t)
		requireReadable(t, log, c.readable)
		device := log.NewDiskReader()
		defer device.Close()
		for _, reader := range []*Reader{&log.Reader, device} {
			for _, entry := range c.unreadable {
				_, err := reader.ReadEntry(entry.Address, len(entry.Payload))
				require.ErrorIs(t, err, syscall.EIO)
				require.NotErrorIs(t, err, ErrDamaged)
			}
		}
		var scanned []Entry
		require.ErrorIs(t, log.ScanSegment(c.entries[0].Address, func(entry Entry) { scanned = append(scanned, entry) }), syscall.EIO)
		require.Equal(t, c.scannable, scanned)

		c.fs.Path = ""
		for _, entry := range c.unreadable {
			_, err := log.ReadEntry(entry.Address, len(entry.Payload))
			require.NotErrorIs(t, err, ErrDamaged)
		}
		requireReadable(t, log, c.entries)
	})
}

func TestPatchedUnreadableBlockLosesNothingAtAStart(t *testing.T) {
	runForEachUnreadableBlock(t, func(t *testing.T, c *unreadableCase) {
		timeoutCount := 0
		c.config.ConfirmDeviceFailure = func(read func() error) (isPermanent bool, err error) {
			if isPermanent, err = confirmFirstFailure(read); isPermanent {
				timeoutCount++
			}
			return isPermanent, err
		}
		log := c.openLog(t)
		require.Equal(t, c.scannable, replayLog(t, log, 0))
		require.NotEmpty(t, log.ListReplayGaps())
		require.Equal(t, 1, timeoutCount)
		for _, entry := range c.unreadable {
			writePatch(t, log, entry)
		}
		requireReadable(t, log, c.entries)
		requireReadable(t, c.openLog(t), c.entries)
	})
}

func TestReplaySkipsNoBlockWhoseFailureIsUnconfirmed(t *testing.T) {
	runForEachUnreadableBlock(t, func(t *testing.T, c *unreadableCase) {
		for _, from := range []uint64{0, c.unreadable[len(c.unreadable)-1].Address} {
			require.ErrorIs(t, c.openLog(t).Replay(from, func(Entry) {}), syscall.EIO)
		}
		c.config.ConfirmDeviceFailure = func(read func() error) (bool, error) {
			if err := read(); !durablefs.IsDeviceError(err) {
				return false, err
			}
			c.fs.Path = ""
			return false, read()
		}
		require.Equal(t, c.entries, replayLog(t, c.openLog(t), 0))
	})
}

func TestCompactionRefusesASegmentWithUnlocatedFrames(t *testing.T) {
	runForEachUnreadableBlock(t, func(t *testing.T, c *unreadableCase) {
		source, err := c.openLog(t).segments.openFile(c.entries[0].Address, framedSuffix)
		require.NoError(t, err)
		defer source.releaseFile()
		c.fs.Path = ""
		if data, err := source.readSegment(nil); err == nil {
			require.Equal(t, c.entries, slices.Collect(entryCodec{}.scanEntries(c.entries[0].Address, data, nil)))
		} else {
			require.ErrorIs(t, err, syscall.EIO)
		}
	})
}

func TestStartWithAnUnreadableBlockMakesTheOtherBlocksDurable(t *testing.T) {
	for seed := range uint64(20) {
		device, mount := mountNewDisk(seed)
		log := openLogWithFailedSync(t, mount)
		path := log.segments.getPath(log.activeSegment, framedSuffix)
		cached, err := durablefs.ReadFile(mount, path, math.MaxInt)
		require.NoError(t, err)

		openLog(t, &disk.UnreadableBlockFS{FS: mount, Path: path}, "/", 0)
		device.LosePower()
		stored, err := durablefs.ReadFile(mount, path, math.MaxInt)
		require.NoError(t, err)
		require.Equal(t, cached, stored)
	}
}

func TestUnreadablePatchFileDoesNotPreventAStart(t *testing.T) {
	fs := &disk.UnreadableBlockFS{FS: vfs.NewMem()}
	log := openLog(t, fs, "/", 0)
	patched := appendEntry(log, 100)
	require.NoError(t, writeLog(log))
	writePatch(t, log, patched)
	fs.Path = log.segments.getPath(log.activeSegment, patchSuffix)
	log = openLog(t, fs, "/", 0)
	require.ErrorIs(t, log.Replay(0, func(Entry) {}), syscall.EIO)
	log.config.ConfirmDeviceFailure = confirmFirstFailure
	require.Equal(t, []Entry{patched}, replayLog(t, log, 0))
}

func TestStartSkipsMoreThanOneMebibyteOfUnreadableBlocks(t *testing.T) {
	const unreadableBytes = 1<<20 + 2*maxExtentBytes
	var fs vfs.FS = vfs.NewMem()
	log := openLog(t, fs, "/", 0)
	patched := appendRandomEntry(log, unreadableBytes)
	require.NoError(t, writeLog(log))
	writePatch(t, log, patched)
	for offset := int64(0); offset < unreadableBytes; offset += blockBytes {
		fs = &disk.UnreadableBlockFS{FS: fs, Path: log.segments.getPath(log.activeSegment, framedSuffix), Offset: offset}
	}
	config, readCount := log.config, 0
	config.ConfirmDeviceFailure = confirmFirstFailure
	config.FS = errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount++
		}
		return nil
	}))
	log, err := Open(config, 0)
	require.NoError(t, err)
	require.Equal(t, []Entry{patched}, replayLog(t, log, 0))
	require.ErrorIs(t, log.ScanSegment(patched.Address, func(Entry) {}), syscall.EIO)
	requireReadable(t, log, []Entry{patched})
	require.Less(t, readCount, 30*unreadableBytes/blockBytes)
}

// writeEntryBehindDamage returns an intact entry of a sealed segment whose first block is unreadable, or else overwritten.
// Unless isSeparateWrite is set, the damage is in the same write as that entry.
func writeEntryBehindDamage(t *testing.T, isSeparateWrite, isUnreadable bool) (*Log, Entry) {
	fs := &disk.UnreadableBlockFS{FS: vfs.NewMem()}
	log, err := Open(Config{FS: fs, Directory: "/", SegmentBytes: 256 * blockBytes}, 0)
	require.NoError(t, err)
	for range 200 {
		appendRandomEntry(log, 900)
	}
	if isSeparateWrite {
		require.NoError(t, writeLog(log))
	}
	intact := appendRandomEntry(log, 900)
	require.NoError(t, writeLog(log))
	log.EndActiveSegment()
	appendEntry(log, 1)
	require.NoError(t, writeLog(log))
	if path, _, _ := log.DescribeSegment(intact.Address); isUnreadable {
		fs.Path = path
	} else {
		file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt(make([]byte, blockBytes), 0)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	log.ForgetSegment(intact.Address)
	require.Zero(t, countDamagedOnDevice(t, log, []Entry{intact}))
	return log, intact
}

func TestRewriteKeepsAReadableEntryBehindAnUnreadableBlock(t *testing.T) {
	keepOnlyEntry := func(log *Log, kept Entry) error {
		isFound := false
		return rewriteSegment(log, kept.Address, Rewrite{KnownAddresses: []uint64{kept.Address}, IsComplete: func() bool { return isFound }, Edit: func(entry Entry) ([]byte, bool) {
			isFound = isFound || entry.Address == kept.Address
			return nil, entry.Address == kept.Address
		}})
	}
	for _, isSeparateWrite := range []bool{true, false} {
		log, kept := writeEntryBehindDamage(t, isSeparateWrite, true)
		require.NoError(t, keepOnlyEntry(log, kept))
		var scanned []Entry
		require.NoError(t, log.ScanSegment(kept.Address, func(entry Entry) { scanned = append(scanned, entry) }))
		require.Equal(t, []Entry{kept}, scanned)
	}
}

func TestErasureEditsAnIntactEntryBehindDamage(t *testing.T) {
	eraseEntry := func(log *Log, erased Entry) error {
		require.NoError(t, rewriteSegment(log, erased.Address, newErasure(erased)))
		device := log.NewDiskReader()
		defer device.Close()
		payload, err := device.ReadEntry(erased.Address, len(erased.Payload))
		if err == nil && slices.Equal(payload, erased.Payload) {
			return errors.New("the erased payload remains")
		}
		return err
	}
	require.NoError(t, eraseEntry(writeEntryBehindDamage(t, true, false)))
	require.NoError(t, eraseEntry(writeEntryBehindDamage(t, false, false)))
}

// See journal/bug-scan-misses-entries-behind-damage.md.
func TestKnownBugReplayMissesAnIntactEntryBehindDamage(t *testing.T) {
	replayEntry := func(written *Log, expected Entry) error {
		log, err := Open(written.config, 0)
		require.NoError(t, err)
		if !slices.ContainsFunc(replayLog(t, log, 0), func(entry Entry) bool { return entry.Address == expected.Address }) {
			return errors.New("the replay lacks the entry")
		}
		return nil
	}
	require.NoError(t, replayEntry(writeEntryBehindDamage(t, true, false)))
	knownbug.Expect(t, "the replay lacks the entry", replayEntry(writeEntryBehindDamage(t, false, false)))
}
