package entryindex

import "slices"

// maxSearchedTypes bounds the lists of types that are searched linearly.
const maxSearchedTypes = 32

// TypeSet tests types in constant time. The items without tags of one read form a single list, which can have 262,144 types.
type TypeSet struct {
	types []Fingerprint
	// members is nil for up to maxSearchedTypes.
	members map[Fingerprint]struct{}
}

// NewTypeSet retains types. An empty list selects all types.
func NewTypeSet(types []Fingerprint) TypeSet {
	set := TypeSet{types: types}
	if len(types) > maxSearchedTypes {
		set.members = make(map[Fingerprint]struct{}, len(types))
		for _, eventType := range types {
			set.members[eventType] = struct{}{}
		}
	}
	return set
}

// SelectsType reports whether the list is empty or has eventType.
func (s *TypeSet) SelectsType(eventType Fingerprint) bool {
	if s.members == nil {
		return len(s.types) == 0 || slices.Contains(s.types, eventType)
	}
	_, isMember := s.members[eventType]
	return isMember
}

// isSameSlice is true for the Types of the queries that one item has for its homes.
func isSameSlice(left, right []Fingerprint) bool {
	return len(left) == len(right) && (len(left) == 0 || &left[0] == &right[0])
}

// loadTypes makes x.types the set of query.
func (x *searcher) loadTypes(query *Query) error {
	if isSameSlice(x.types.types, query.Types) {
		return nil
	}
	if len(query.Types) > maxSearchedTypes {
		if x.isOwner {
			return errWorkLimit
		} else if err := x.spendWork(len(query.Types)); err != nil {
			return err
		}
	}
	x.types = NewTypeSet(query.Types)
	return nil
}
