package gateway

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// rareTagPostings is the posting count up to which a tag may serve an item
// with several tags before the item's other tags were tried.
const rareTagPostings = 8

// A read of at least bulkScanPositions without tags is hedged only after
// bulkHedgeDelay. Its replies are late when links are full, and a hedge doubles them.
const (
	bulkScanPositions = 1024
	bulkHedgeDelay    = 250 * time.Millisecond
)

// scan is a series of lookups for one key, one tagged item, or one partition
// of an item without tags.
type scan struct {
	owner coordinator
	// index identifies the scan's item to its owner.
	index   int
	request protocol.Lookup
	// commonTagCount counts the item's tags that were answered LookupTooCommon.
	commonTagCount int

	// The remaining fields describe the outstanding lookup.
	peer      *peer
	sendCount int
	sentAt    time.Duration
	resendAt  time.Duration
	// latePeer is the first peer, if the lookup was hedged.
	latePeer *peer
}

func (s *scan) getMinHedgeDelay() time.Duration {
	if len(s.request.Item.Tags) == 0 && s.request.Through >= s.request.After+bulkScanPositions {
		if read, isRead := s.owner.(*readOperation); isRead && read.call.Request.Limit == 0 {
			return bulkHedgeDelay
		}
	}
	return 0
}

// createItemScans calls visit with each scan that request.Item needs: one for
// an item with tags, and otherwise one per partition.
func (t *lookupTable) createItemScans(owner coordinator, index int, request protocol.Lookup, visit func(*scan)) {
	if len(request.Item.Tags) == 0 {
		for partition := range t.topology.replicas {
			request.Partition = protocol.PartitionID(partition)
			visit(&scan{owner: owner, index: index, request: request})
		}
		return
	}
	s := &scan{owner: owner, index: index, request: request}
	if len(request.Item.Tags) > 1 {
		s.request.MaxPostings = rareTagPostings
	}
	t.topology.setScanTags(s, t.frequencies.sortByRarity(request.Item.Tags))
	visit(s)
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
	if s.request.Kind == protocol.LookupBackward {
		s.request.Through = result.Covered - 1
	} else {
		s.request.After = result.Covered
	}
}
