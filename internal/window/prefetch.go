package window

import "github.com/wildgate/tagstore/internal/protocol"

const (
	// prefetchGroupLength is the number of requests prefetched together.
	prefetchGroupLength = 16
	// maxPrefetchCount bounds the buckets per group, to stay within the L1 cache.
	maxPrefetchCount = 128
)

// Prefetch is a hint that batch[index] is the next request to be decided, and
// that the rest of batch follows. It changes no verdict.
//
// A decision is dominated by dependent cache misses: the bucket, its latest
// posting, then that posting's links. Loading one level at a time for a group
// of requests lets the processor overlap the misses.
func (w *Window) Prefetch(batch []protocol.CommitRequest, index int) {
	if index%prefetchGroupLength != 0 {
		return
	}
	table := &w.postings
	buckets := table.listBuckets(make([]*uint64, 0, maxPrefetchCount), batch[index:min(index+prefetchGroupLength, len(batch))])
	heads := make([]uint64, 0, maxPrefetchCount)
	for _, bucket := range buckets {
		heads = append(heads, *bucket)
	}
	w.prefetchSink += table.loadPostings(heads)
	linked := make([]uint64, 0, 2*maxPrefetchCount)
	for _, head := range heads {
		if head >= table.start {
			entry := table.getElement(head)
			linked = append(linked, head-uint64(entry.collision), head-uint64(entry.jump))
		}
	}
	w.prefetchSink += table.loadPostings(linked)
}

// listBuckets fills buckets, up to its capacity, with those into which the
// requests would insert. Their guards usually name the same tags.
func (t *postingTable) listBuckets(buckets []*uint64, requests []protocol.CommitRequest) []*uint64 {
	for index := range requests {
		buckets = append(buckets, t.getBucket(requests[index].Key))
		for _, event := range requests[index].Events {
			for _, tag := range event.Tags {
				// The remaining requests need room for their keys.
				if len(buckets)+2+len(requests) > cap(buckets) {
					return buckets
				}
				buckets = append(buckets, t.getBucket(tag), t.getBucket(combineFingerprints(tag, event.Type)))
			}
		}
	}
	return buckets
}

// loadPostings reads the live postings among indexes. It clamps an evicted
// index instead of branching on it, since a misprediction ends the overlap.
func (t *postingTable) loadPostings(indexes []uint64) (checksum uint64) {
	if t.start == t.end {
		return 0
	}
	for _, index := range indexes {
		checksum += t.getElement(max(index, t.start)).position
	}
	return checksum
}
