package recordlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// garbageDivisor makes a segment worth compacting once 1/garbageDivisor of it
// is garbage. Padding at high rates stays below that, so nothing is rewritten.
const garbageDivisor = 4

// segmentBuffers spares consecutive compactions the page faults of a new buffer.
var segmentBuffers = sync.Pool{New: func() any { return new([]byte) }}

// span is the range [start, end) of addresses relative to a segment's base.
type span struct{ start, end uint32 }

// IsReclaimed reports whether a compaction is known to have removed the entry at address.
func (l *Log) IsReclaimed(address uint64, payloadLength int) bool {
	if index := l.segments.findIndex(address); index < 0 || !l.segments.list[index].isCompacted() {
		return false
	}
	reader, err := l.segments.acquireSegment(address)
	if err != nil {
		return false
	}
	defer reader.releaseFile()
	_, err = reader.translateOffset(address-reader.base, HeaderBytes+payloadLength)
	return err != nil
}

// Compaction is a job that rewrites one segment compressed and without its
// garbage. All other bytes keep their addresses, so no index changes.
type Compaction struct {
	segments     *segmentSet
	target       *segment
	sourceSuffix string
	sourceBytes  int64
	// sources is nil unless the job is a merge. It starts with target.
	sources []mergeSource
	// garbage is found with rewrite.Edit.
	garbage []span
	rewrite Rewrite
	// isComplete is the result of rewrite.IsComplete.
	isComplete bool
	// outputSuffix is empty unless the job has written a file, of outputBytes.
	outputSuffix string
	outputBytes  int64
	// lossCount is that of target before the job read it.
	lossCount int64
	// replaced has the readers of the original files, or nil for one without a reader.
	replaced []*segmentFile
	err      error
}

// Run writes the compacted file beside its source.
func (c *Compaction) Run() { c.err = c.rewriteSegment() }

func (c *Compaction) rewriteSegment() (err error) {
	c.segments.updateSegment(c.target.base, func(target *segment) { c.lossCount = target.lossCount })
	if c.sources != nil {
		return c.mergeSegments()
	}
	lastAddress := parseLastAddress(c.target.base, c.sourceSuffix)
	// Read-ahead would queue megabytes before the log's writes.
	source, err := c.segments.openFile(c.target.base, c.sourceSuffix, vfs.RandomReadsOption)
	if err != nil {
		if !errors.Is(classifyReadError(err), ErrDamaged) && !durablefs.IsDeviceError(err) || c.rewrite.IsComplete == nil || !c.rewrite.IsComplete() {
			return classifyReadError(err)
		}
		c.isComplete = true
		return c.writeOutput(nil, lastAddress)
	}
	buffer := segmentBuffers.Get().(*[]byte)
	defer segmentBuffers.Put(buffer)
	readable, skipper := source.skipUnreadableBlocks()
	*buffer, err = readable.readSegment(*buffer)
	hasTornEnd := source.hasTornEnd()
	if err = errors.Join(err, source.file.Close()); err != nil {
		return err
	}
	// The compacted file would hide an unreadable block, and the truncation of its source.
	loss := cmp.Or(skipper.cause, c.verifySourceSize())
	if source.unlocated != nil {
		loss = source.unlocated.cause
	}
	if !c.editSegment(*buffer, source.omissions, hasTornEnd) && loss == nil || c.rewrite.IsOptional && !c.isComplete {
		return nil
	}
	if loss != nil && !c.isComplete {
		return classifyReadError(loss)
	}
	return c.writeOutput(*buffer, lastAddress)
}

// writeOutput overwrites data.
func (c *Compaction) writeOutput(data []byte, lastAddress uint64) error {
	content, omissions, err := removeGarbage(data, c.garbage)
	if err != nil {
		return err
	}
	c.outputSuffix, c.outputBytes, err = c.segments.writeCompactedFile(c.target.base, lastAddress, max(parseGeneration(c.sourceSuffix)+1, c.rewrite.MinGeneration), omissions, content)
	return err
}

func (c *Compaction) verifySourceSize() error {
	if fileBytes, isComplete, err := c.segments.measureFile(c.target.base); !isComplete {
		return cmp.Or(err, fmt.Errorf("%w: the file of the segment at address %d has only %d bytes", ErrDamaged, c.target.base, max(fileBytes, 0)))
	}
	if c.target.isAdopted || c.segments.isInSuspectSegment(c.target.base) {
		return fmt.Errorf("%w: the segment at address %d may be incomplete", ErrDamaged, c.target.base)
	}
	return nil
}

// removeGarbage overwrites data. The spans of garbage may overlap.
func removeGarbage(data []byte, garbage []span) (content []byte, omissions []omission, err error) {
	slices.SortFunc(garbage, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	content, last := data[:0], omission{}
	for _, removed := range garbage {
		if int(removed.end) > len(data) {
			return nil, nil, fmt.Errorf("a discarded range ends at offset %d, but the segment has %d bytes", removed.end, len(data))
		}
		if len(omissions) == 0 || removed.start > last.End {
			content = append(content, data[last.End:removed.start]...)
			last.Start = removed.start
			omissions = append(omissions, last)
		}
		last.End = max(last.End, removed.end)
		last.TotalBytes = last.End - uint32(len(content))
		omissions[len(omissions)-1] = last
	}
	return append(content, data[last.End:]...), omissions, nil
}

// FinishCompaction switches reads to the compacted file. If it succeeds, the
// caller runs RemoveOriginal. Any error but a failed fsync leaves the log intact.
func (l *Log) FinishCompaction(compaction *Compaction) error {
	if compaction.err != nil || compaction.outputSuffix == "" {
		return compaction.err
	}
	l.evictSegment(compaction.target.base)
	for _, source := range compaction.sources {
		l.evictSegment(source.Start)
	}
	l.segments.updateSegment(compaction.target.base, func(target *segment) {
		target.suffix, target.fileBytes = compaction.outputSuffix, compaction.outputBytes
		target.isAdopted, target.wasIncomplete, target.predatesOpen = false, false, false
		target.checkedLossCount = max(target.checkedLossCount, compaction.lossCount)
		if compaction.sources != nil {
			compaction.replaced = l.segments.removeMergedSegments(target)
		}
		compaction.replaced = append(compaction.replaced, l.segments.removeReader(target))
	})
	return nil
}

// RemoveOriginal frees the space of the replaced file. It leaves no other file of the segment, or fails.
func (c *Compaction) RemoveOriginal() error {
	for _, reader := range c.replaced {
		reader.releaseFile()
	}
	if (c.rewrite.IsOptional || c.sources != nil) && !c.isComplete {
		return nil
	}
	return c.segments.removeSupersededFiles(c.target.base, cmp.Or(c.outputSuffix, c.sourceSuffix), c.isComplete)
}

// evictSegment removes the durable chunks of the segment base from the tail, unless it is active.
func (l *Log) evictSegment(base uint64) {
	l.chunks = slices.DeleteFunc(l.chunks, func(cached chunk) bool {
		isStale := cached.segment == base && cached.segment != l.activeSegment && cached.getEnd() <= l.durable
		if isStale {
			l.tailBytes -= cap(cached.data)
		}
		return isStale
	})
}
