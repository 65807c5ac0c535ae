package entryindex

import (
	"bytes"
	"encoding/binary"
)

// A posting holds the other tags of its event, so that a query with several tags needs nothing else.
// That would be quadratic for a wide event, which has more than maxNarrowTags. Its postings hold only a
// signature, and its tags are stored once per node, as a tag list in the shared shard.
const (
	maxNarrowTags = 4
	// shortTagBytes of a fingerprint suffice here: a short tag is compared only with the tags of queries
	// that have matched its posting's name in full, so there is no birthday bound.
	shortTagBytes = 12
	// signatureBytes hold a Bloom filter of all tags of a wide event.
	signatureBytes = 8
)

// otherTags is a list of short tags, or a signature.
type otherTags []byte

func (t otherTags) isSignature() bool { return len(t) == signatureBytes }

func storeShortTag(data []byte, tag Fingerprint) {
	_ = data[shortTagBytes-1]
	binary.LittleEndian.PutUint64(data, tag.Low)
	binary.LittleEndian.PutUint32(data[8:], uint32(tag.High>>32))
}

func computeSignature(tags []Fingerprint) (signature uint64) {
	for _, tag := range tags {
		signature |= 1<<(tag.Low&63) | 1<<(tag.Low>>6&63)
	}
	return signature
}

// containsAll takes a list of short tags.
func (t otherTags) containsAll(tags []Fingerprint) bool {
	for _, tag := range tags {
		rest := t
		for len(rest) > 0 && (binary.LittleEndian.Uint64(rest) != tag.Low || binary.LittleEndian.Uint32(rest[8:]) != uint32(tag.High>>32)) {
			rest = rest[shortTagBytes:]
		}
		if len(rest) == 0 {
			return false
		}
	}
	return true
}

// matchesOtherTags reports whether the event of p has all tags of the query after the first.
func (c *scan) matchesOtherTags(p *posting) (bool, error) {
	expected, stored := c.query.Tags[1:], otherTags(p.detail)
	if len(expected) == 0 || !stored.isSignature() {
		return stored.containsAll(expected), nil
	}
	if computeSignature(expected)&^binary.LittleEndian.Uint64(stored) != 0 {
		return false, nil
	}
	c.searcher.work += c.sampleInterval - 1
	list, err := c.searcher.findTagList(p.Position)
	return list.containsAll(expected), err
}

// findTagList returns a list that is valid until the next call.
func (x *searcher) findTagList(position uint64) (otherTags, error) {
	if err := x.spendWork(postingsPerRead); err != nil {
		return nil, err
	}
	name := computePositionName(position)
	if list := x.findRecentTagList(name); list != nil {
		return list, nil
	} else if x.isOwner {
		return nil, errWorkLimit
	}
	list, isFound, err := x.findInRuns(x.tagListRuns, name, kindTagList)
	if err == nil && !isFound {
		err = newDamageError(AllPartitions, "the tag list of position %d is missing", position)
	}
	return list.detail, err
}

func (x *searcher) findRecentTagList(name Fingerprint) otherTags {
	x.tagListMutex.RLock()
	defer x.tagListMutex.RUnlock()
	for _, m := range x.tagListMemtables {
		if m == nil {
			continue
		}
		if e := m.findEntry(name, kindTagList); e != nil {
			return otherTags(e[entryDetail:e.getSize()])
		}
	}
	return nil
}

// storedListFilter finds the tag lists of a memtable that the runs before it already have. A start applies all events
// above the runs of their partitions again, although their lists were flushed earlier.
type storedListFilter struct {
	searcher
	// lastPosition is memtable.lastReplayedList.
	lastPosition uint64
}

// newStoredListFilter returns nil unless the frozen memtable of s has replayed lists. The files of s must stay until its last use.
func (x *Index) newStoredListFilter(s *shard) *storedListFilter {
	if s.frozen.lastReplayedList == 0 {
		return nil
	}
	filter := &storedListFilter{lastPosition: s.frozen.lastReplayedList}
	x.initializeSearcher(&filter.searcher)
	filter.tagListRuns = s.getSnapshot()
	return filter
}

// isStored compares the content too: after a forced recovery, the position of a list may have another event.
func (f *storedListFilter) isStored(list entry) (bool, error) {
	if list.getPosition() > f.lastPosition {
		return false, nil
	}
	// The names ascend, so only the latest pages are needed again.
	const maxKeptPages = 32
	if len(f.misses) >= maxKeptPages {
		f.misses = f.misses[:0]
	}
	stored, isFound, err := f.findInRuns(f.tagListRuns, list.getName(), kindTagList)
	return isFound && bytes.Equal(stored.detail, list[entryDetail:list.getSize()]), err
}
