package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// importFile is the result of validating a whole file, without a store.
type importFile struct {
	input io.ReadSeeker
	// inputBytes keeps a later pass from reading lines that were added after validation.
	inputBytes int64
	// inputChecksum is that of the first pass, or 0.
	inputChecksum uint64
	options       ImportOptions

	eventCount uint64
	// firstPosition is that of the source, if the lines state it.
	firstPosition uint64
	// history covers the lines of exports, and with KeepsPositions all lines.
	history fileHistory
	// isRepetition marks, by index, each append that equals an earlier one with its key.
	isRepetition []bool
	// firstUnkeyed is the first append without a key, or zero.
	firstUnkeyed parsedAppend
	// storedEvents is empty with KeepsPositions, since positions then identify the lines.
	storedEvents storedEvents
	// targets is used only if the lines keep their positions, since any other import refuses a new tombstone.
	targets tombstoneTargets
	// shapeDigest omits all that an erasure removes.
	shapeDigest [sha256.Size]byte
	// eventsDigest covers all events and keys. digest also covers the positions,
	// timestamps and receipts, and equals it if there are none. Neither depends on formatting.
	eventsDigest, digest [sha256.Size]byte
	sourceID             uint64
	// mayHaveWritten is set once an online import has sent appends under a plan.
	mayHaveWritten bool
}

func validateFile(ctx context.Context, input io.ReadSeeker, options ImportOptions, onProgress func(doneCount, totalCount uint64)) (f *importFile, err error) {
	if !slices.Contains([]string{"", SkipEqualEvents, AppendEqualEvents}, options.EqualEvents) {
		return nil, fmt.Errorf("--equal-events is %q; expected %s or %s", options.EqualEvents, SkipEqualEvents, AppendEqualEvents)
	}
	f = &importFile{input: input, options: options, targets: tombstoneTargets{indexes: map[uint64]uint32{}, events: map[uint64]namedEvent{}}}
	if f.inputBytes, err = input.Seek(0, io.SeekEnd); err != nil {
		return nil, err
	}
	if f.inputBytes == 0 && !options.AllowsPartial {
		return nil, errors.New("the input has 0 bytes, which a successful export never has; " + partialExportAdvice)
	}
	shapeDigest, eventsDigest, digest, keys := sha256.New(), sha256.New(), sha256.New(), fileKeys{}
	f.storedEvents = storedEvents{counts: map[[16]byte]uint64{}, fileKeys: keys, linesByFile: map[string]storedLines{}}
	err = f.parseInput(func(parsed parsedAppend) error {
		f.addAppend(parsed)
		if parsed.linePosition != 0 && (parsed.export.isSet() || options.KeepsPositions) {
			if err := f.history.addAppend(parsed); err != nil && !options.AllowsPartial {
				return err
			}
		}
		onProgress(f.eventCount, 0)
		record, origin := protocol.EncodeRecord(parsed.IdempotencyKey, parsed.ToDCB().Events), encodeOrigin(parsed)
		shapeDigest.Write(encodeShape(parsed))
		eventsDigest.Write(record)
		digest.Write(record)
		digest.Write(origin)
		isRepetition, err := keys.addAppend(parsed, record)
		f.isRepetition = append(f.isRepetition, isRepetition)
		return cmp.Or(err, f.targets.addTombstones(parsed), ctx.Err())
	})
	slices.Sort(f.targets.positions)
	if expected := options.ExpectedEventCount; err == nil && expected != 0 && f.eventCount != expected {
		err = fmt.Errorf("the file has %d events; expected %d (--expected-events)", f.eventCount, expected)
	}
	shapeDigest.Sum(f.shapeDigest[:0])
	eventsDigest.Sum(f.eventsDigest[:0])
	f.sourceID = f.deriveSourceID(digest.Sum(f.digest[:0])[8:])
	return f, err
}

func (f *importFile) deriveSourceID(digest []byte) uint64 {
	// The second bit distinguishes the ID from 0 and from that of a backup.
	sourceID := binary.BigEndian.Uint64(digest)<<2 | 2
	if f.options.KeepsPositions {
		sourceID |= 1
	}
	return sourceID
}

// adoptEarlierImport gives f the identity under which the fourth release has begun its import, if sourceID is that one.
// The current ID comes from other bytes of the digest, so no later import can be mistaken for it.
func (f *importFile) adoptEarlierImport(sourceID uint64) {
	if sourceID == f.deriveSourceID(f.eventsDigest[:]) {
		f.sourceID, f.digest = sourceID, f.eventsDigest
	}
}

func (f *importFile) addAppend(parsed parsedAppend) {
	f.eventCount += uint64(len(parsed.Events))
	f.firstPosition = cmp.Or(f.firstPosition, parsed.linePosition)
	if parsed.IdempotencyKey == "" && f.firstUnkeyed.storedAppend == nil {
		f.firstUnkeyed = parsed
	}
	if (parsed.IdempotencyKey == "" || comparedKeyPattern.MatchString(parsed.IdempotencyKey)) && !f.options.KeepsPositions {
		f.storedEvents.addLine(parsed)
	}
}

// encodeShape returns what an erasure leaves of parsed.
func encodeShape(parsed parsedAppend) []byte {
	shape := fmt.Appendf(nil, "%q %d %q %d ", parsed.IdempotencyKey, parsed.linePosition, parsed.lineTimestamp, len(parsed.Events))
	for _, event := range parsed.Events {
		digest := digestShape(event)
		shape = append(shape, digest[:]...)
	}
	return shape
}

// encodeOrigin returns the fields of parsed that its record omits, or nil if it has none.
func encodeOrigin(parsed parsedAppend) []byte {
	if parsed.linePosition == 0 && parsed.lineTimestamp == "" && parsed.CommandHash == 0 && len(parsed.Result) == 0 {
		return nil
	}
	return fmt.Appendf(nil, "%d %q %d %q", parsed.linePosition, parsed.lineTimestamp, parsed.CommandHash, parsed.Result)
}

var errInputChanged = errors.New("the file has changed during the import")

// parseInput fails, at the latest after its last append, if the input differs from that of the first pass.
func (f *importFile) parseInput(visit func(parsedAppend) error) error {
	if _, err := f.input.Seek(0, io.SeekStart); err != nil {
		return err
	}
	checksum, index := xxhash.New(), 0
	err := parseLines(io.TeeReader(io.LimitReader(f.input, f.inputBytes), checksum), f.options, func(parsed parsedAppend) error {
		if parsed.index, index = index, index+1; f.inputChecksum != 0 && index > len(f.isRepetition) {
			return errInputChanged
		}
		return visit(parsed)
	})
	if err != nil {
		return err
	}
	if f.inputChecksum = cmp.Or(f.inputChecksum, checksum.Sum64()); f.inputChecksum != checksum.Sum64() {
		return errInputChanged
	}
	return nil
}

// fileKeys holds the first use of each idempotency key of a file, by the key's digest.
type fileKeys map[[16]byte]fileKey

type fileKey struct {
	lineNumber int
	recordHash uint64
}

func digestKey(key string) [16]byte {
	digest := sha256.Sum256([]byte(key))
	return [16]byte(digest[:])
}

// addAppend refuses a key that the store would refuse because of an earlier line. An exact repetition is a duplicate,
// unless it has a position of its own. An export with such positions may repeat any key, since its source has committed both.
func (k fileKeys) addAppend(parsed parsedAppend, record []byte) (isRepetition bool, err error) {
	if parsed.IdempotencyKey == "" {
		return false, nil
	}
	digest := digestKey(parsed.IdempotencyKey)
	use := fileKey{lineNumber: parsed.lineNumber, recordHash: xxhash.Sum64(slices.Concat(record, parsed.Result)) ^ parsed.CommandHash}
	first, exists := k[digest]
	if !exists {
		k[digest] = use
	} else if first.recordHash != use.recordHash && (parsed.Position == 0 || !parsed.isExported) {
		return false, fmt.Errorf("line %d: idempotencyKey %q belongs to another append at line %d; the lines of one append must be consecutive",
			parsed.lineNumber, parsed.IdempotencyKey, first.lineNumber)
	}
	return exists && parsed.Position == 0, nil
}
