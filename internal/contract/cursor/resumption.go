package cursor

import (
	"math"
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// Resumption continues one subscriber from marks, which may come from another
// division of the events. Only ApplyQuery modifies it.
type Resumption struct {
	// Start is the position through which all of the subscriber's events were delivered.
	Start uint64
	// IsBare is set if the subscriber has not named the history of Start.
	IsBare bool
	// Query and Origin are those of the subscriber's own marks. Resume takes them from the first mark.
	Query  Signature
	Origin uint64
	// isCovered is set if marks exist for all events of member, and hasSignatures if any mark has a Query.
	isCovered, hasSignatures bool
	// given holds the argument of Resume.
	given  []Mark
	member *dcb.Group
	// overlapping holds the marks that may cover events of member.
	overlapping []Mark
	// end is the highest position in overlapping, or 0.
	end    uint64
	tables []*slotTable
}

// slotTable holds the highest mark of each slot under one tag prefix.
type slotTable struct {
	division  dcb.Group
	positions [dcb.MaxGroupMembers]uint64
	isMarked  [dcb.MaxGroupMembers]bool
}

// ownsSlot reports whether member, which may be nil, can have events in slot of tagPrefix.
func ownsSlot(member *dcb.Group, tagPrefix string, slot int) bool {
	return member == nil || member.TagPrefix != tagPrefix || member.GetSlotMember(uint8(slot)) == member.MemberIndex
}

// Resume fails unless marks tell, for every event of member, whether it was delivered. member is valid or nil.
func Resume(marks []Mark, member *dcb.Group) (*Resumption, error) {
	r := mergeMarks(marks, member)
	if len(marks) == 0 {
		return r, nil
	}
	if r.Query, r.Origin = marks[0].Query, marks[0].Origin; !r.isCovered {
		source := marks[0].Member
		return nil, dcb.Errorf(dcb.CodeInvalidArgument, "the cursor comes from memberIndex %d of a group with tagPrefix %q and memberCount %d, "+
			"and does not cover all events of this subscriber; to change a group, pass the cursors of all its members, joined by commas",
			source.MemberIndex, source.TagPrefix, source.MemberCount)
	}
	return r, nil
}

// mergeMarks is Resume for marks that need not cover member.
func mergeMarks(marks []Mark, member *dcb.Group) *Resumption {
	r := &Resumption{member: member, given: marks, hasSignatures: slices.ContainsFunc(marks, func(mark Mark) bool { return mark.Query != "" })}
	for _, mark := range marks {
		if mark.Member == nil {
			r.Start, r.isCovered = max(r.Start, mark.Position), true
		} else {
			r.addMark(mark)
		}
	}
	for _, table := range r.tables {
		if start, isComplete := table.findStart(member); isComplete {
			r.Start, r.isCovered = max(r.Start, start), true
		}
	}
	return r
}

func (r *Resumption) addMark(mark Mark) {
	prefix := mark.Member.TagPrefix
	index := slices.IndexFunc(r.tables, func(table *slotTable) bool { return table.division.TagPrefix == prefix })
	if index < 0 {
		index, r.tables = len(r.tables), append(r.tables, &slotTable{division: dcb.Group{TagPrefix: prefix, MemberCount: dcb.MaxGroupMembers}})
	}
	table, isRelevant := r.tables[index], false
	for slot := range table.positions {
		if ownsSlot(mark.Member, prefix, slot) {
			// A lower mark may hold for more events than a higher one.
			isRelevant = isRelevant || (mark.Position > table.positions[slot] || r.hasSignatures) && ownsSlot(r.member, prefix, slot)
			table.positions[slot], table.isMarked[slot] = max(table.positions[slot], mark.Position), true
		}
	}
	if isRelevant {
		r.overlapping, r.end = append(r.overlapping, mark), max(r.end, mark.Position)
	}
}

func (t *slotTable) findStart(member *dcb.Group) (start uint64, isComplete bool) {
	start = math.MaxUint64
	for slot, position := range t.positions {
		if !ownsSlot(member, t.division.TagPrefix, slot) {
			continue
		}
		if !t.isMarked[slot] {
			return 0, false
		}
		start = min(start, position)
	}
	return start, true
}

// isDelivered reports whether the marks cover event, which belongs to the subscriber, whatever their queries.
func (r *Resumption) isDelivered(event dcb.SequencedEvent) bool {
	return event.Position <= r.Start || event.Position <= r.end && slices.ContainsFunc(r.tables, func(table *slotTable) bool {
		return event.Position <= table.positions[table.division.FindMember(event.Tags)]
	})
}

// GetMarks returns the subscriber's progress once it has reached position. The first mark is its own.
// The others keep their signatures, since they also cover events that this subscriber has not checked.
func (r *Resumption) GetMarks(position uint64) []Mark {
	marks := []Mark{{Position: position, Member: r.member, Query: r.Query, Origin: r.Origin}}
	for _, mark := range r.overlapping {
		if mark.Position > position {
			marks = append(marks, mark)
		}
	}
	return marks
}

// CompleteUpdate removes the events that were delivered before, and sets the cursor. It does not modify the elements of update.Events.
func (r *Resumption) CompleteUpdate(update dcb.Update, clusterID string) dcb.Update {
	if len(update.Events) > 0 && update.Events[0].Position <= r.end {
		update.Events = slices.DeleteFunc(slices.Clone(update.Events), r.isDelivered)
	}
	update.Cursor = r.FormatCursor(update.Position, clusterID)
	return update
}

// FormatCursor returns the text of GetMarks.
func (r *Resumption) FormatCursor(position uint64, clusterID string) string {
	return Cursor{ClusterID: clusterID, Marks: r.GetMarks(position)}.String()
}

// FormatGivenCursor returns the argument of Resume as a cursor, which has no white space.
func (r *Resumption) FormatGivenCursor(clusterID string) string {
	return Cursor{ClusterID: clusterID, Marks: r.given}.String()
}
