package recordlog

import (
	"bytes"
	"fmt"
	"slices"
)

// EditFunc decides about an intact entry, whose Payload it must neither change nor retain. A payload
// other than nil replaces that of a kept entry, and must have the same length. Its zeros take no space.
type EditFunc func(Entry) (payload []byte, isKept bool)

// Rewrite describes the new content of a segment. Its functions run in the background.
type Rewrite struct {
	// Edit gets the entries in order.
	Edit EditFunc
	// KnownAddresses lists, in ascending order, the entries that Edit must get if they are intact. Damage can hide any other entry of the same write.
	KnownAddresses []uint64
	// IsComplete, if set, follows the last Edit, and reports whether the owner needs no further entry of the segment.
	// Its damaged and unreadable bytes are then dropped. Otherwise damaged bytes stay, and a truncation or an unreadable block fails the job.
	IsComplete func() bool
	// IsOptional spares the write unless IsComplete holds, and either damage goes or a quarter of the bytes.
	IsOptional bool
	// MergeEnd, unless 0, is the end of a later sealed segment, at most Config.SegmentBytes away. If IsComplete holds, one file replaces
	// all segments up to it, and otherwise nothing changes. A binary without cluster version 7 cannot open that file.
	MergeEnd uint64
	// MinGeneration is the least SegmentSize.Generation of the new file.
	MinGeneration uint64
}

// AddressRange is the addresses [Start, End).
type AddressRange struct{ Start, End uint64 }

// Overlaps reports whether r and other share an address.
func (r AddressRange) Overlaps(other AddressRange) bool {
	return max(r.Start, other.Start) < min(r.End, other.End)
}

// EndActiveSegment makes the next Append start a segment. Once that entry is durable, all earlier segments are sealed.
func (l *Log) EndActiveSegment() { l.abandonedSegment = l.activeSegment }

// ListSegments returns the ranges of the segments in order. Each ends where the next one starts, and the last at GetEnd.
func (l *Log) ListSegments() []AddressRange {
	ranges := make([]AddressRange, len(l.segments.list))
	for index := range ranges {
		ranges[index] = l.getSegmentRange(index)
	}
	return ranges
}

// FindSegment returns the element of ListSegments that holds address, or the addresses before the first.
func (l *Log) FindSegment(address uint64) AddressRange {
	return l.getSegmentRange(l.segments.findIndex(address))
}

func (l *Log) getSegmentRange(index int) AddressRange {
	found := AddressRange{End: l.end}
	if index >= 0 {
		found.Start = l.segments.list[index].base
	}
	if index+1 < len(l.segments.list) {
		found.End = l.segments.list[index+1].base
	}
	return found
}

// DescribeSegment returns the path and the durable size of the file of the segment with address, or "" if there is none.
func (l *Log) DescribeSegment(address uint64) (path string, fileBytes int64, isCompacted bool) {
	if index := l.segments.findIndex(address); index >= 0 {
		l.segments.updateSegment(l.segments.list[index].base, func(found *segment) {
			path, fileBytes, isCompacted = l.segments.getPath(found.base, found.suffix), found.fileBytes, found.isCompacted()
		})
	}
	return path, fileBytes, isCompacted
}

// IsSealed reports whether no write will change the file of the segment with address.
func (l *Log) IsSealed(address uint64) bool {
	return address < l.startAddress || address < l.activeSegment && l.FindSegment(address).End < l.durable
}

// StartRewrite returns a job for the segment with address, which must be sealed, or nil if there is no such segment. The job writes a file
// if an entry changes, damage is dropped, or a quarter is padding. The caller runs it, then calls FinishCompaction, and runs RemoveOriginal before the next job.
// A crash leaves the old or the new content of the whole segment, and perhaps the old file, which the next rewrite removes.
func (l *Log) StartRewrite(address uint64, rewrite Rewrite) *Compaction {
	if !l.IsSealed(address) {
		panic(fmt.Sprintf("the segment of address %d is not sealed", address))
	}
	index := l.segments.findIndex(address)
	if index < 0 {
		return nil
	}
	target := l.segments.list[index]
	l.segments.mutex.Lock()
	defer l.segments.mutex.Unlock()
	job := &Compaction{segments: l.segments, target: target, sourceSuffix: target.suffix, sourceBytes: target.fileBytes, rewrite: rewrite}
	for ; index < len(l.segments.list) && l.segments.list[index].base < rewrite.MergeEnd; index++ {
		job.sources = append(job.sources, mergeSource{l.getSegmentRange(index), l.segments.list[index].suffix})
	}
	return job
}

// editSegment applies c.rewrite to data, fills c.garbage, and reports whether the result needs a file.
func (c *Compaction) editSegment(data []byte, omissions []omission, hasTornEnd bool) (isChanged bool) {
	base, size := c.target.base, uint32(len(data))
	var damaged []span
	var zeroedBytes int
	var previousEnd, omittedBytes, garbageBytes uint32
	addGarbage := func(found span) {
		c.garbage, garbageBytes = append(c.garbage, found), garbageBytes+found.end-found.start
	}
	skipTo := func(next uint32) {
		if next > previousEnd && isPadding(base+uint64(previousEnd), data[previousEnd:next]) {
			addGarbage(span{previousEnd, next})
		} else if next > previousEnd {
			damaged = append(damaged, span{previousEnd, next})
		}
	}
	for _, omitted := range append(slices.Clip(omissions), omission{Start: size, End: size}) {
		for entry := range c.segments.codec.scanEntries(base+uint64(previousEnd), data[previousEnd:omitted.Start], c.rewrite.KnownAddresses) {
			offset := uint32(entry.Address - base)
			skipTo(offset)
			previousEnd = offset + uint32(HeaderBytes+len(entry.Payload))
			switch payload, isKept := c.rewrite.Edit(entry); {
			case !isKept:
				addGarbage(span{offset, previousEnd})
				isChanged = true
			case payload == nil || bytes.Equal(payload, entry.Payload):
			case len(payload) != len(entry.Payload):
				panic(fmt.Sprintf("the edit of address %d returned %d bytes, expected %d", entry.Address, len(payload), len(entry.Payload)))
			default:
				zeroedBytes += bytes.Count(payload, []byte{0}) - bytes.Count(entry.Payload, []byte{0})
				c.segments.codec.appendEntry(data[offset:offset], entry.Address, entry.Kind, nil, payload)
				isChanged = true
			}
		}
		if skipTo(omitted.Start); omitted.End > omitted.Start {
			c.garbage = append(c.garbage, span{omitted.Start, omitted.End})
		}
		previousEnd, omittedBytes = omitted.End, omittedBytes+omitted.End-omitted.Start
	}
	if c.isComplete = c.rewrite.IsComplete != nil && c.rewrite.IsComplete(); c.isComplete {
		c.garbage = append(c.garbage, damaged...)
	}
	// The zeros of an earlier rewrite take no space.
	storedBytes, freedBytes := int(size-omittedBytes), int(garbageBytes)+zeroedBytes
	if isCompactedSuffix(c.sourceSuffix) {
		storedBytes = min(storedBytes, int(c.sourceBytes))
	}
	isRewriteUseful := freedBytes > 0 && freedBytes*garbageDivisor >= storedBytes || c.isComplete && (len(damaged) > 0 || hasTornEnd)
	return isRewriteUseful || isChanged && !c.rewrite.IsOptional
}
