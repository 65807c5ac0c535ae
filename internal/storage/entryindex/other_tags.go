package entryindex

import "encoding/binary"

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

// matchesOtherTags reports whether the event of p has all tags of query after the first.
func (x *searcher) matchesOtherTags(query *Query, p *posting) (bool, error) {
	expected, stored := query.Tags[1:], otherTags(p.detail)
	if len(expected) == 0 || !stored.isSignature() {
		return stored.containsAll(expected), nil
	}
	if computeSignature(expected)&^binary.LittleEndian.Uint64(stored) != 0 {
		return false, nil
	}
	list, isFound, err := x.findEntry(x.shared, computePositionName(p.Position), kindTagList)
	if err == nil && !isFound {
		err = newDamageError(AllPartitions, "the tag list of position %d is missing", p.Position)
	}
	return otherTags(list.detail).containsAll(expected), err
}
