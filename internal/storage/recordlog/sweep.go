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
	rewrite := Rewrite{Edit: func(entry Entry) ([]byte, bool) { return nil, !isGarbage(entry) }}
	return &Compaction{segments: l.segments, target: list[index], sourceSuffix: list[index].suffix, rewrite: rewrite}, list[index+1].base
}
