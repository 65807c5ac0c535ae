package recordlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// garbageDivisor makes a segment worth compacting once 1/garbageDivisor of it
// is garbage. Padding at high rates stays below that, so nothing is rewritten.
const garbageDivisor = 4

// span is the range [start, end) of addresses relative to a segment's base.
type span struct{ start, end uint32 }

// omission is a range that a compacted file lacks. The file is
//
//	entry(omission...) retained bytes
type omission struct {
	Start, End uint32
	// TotalBytes is the size of this omission and all earlier ones.
	TotalBytes uint32
}

// segmentFile maps addresses to the offsets of an open file.
type segmentFile struct {
	prefetched readUnitSet
	file       vfs.File
	omissions  []omission
	tableBytes int64
}

func (f *segmentFile) readOmissions() error {
	table, err := readLeadingEntry(f.file)
	if err != nil {
		return err
	}
	f.omissions = make([]omission, len(table)/binary.Size(omission{}))
	f.tableBytes = int64(HeaderBytes + len(table))
	_, err = binary.Decode(table, binary.LittleEndian, f.omissions)
	return err
}

func (f *segmentFile) translateOffset(offset uint64, length int) (int64, error) {
	next := sort.Search(len(f.omissions), func(index int) bool { return uint64(f.omissions[index].End) > offset })
	if next < len(f.omissions) && uint64(f.omissions[next].Start) < offset+uint64(length) {
		return 0, errors.New("the range was discarded")
	}
	if next > 0 {
		offset -= uint64(f.omissions[next-1].TotalBytes)
	}
	return f.tableBytes + int64(offset), nil
}

// Discard marks the entry at address, with payloadLength bytes, as garbage.
// It stays readable until a compaction passes it. The mark is not durable.
func (l *Log) Discard(address uint64, payloadLength int) {
	l.discardRange(address, address+uint64(HeaderBytes+payloadLength))
}

func (l *Log) discardRange(start, end uint64) {
	index := l.segments.findIndex(start)
	if index < l.compactionCursor || start == end {
		return
	}
	target := l.segments.list[index]
	added := span{uint32(start - target.base), uint32(end - target.base)}
	target.garbageBytes += int(end - start)
	if last := len(target.garbage) - 1; last >= 0 && target.garbage[last].end == added.start {
		target.garbage[last].end = added.end
	} else {
		target.garbage = append(target.garbage, added)
	}
}

// Compaction is a job that rewrites one segment without its garbage. All other
// bytes keep their addresses, so no index changes.
type Compaction struct {
	segments *segmentSet
	target   *segment
	codec    entryCodec
	// wasCompacted tells which file the job reads.
	wasCompacted bool
	// garbage is given, or is found with isGarbage.
	garbage     []span
	isGarbage   func(Entry) bool
	isRewritten bool
	err         error
}

func (l *Log) newCompaction(target *segment) *Compaction {
	return &Compaction{segments: l.segments, target: target, codec: l.codec, wasCompacted: target.compacted}
}

// StartCompaction returns a job for a segment that ends at or below the address
// limit, or nil. No later Replay may start below limit. Each segment is
// considered once. The caller runs the job and then calls FinishCompaction.
func (l *Log) StartCompaction(limit uint64) *Compaction {
	list := l.segments.list
	for l.compactionCursor+1 < len(list) && list[l.compactionCursor+1].base < min(limit+1, l.durable) {
		target := list[l.compactionCursor]
		garbage := target.garbage
		target.garbage = nil
		l.compactionCursor++
		if !target.compacted && len(garbage) > 0 && uint64(target.garbageBytes)*garbageDivisor >= target.end-target.base {
			compaction := l.newCompaction(target)
			compaction.garbage = garbage
			return compaction
		}
	}
	return nil
}

// Run writes the compacted file beside a plain original, or replaces a compacted
// one. An open reader keeps the replaced file, together with its omissions.
func (c *Compaction) Run() {
	data, omissions, err := c.readSegment()
	if c.err = err; err == nil && (c.isGarbage == nil || c.sweepSegment(data, omissions)) {
		c.isRewritten, c.err = true, c.writeSegment(data)
	}
}

// readSegment returns the segment's bytes by address, with zeros for the omitted ones.
func (c *Compaction) readSegment() (data []byte, omissions []omission, err error) {
	if !c.wasCompacted {
		data, err = c.segments.readSuffix(c.target.base, c.target.base)
		return data, nil, err
	}
	file, err := c.segments.fs.Open(c.segments.getPath(c.target.base, compactSuffix))
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	source := &segmentFile{file: file}
	info, err := file.Stat()
	if err = errors.Join(err, source.readOmissions()); err != nil {
		return nil, nil, err
	}
	retained := make([]byte, info.Size()-source.tableBytes)
	err = readFull(file, retained, source.tableBytes)
	for _, omitted := range source.omissions {
		count := int(omitted.Start) - len(data)
		if count > len(retained) {
			return nil, nil, fmt.Errorf("%w: %s is truncated", ErrDamaged, info.Name())
		}
		data, retained = append(append(data, retained[:count]...), make([]byte, omitted.End-omitted.Start)...), retained[count:]
	}
	return append(data, retained...), source.omissions, err
}

func (c *Compaction) writeSegment(data []byte) error {
	slices.SortFunc(c.garbage, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	var omissions []omission
	var last omission
	retained := data[:0]
	for _, garbage := range c.garbage {
		if garbage.start < last.End || int(garbage.end) > len(data) {
			return errors.New("discarded ranges overlap or exceed their segment")
		}
		retained = append(retained, data[last.End:garbage.start]...)
		if len(omissions) == 0 || garbage.start > last.End {
			last.Start = garbage.start
			omissions = append(omissions, last)
		}
		last.End, last.TotalBytes = garbage.end, last.TotalBytes+garbage.end-garbage.start
		omissions[len(omissions)-1] = last
	}
	retained = append(retained, data[last.End:]...)
	table, err := binary.Append(nil, binary.LittleEndian, omissions)
	if err != nil {
		return err
	}
	return replaceFile(c.segments.fs, c.segments.getPath(c.target.base, compactSuffix), table, retained)
}

// FinishCompaction switches reads to the compacted file. If it succeeds, the
// caller runs RemoveOriginal. Any error but a failed fsync leaves the log intact.
func (l *Log) FinishCompaction(compaction *Compaction) error {
	if compaction.err != nil || !compaction.isRewritten {
		return compaction.err
	}
	l.segments.mutex.Lock()
	defer l.segments.mutex.Unlock()
	compaction.target.compacted = true
	return l.segments.closeReader(compaction.target)
}

// RemoveOriginal frees the space of a replaced plain file.
func (c *Compaction) RemoveOriginal() error {
	if c.wasCompacted || !c.isRewritten {
		return nil
	}
	return c.segments.fs.Remove(c.segments.getPath(c.target.base, plainSuffix))
}
