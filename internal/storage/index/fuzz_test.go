package index

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

type fileExtent struct{ offset, length int }

// listUnits returns the footer, directory entries and blocks of r.
func listUnits(r *run) []fileExtent {
	units := []fileExtent{{len(r.data) - footerBytes, footerBytes}}
	for table := range tableCount {
		reader := r.newReader(table)
		for number := 0; number<<reader.blockShift < reader.getRowCount(); number++ {
			entry := reader.directory.getUnit(number)
			units = append(units,
				fileExtent{reader.directory.offset + number*directoryEntryBytes, directoryEntryBytes},
				fileExtent{int(binary.LittleEndian.Uint64(entry[8:])), int(binary.LittleEndian.Uint32(entry[16:]))})
		}
	}
	return units
}

// FuzzRun overwrites part of a run and repairs its checksums, so that the
// decoders see the input. They must terminate, and fail only with DamageError.
func FuzzRun(fuzzer *testing.F) {
	f := newFlushedFixture(fuzzer, vfs.NewCrashableMem(), "index", 3)
	target := f.index.runs[1]
	units := listUnits(target)
	for offset := 0; offset < len(target.data); offset += 7 {
		fuzzer.Add(uint16(offset), []byte{0xff, 0xff, 0x7f})
	}
	fuzzer.Fuzz(func(t *testing.T, offset uint16, patch []byte) {
		content := slices.Clone(target.data)
		copy(content[int(offset)%len(content):], patch)
		// A changed version has its own test.
		binary.LittleEndian.PutUint32(content[len(content)-12:], formatVersion)
		for _, unit := range units {
			writeChecksum(content[unit.offset:][:unit.length], unit.offset)
		}
		config := f.config
		config.FS = config.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		writeFile(t, config.FS, target.path, content)
		for _, err := range f.exerciseIndex(config) {
			if err != nil {
				require.ErrorAs(t, err, new(*DamageError))
			}
		}
	})
}

// exerciseIndex opens an index and runs every kind of lookup before and after a merge.
func (f *fixture) exerciseIndex(config Config) (errs []error) {
	x, err := Open(config)
	if err != nil {
		return []error{err}
	}
	defer x.Close()
	var lookups []protocol.Lookup
	for _, record := range f.records {
		lookups = append(lookups, protocol.Lookup{Kind: protocol.LookupKey, Key: testHasher.HashKey(record.key)})
	}
	for _, item := range []dcb.QueryItem{{}, {Types: allTypes}, {Tags: localTags[1:2]}, {Tags: localTags[2:4]}} {
		for kind := protocol.LookupTotal; kind <= protocol.LookupBackward; kind++ {
			lookups = append(lookups, protocol.Lookup{Kind: kind, Item: hashItem(item)},
				protocol.Lookup{Kind: kind, Item: hashItem(item), After: 8, Through: 11})
		}
	}
	for range 2 {
		for _, lookup := range lookups {
			_, err := x.ExecuteLookup(&lookup, f.head, f.readLog)
			errs = append(errs, err)
		}
		errs = append(errs, runJobs(x, false))
	}
	return errs
}
