package index

import (
	"encoding/binary"
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// Any tag of an event may be the group tag of some subscriber. The signature of
// a posting without a real tag therefore holds the slots of all the event's tags.
// A member reads only the events with a slot of its own, so a whole group reads
// each event at most once per tag, whatever its number of members.

const maxGroupSlots = 4

// groupSlots holds one slot per byte, in ascending order from the lowest byte, so
// that the high zero bytes are unused. The value 0 excludes no member. It stands for
// too many tags, and is also what runs written before subscriber groups contain.
type groupSlots uint32

func computeGroupSlots(tags []string) groupSlots {
	if len(tags) > maxGroupSlots {
		return 0
	}
	var slots [maxGroupSlots]uint8
	for index, tag := range tags {
		slots[index] = dcb.HashGroupTag(tag)
	}
	slices.Sort(slots[:len(tags)])
	return groupSlots(binary.LittleEndian.Uint32(slots[:]))
}

// excludesMember reports whether the event cannot belong to member, whatever the tag prefix.
func (s groupSlots) excludesMember(member *dcb.Group) bool {
	for remaining := s; remaining != 0; remaining >>= 8 {
		if member.GetSlotMember(uint8(remaining)) == member.MemberIndex {
			return false
		}
	}
	return s != 0
}
