package dcb

import (
	"hash/crc32"
	"strings"
	"unsafe"
)

// MaxGroupMembers bounds Group.MemberCount. It is the number of slots.
const MaxGroupMembers = 256

// Group selects the part of a query that one of MemberCount subscribers receives.
// Each event belongs to exactly one member, and events with the same group tag
// belong to the same one. The store keeps no state about groups.
type Group struct {
	// TagPrefix selects the group tag of an event: the first, in byte order, of
	// its tags with this prefix, or of all its tags if none has it. An event without
	// tags belongs to member 0.
	TagPrefix   string `json:"tagPrefix"`
	MemberCount uint32 `json:"memberCount"`
	// MemberIndex is in [0, MemberCount).
	MemberIndex uint32 `json:"memberIndex"`
}

// HashGroupTag returns the slot of tag: the low byte of its CRC-32 (IEEE). Stored
// cursors and indexes depend on this function, so it must never change.
func HashGroupTag(tag string) (slot uint8) {
	// A conversion to []byte would allocate for each tag that a replica indexes.
	return uint8(crc32.ChecksumIEEE(unsafe.Slice(unsafe.StringData(tag), len(tag))))
}

// GetSlotMember returns the index of the member that owns slot.
func (g *Group) GetSlotMember(slot uint8) uint32 { return uint32(slot) % uint32(g.GetMemberCount()) }

// FindMember returns the index of the member that receives an event with tags.
func (g *Group) FindMember(tags []string) uint32 {
	groupTag, hasPrefix := "", false
	for _, tag := range tags {
		isPrefixed := strings.HasPrefix(tag, g.TagPrefix)
		if groupTag == "" || isPrefixed && !hasPrefix || isPrefixed == hasPrefix && tag < groupTag {
			groupTag, hasPrefix = tag, isPrefixed
		}
	}
	return g.GetSlotMember(HashGroupTag(groupTag))
}

// Includes reports whether the member receives an event with tags. A nil group includes every event.
func (g *Group) Includes(tags []string) bool { return g == nil || g.FindMember(tags) == g.MemberIndex }

// GetMemberCount returns MemberCount, or 1 for a nil or zero group.
func (g *Group) GetMemberCount() int {
	if g == nil {
		return 1
	}
	return max(int(g.MemberCount), 1)
}

// Validate returns a CodeInvalidArgument error that names the first invalid field. A nil group is valid.
func (g *Group) Validate() error {
	switch {
	case g == nil:
		return nil
	case g.MemberCount == 0 || g.MemberCount > MaxGroupMembers:
		return newInvalidError("group.memberCount is %d; expected 1 to %d", g.MemberCount, MaxGroupMembers)
	case g.MemberIndex >= g.MemberCount:
		return newInvalidError("group.memberIndex is %d; expected 0 to %d", g.MemberIndex, g.MemberCount-1)
	}
	if err := validateName(g.TagPrefix); err != nil {
		return prependPath(err, "group.tagPrefix")
	}
	return nil
}
