package projection

import (
	"context"
	"fmt"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/cursor"
)

// Each member of a group has its own checkpoints, which are valid only for one
// division of the events. A split is a checkpoint under the projection's own tag
// that starts a division. Every commit has that tag in its condition, so a split
// fences all instances of the previous division, and their checkpoints are final.
//
// A member continues from those checkpoints: it starts at the lowest that concerns
// it, and omits the events that the others cover. The split itself copies none of
// them, so busy members cannot make it conflict.

// groupSplit is the division of a projection among the members of a group.
type groupSplit struct {
	// TagPrefix is empty if the projection has returned to running without a group.
	TagPrefix   string `json:"tagPrefix"`
	MemberCount uint32 `json:"memberCount"`
	// After is the position up to which the projection had run before its first split.
	After uint64 `json:"after"`
	// Replaces is the previous division if the split is tentative; see takeover.go.
	Replaces *groupSplit `json:"replaces,omitzero"`
}

// newSplit returns the division of member, which may be nil.
func newSplit(member *dcb.Group) groupSplit {
	if member == nil {
		return groupSplit{MemberCount: 1}
	}
	return groupSplit{TagPrefix: member.TagPrefix, MemberCount: member.MemberCount}
}

func (s *groupSplit) isTentative() bool { return s != nil && s.Replaces != nil }

// tentativelyReplaces reports whether s is tentative, and member, which may be nil, belongs to the previous division.
func (s *groupSplit) tentativelyReplaces(member *dcb.Group) bool {
	return s.isTentative() && s.Replaces.hasMember(member)
}

func (s *groupSplit) getStart() uint64 {
	if s == nil {
		return 0
	}
	return s.After
}

// hasMember reports whether member, which may be nil, belongs to this division. A nil split has no group.
func (s *groupSplit) hasMember(member *dcb.Group) bool {
	if member == nil {
		return s == nil || s.TagPrefix == ""
	}
	return s != nil && member.TagPrefix == s.TagPrefix && member.MemberCount == s.MemberCount
}

func (s *groupSplit) getMember(index uint32) *dcb.Group {
	if s.hasMember(nil) {
		return nil
	}
	return &dcb.Group{TagPrefix: s.TagPrefix, MemberCount: s.MemberCount, MemberIndex: index}
}

func (s *groupSplit) isValid() bool {
	return s == nil || s.getMember(0).Validate() == nil && s.getMember(0).GetMemberCount() == int(s.MemberCount) && s.Replaces.isValid()
}

func (s *groupSplit) newMismatchError() error {
	if s.hasMember(nil) {
		return dcb.Errorf(dcb.CodeInvalidArgument, "the projection now runs without a group")
	}
	return dcb.Errorf(dcb.CodeInvalidArgument, "the projection now runs as a group with tagPrefix %q and memberCount %d", s.TagPrefix, s.MemberCount)
}

// commitSplit starts the division split. latest is the checkpoint under the projection's own tag.
func commitSplit(ctx context.Context, store *client.Client, latest *checkpoint, split groupSplit) error {
	var preceding []dcb.Event
	if latest.isPaused && latest.Position != 0 {
		// Members of earlier releases read the checkpoint before a split, and would refuse a pause.
		preceding = append(preceding, latest.buildEvent(latest.checkpointData))
	}
	split.After = max(latest.Position, latest.Split.getStart())
	return latest.commitSuccessor(ctx, store, checkpointData{Split: &split, Query: latest.Query}, preceding)
}

// progress is the stored state of one member, or of a projection without a group.
type progress struct {
	// committed is the checkpoint that the next commit replaces.
	committed checkpoint
	start     *cursor.Resumption
	// marks are the checkpoints from which start was derived.
	marks []cursor.Mark
}

// readProgress reads at the position of latest, the checkpoint under the projection's own tag.
// The result's committed is set only if member belongs to the current division.
func readProgress(ctx context.Context, store *client.Client, latest checkpoint, member *dcb.Group) (result progress, err error) {
	marks := []cursor.Mark{{Position: max(latest.Position, latest.Split.getStart()), Query: latest.Query}}
	if latest.Split == nil {
		result.committed = latest
	} else if latest.Split.hasMember(member) {
		if result.committed, err = readMemberCheckpoint(ctx, store, latest, member); err != nil {
			return result, err
		}
		marks = append(marks, cursor.Mark{Position: result.committed.Position, Member: member, Query: result.committed.Query})
	}
	for split, isOwn := latest, latest.Split.hasMember(member); ; isOwn = false {
		if split.Split != nil && !isOwn {
			if marks, err = appendMemberMarks(ctx, store, marks, split); err != nil {
				return result, err
			}
		}
		// The checkpoints before a split name only positions before it.
		result.marks = marks
		if result.start, err = cursor.Resume(marks, member); err != nil || split.Split == nil || result.start.Start >= split.eventPosition {
			return result, err
		}
		if split, err = readCheckpoint(ctx, store, split.name, split.tag, 0, split.eventPosition); err != nil {
			return result, err
		}
	}
}

func appendMemberMarks(ctx context.Context, store *client.Client, marks []cursor.Mark, split checkpoint) ([]cursor.Mark, error) {
	for index := range split.Split.MemberCount {
		member := split.Split.getMember(index)
		last, err := readMemberCheckpoint(ctx, store, split, member)
		if err != nil {
			return nil, err
		}
		marks = append(marks, cursor.Mark{Position: last.Position, Member: member, Query: last.Query})
	}
	return marks, nil
}

// readMemberCheckpoint returns the last checkpoint of member in the division that split has started.
func readMemberCheckpoint(ctx context.Context, store *client.Client, split checkpoint, member *dcb.Group) (checkpoint, error) {
	var index uint32
	if member != nil {
		index = member.MemberIndex
	}
	return readCheckpoint(ctx, store, split.name, fmt.Sprintf(memberTagFormat, index, split.name), split.eventPosition, split.readPosition+1)
}
