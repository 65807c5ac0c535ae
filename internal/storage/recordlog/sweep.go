package recordlog

import "sort"

// StartSweep returns a job for the first segment at or above the address from,
// and the address at which that segment ends. The job is nil unless
// StartCompaction has passed the segment and it ends at or below limit.
//
// The job reads the segment and calls isGarbage, in the background, for each
// intact entry. It rewrites the segment only if that reclaims enough.
func (l *Log) StartSweep(from, limit uint64, isGarbage func(Entry) bool) (compaction *Compaction, end uint64) {
	list := l.segments.list
	index := sort.Search(len(list), func(index int) bool { return list[index].base >= from })
	if index >= l.compactionCursor || list[index+1].base > limit {
		return nil, from
	}
	return &Compaction{segments: l.segments, target: list[index], sourceSuffix: list[index].suffix, isGarbage: isGarbage}, list[index+1].base
}

// findGarbage adds the padding and the garbage entries in data[start:end] to
// c.garbage, and returns their size. It keeps damaged bytes, for Repair.
func (c *Compaction) findGarbage(data []byte, start, end uint32) (garbageBytes int) {
	base, previousEnd := c.target.base, start
	addSpan := func(found span) {
		c.garbage, garbageBytes = append(c.garbage, found), garbageBytes+int(found.end-found.start)
	}
	addPadding := func(next uint32) {
		if next > previousEnd && isPadding(base+uint64(previousEnd), data[previousEnd:next]) {
			addSpan(span{previousEnd, next})
		}
	}
	for entry := range c.segments.codec.scanEntries(base+uint64(start), data[start:end]) {
		offset := uint32(entry.Address - base)
		addPadding(offset)
		if previousEnd = offset + uint32(HeaderBytes+len(entry.Payload)); c.isGarbage(entry) {
			addSpan(span{offset, previousEnd})
		}
	}
	addPadding(end)
	return garbageBytes
}

// sweepSegment fills c.garbage, and reports whether the segment is worth rewriting.
func (c *Compaction) sweepSegment(data []byte, omissions []omission) bool {
	garbageBytes, last := 0, omission{}
	for _, omitted := range omissions {
		garbageBytes += c.findGarbage(data, last.End, omitted.Start)
		c.garbage, last = append(c.garbage, span{omitted.Start, omitted.End}), omitted
	}
	garbageBytes += c.findGarbage(data, last.End, uint32(len(data)))
	return garbageBytes > 0 && garbageBytes*garbageDivisor >= len(data)-int(last.TotalBytes)
}
