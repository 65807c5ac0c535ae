package gateway

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/peerhealth"
)

// rareTagPostings is the posting count up to which a tag may serve an item
// with several tags before the item's other tags were tried.
const rareTagPostings = 8

// scan is a series of lookups for one key, one tagged item, or one partition
// of an item without tags.
type scan struct {
	owner coordinator
	// index identifies the scan's item to its owner.
	index   int
	request protocol.Lookup
	// commonTagCount counts the item's tags that were answered LookupTooCommon.
	commonTagCount int
	// laterPartitionCount is the number of further partitions for which the scan stands until it starts.
	laterPartitionCount int
	// hasReachedWorkBound is set once a replica has ended a lookup after a whole slice of work.
	hasReachedWorkBound bool

	// The remaining fields describe the outstanding lookup.
	class lookupClass
	// window is nil unless the lookup belongs to a large operation.
	window *waitingScans
	// peer has received the latest copy.
	firstPeer, peer  *peer
	sendCount        int
	hedges           peerhealth.Backoff
	sentAt, resendAt time.Duration
}

// classifyScan predicts the class that the replica gives the next lookup of s.
func (t *lookupTable) classifyScan(s *scan) lookupClass {
	request := &s.request
	isIntersection := len(request.Item.Tags) > 1 && request.MaxPostings == 0
	switch {
	case s.hasReachedWorkBound || request.EstimateLongWork(len(t.topology.replicas)) > 0,
		isIntersection && 1<<t.frequencies.getMagnitude(request.Item.Tags[0]) > protocol.ShortLookupWork:
		return longClass
	case request.Through != 0:
		return readClass
	default:
		return checkClass
	}
}

// takePartition splits off the scan of the first partition of s. That of the last is s.
func (s *scan) takePartition() *scan {
	if s.laterPartitionCount == 0 {
		return s
	}
	first := *s
	first.laterPartitionCount = 0
	s.request.Partition++
	s.laterPartitionCount--
	return &first
}

// newItemScan returns the scan for request.Item. One without tags covers all partitions.
func (t *lookupTable) newItemScan(owner coordinator, index int, request protocol.Lookup) *scan {
	s := &scan{owner: owner, index: index, request: request}
	if len(request.Item.Tags) == 0 {
		s.laterPartitionCount = len(t.topology.replicas) - 1
		return s
	}
	if len(request.Item.Tags) > 1 {
		s.request.MaxPostings = rareTagPostings
	}
	t.topology.setScanTags(s, t.frequencies.sortByRarity(request.Item.Tags))
	return s
}

// setScanTags makes tags[0] the tag whose postings serve s.
func (t *topology) setScanTags(s *scan, tags []protocol.Fingerprint) {
	s.request.Item.Tags = tags
	s.request.Partition = t.clusterMap.Hasher.GetPartition(tags[0])
}

// tryNextTag moves a scan whose first tag is common to its next tag. When all
// tags are common, the rarest one is scanned without a bound.
func (t *lookupTable) tryNextTag(s *scan, postingCount uint64) {
	tags := s.request.Item.Tags
	t.frequencies.recordFrequency(tags[0], postingCount)
	s.commonTagCount++
	if s.commonTagCount < len(tags) {
		t.topology.setScanTags(s, slices.Concat(tags[1:], tags[:1]))
	} else {
		s.request.MaxPostings = 0
		t.topology.setScanTags(s, t.frequencies.sortByRarity(tags))
	}
	t.startLookup(s)
}

// skipCovered narrows the scan's range to what a partial result left.
func (s *scan) skipCovered(result *protocol.LookupResult) {
	isSizeBound := len(result.Events) > 0 || result.NextEventBytes > 0
	s.hasReachedWorkBound = !isSizeBound || len(result.Events) >= protocol.ShortLookupWork
	if s.request.Kind == protocol.LookupBackward {
		s.request.Through = result.Covered - 1
	} else {
		s.request.After = result.Covered
	}
}
