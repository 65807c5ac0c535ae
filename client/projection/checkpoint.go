package projection

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
)

// CheckpointType is the event type of checkpoints.
const CheckpointType = "tagstore.ProjectionCheckpoint"

const (
	// A member's prefix is no longer than checkpointTagPrefix, up to dcb.MaxGroupMembers.
	checkpointTagPrefix = "tagstore.projection:"
	memberTagFormat     = "tagstore.member%d:%s"
	maxNameBytes        = dcb.MaxNameBytes - len(checkpointTagPrefix)
	// maxCheckpointBytes exceeds the size of any checkpoint event that accompanies derived events.
	maxCheckpointBytes = 512
)

// checkpointData is the data of a checkpoint event. It has one of its fields.
type checkpointData struct {
	// Position is that of the last handled event.
	Position uint64 `json:"position,omitzero"`
	// Split is set in the last checkpoint under a projection's own tag, once a group has taken over.
	Split *groupSplit `json:"split,omitzero"`
}

// checkpoint is the latest checkpoint event with a tag, or zero data if there is none.
type checkpoint struct {
	checkpointData
	tag string
	// readPosition: a later event with tag was written by another pass.
	readPosition uint64
}

// GetCheckpoint returns the position of the last event whose result the named
// projection has committed, or 0 if there is none. For a group, use GetMemberCheckpoint.
func GetCheckpoint(ctx context.Context, store *client.Client, name string) (uint64, error) {
	return GetMemberCheckpoint(ctx, store, name, nil)
}

// GetMemberCheckpoint is GetCheckpoint for one member of a group.
func GetMemberCheckpoint(ctx context.Context, store *client.Client, name string, member *dcb.Group) (uint64, error) {
	latest, err := readProjectionCheckpoint(ctx, store, name, member)
	if err == nil && latest.Split != nil {
		latest, err = readMemberCheckpoint(ctx, store, name, member, latest.Split)
	}
	return latest.Position, err
}

// readProjectionCheckpoint refuses a group, which may be nil, that contradicts the stored split.
func readProjectionCheckpoint(ctx context.Context, store *client.Client, name string, group *dcb.Group) (checkpoint, error) {
	if name == "" || len(name) > maxNameBytes {
		return checkpoint{}, dcb.Errorf(dcb.CodeInvalidArgument, "the projection name has %d bytes; expected 1 to %d", len(name), maxNameBytes)
	}
	if err := group.Validate(); err != nil {
		return checkpoint{}, err
	}
	latest, err := readCheckpoint(ctx, store, checkpointTagPrefix+name)
	if err == nil && latest.Split != nil {
		err = latest.Split.checkGroup(group)
	}
	return latest, err
}

func readCheckpoint(ctx context.Context, store *client.Client, tag string) (checkpoint, error) {
	latest := checkpoint{tag: tag}
	page, err := store.Read(ctx, dcb.ReadRequest{Query: latest.buildQuery(), Backwards: true, Limit: 1})
	if latest.readPosition = page.Position; err != nil || len(page.Events) == 0 {
		return latest, err
	}
	event := page.Events[0]
	if json.Unmarshal(event.Data, &latest.checkpointData) != nil || (latest.Position == 0) == (latest.Split == nil) {
		return checkpoint{}, dcb.Errorf(dcb.CodeInvalidArgument, "the checkpoint at position %d has invalid data %.60q", event.Position, event.Data)
	}
	// An import that omits events moves a checkpoint before the position that it names.
	if named := max(latest.Position, latest.Split.getStart()); named >= event.Position {
		return checkpoint{}, dcb.Errorf(dcb.CodeInvalidArgument, "the checkpoint at position %d names position %d, so it comes from another history", event.Position, named)
	}
	return latest, nil
}

func (c *checkpoint) buildQuery() dcb.Query {
	return dcb.Query{Items: []dcb.QueryItem{{Types: []string{CheckpointType}, Tags: []string{c.tag}}}}
}

// commitSuccessor appends derived and the next checkpoint, unless another pass has replaced c.
func (c *checkpoint) commitSuccessor(ctx context.Context, store *client.Client, data checkpointData, derived []dcb.Event) error {
	encoded, err := json.Marshal(data)
	if err != nil {
		return fmt.Errorf("encode the checkpoint: %w", err)
	}
	result, err := store.Append(ctx, dcb.AppendRequest{
		Events:    append(derived, dcb.Event{Type: CheckpointType, Tags: []string{c.tag}, Data: encoded}),
		Condition: &dcb.AppendCondition{FailIfEventsMatch: c.buildQuery(), After: c.readPosition},
	})
	if err == nil {
		c.checkpointData, c.readPosition = data, result.LastPosition
	}
	return err
}
