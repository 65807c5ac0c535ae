package projection

import (
	"context"
	"fmt"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
)

// Each member of a group has its own checkpoints. They are valid only for one
// division of the events, so the first member records that division as the
// projection's final checkpoint. That append also fences instances without a group.

// groupSplit is the division of a projection among the members of a group.
type groupSplit struct {
	TagPrefix   string `json:"tagPrefix"`
	MemberCount uint32 `json:"memberCount"`
	// After is the position up to which the projection had run without a group.
	After uint64 `json:"after"`
}

func (s *groupSplit) getStart() uint64 {
	if s == nil {
		return 0
	}
	return s.After
}

func (s *groupSplit) checkGroup(group *dcb.Group) error {
	if group != nil && group.TagPrefix == s.TagPrefix && group.MemberCount == s.MemberCount {
		return nil
	}
	return dcb.Errorf(dcb.CodeInvalidArgument,
		"the stored checkpoints belong to a group with tagPrefix %q and memberCount %d; another division would skip or repeat events", s.TagPrefix, s.MemberCount)
}

// loadCheckpoint returns the checkpoint from which projection continues. It splits a projection that has no group yet.
func loadCheckpoint(ctx context.Context, store *client.Client, projection Projection) (checkpoint, error) {
	group := projection.Group
	latest, err := readProjectionCheckpoint(ctx, store, projection.Name, group)
	if err != nil || group == nil {
		return latest, err
	}
	if latest.Split == nil {
		split := &groupSplit{TagPrefix: group.TagPrefix, MemberCount: group.MemberCount, After: latest.Position}
		if err := latest.commitSuccessor(ctx, store, checkpointData{Split: split}, nil); err != nil {
			return latest, err
		}
	}
	return readMemberCheckpoint(ctx, store, projection.Name, group, latest.Split)
}

func readMemberCheckpoint(ctx context.Context, store *client.Client, name string, member *dcb.Group, split *groupSplit) (checkpoint, error) {
	latest, err := readCheckpoint(ctx, store, fmt.Sprintf(memberTagFormat, member.MemberIndex, name))
	latest.Position = max(latest.Position, split.After)
	return latest, err
}
