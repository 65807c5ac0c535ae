package blockstore

import (
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// Each round of an erasure seals up to two segments, however small they are. Merges keep the number of files proportional to the log.

const (
	// segmentMergeVersion is the first cluster version at which all binaries open a merged file.
	segmentMergeVersion protocol.ClusterVersion = 7
	// A segment waits until those after it have 1/mergeSizeDivisor of its addresses, so a byte is merged a logarithmic number of times.
	mergeSizeDivisor = 2
)

// mergeSmallSegments starts a merge of purged segments if one is due.
func (r *reclaimer) mergeSmallSegments() {
	if r.view.Map.GetClusterVersion() < segmentMergeVersion || r.checkpoints.isOutdated() || r.writer.isDiskFull() {
		return
	}
	limit := min(r.purgedEnd, r.getLimit())
	segments := slices.DeleteFunc(r.log.ListSegments(), func(segment recordlog.AddressRange) bool {
		return segment.End > limit || !r.log.IsSealed(segment.Start) || r.repairer.isSuspect(segment)
	})
	if merged, isFound := selectMerge(segments, uint64(r.config.getSegmentFileBytes())); isFound {
		r.startReclaiming(merged, reclaimMerged, func() { r.env.Probe("blockstore.segments_merged") })
	}
}

// selectMerge returns the addresses of two or more adjacent elements of segments, at most maxBytes.
func selectMerge(segments []recordlog.AddressRange, maxBytes uint64) (merged recordlog.AddressRange, isFound bool) {
	for len(segments) > 1 {
		count := 1
		for count < len(segments) && segments[count].Start == segments[count-1].End && segments[count].End-segments[0].Start <= maxBytes {
			count++
		}
		// Only the last group can still grow.
		end := segments[count-1].End
		for _, first := range segments[:count-1] {
			if count < len(segments) || first.End-first.Start <= mergeSizeDivisor*(end-first.End) {
				return recordlog.AddressRange{Start: first.Start, End: end}, true
			}
		}
		segments = segments[count:]
	}
	return merged, false
}
