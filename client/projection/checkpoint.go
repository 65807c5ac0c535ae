package projection

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/cursor"
	"github.com/wildgate/tagstore/internal/contract/resend"
)

// CheckpointType is the event type of checkpoints.
const CheckpointType = dcb.CheckpointType

const (
	// A member's prefix is no longer than checkpointTagPrefix, up to dcb.MaxGroupMembers.
	checkpointTagPrefix = "tagstore.projection:"
	memberTagFormat     = "tagstore.member%d:%s"
	maxNameBytes        = dcb.MaxNameBytes - len(checkpointTagPrefix)
	// maxCheckpointBytes exceeds the size of any checkpoint event that accompanies derived events, including its signature.
	maxCheckpointBytes = 1600
)

// checkpointData is the data of a checkpoint event. It has one of Position, Split and IsPause.
type checkpointData struct {
	// Position is the position through which all events were handled.
	Position uint64 `json:"position,omitzero"`
	// Split is set in each checkpoint under a projection's own tag, once a group has taken over.
	Split *groupSplit `json:"split,omitzero"`
	// IsPause marks an event that only stops an instance without a group; see takeover.go.
	IsPause bool `json:"isPause,omitzero"`
	// Query describes the query for which Position or Split.After holds. If empty, as from earlier releases, it is any query.
	Query cursor.Signature `json:"query,omitzero"`
}

// checkpoint is the latest checkpoint event with a tag, or zero data if there is none.
type checkpoint struct {
	checkpointData
	name, tag     string
	eventPosition uint64
	// readPosition: a later checkpoint with tag, or with the projection's own tag, was written by another pass.
	readPosition uint64
	// isPaused is set if a pause follows the event.
	isPaused bool
}

// GetCheckpoint returns the position of the last event whose result the named
// projection has committed, or 0 if there is none. For a group, use GetMemberCheckpoint.
func GetCheckpoint(ctx context.Context, store *client.Client, name string) (uint64, error) {
	return GetMemberCheckpoint(ctx, store, name, nil)
}

// GetMemberCheckpoint is GetCheckpoint for one member of a group.
func GetMemberCheckpoint(ctx context.Context, store *client.Client, name string, member *dcb.Group) (uint64, error) {
	latest, err := readProjectionCheckpoint(ctx, store, name, member)
	if err != nil {
		return 0, err
	}
	// The lowest checkpoint of a group stays behind for as long as one member is idle.
	// A tentative split may be undone, and none of its members commits before it is confirmed.
	if member == nil && !latest.Split.hasMember(nil) && !latest.Split.tentativelyReplaces(nil) {
		return 0, latest.Split.newMismatchError()
	}
	stored, err := readProgress(ctx, store, latest, member)
	if err != nil {
		return 0, err
	}
	return stored.start.Start, nil
}

// readProjectionCheckpoint validates name and group, and returns the latest checkpoint under the projection's own tag.
func readProjectionCheckpoint(ctx context.Context, store *client.Client, name string, group *dcb.Group) (checkpoint, error) {
	if name == "" || len(name) > maxNameBytes {
		return checkpoint{}, dcb.Errorf(dcb.CodeInvalidArgument, "the projection name has %d bytes; expected 1 to %d", len(name), maxNameBytes)
	}
	if err := group.Validate(); err != nil {
		return checkpoint{}, err
	}
	return readCheckpoint(ctx, store, name, checkpointTagPrefix+name, 0, 0)
}

// readCheckpoint has the bounds of a dcb.ReadRequest.
func readCheckpoint(ctx context.Context, store *client.Client, name, tag string, after, before uint64) (checkpoint, error) {
	latest := checkpoint{name: name, tag: tag}
	page, err := store.Read(resend.TrustPositions(ctx), dcb.ReadRequest{Query: selectCheckpoints(tag), After: after, Before: before, Backwards: true, Limit: 1})
	if latest.readPosition = page.Position; err != nil || len(page.Events) == 0 {
		return latest, err
	}
	event := page.Events[0]
	latest.eventPosition = event.Position
	if err = json.Unmarshal(event.Data, &latest.checkpointData); err == nil && latest.IsPause {
		latest, err = readCheckpoint(ctx, store, name, tag, after, event.Position)
		latest.readPosition, latest.isPaused = page.Position, true
		return latest, err
	}
	if err != nil || (latest.Position == 0) == (latest.Split == nil) || !latest.Split.isValid() {
		return checkpoint{}, dcb.Errorf(dcb.CodeInvalidArgument, "the checkpoint at position %d has invalid data %.60q", event.Position, event.Data)
	}
	// An import that omits events moves a checkpoint before the position that it names.
	if named := max(latest.Position, latest.Split.getStart()); named >= event.Position {
		return checkpoint{}, dcb.Errorf(dcb.CodeInvalidArgument, "the checkpoint at position %d names position %d, so it comes from another history", event.Position, named)
	}
	return latest, nil
}

func selectCheckpoints(tags ...string) (query dcb.Query) {
	for _, tag := range slices.Compact(tags) {
		query.Items = append(query.Items, dcb.QueryItem{Types: []string{CheckpointType}, Tags: []string{tag}})
	}
	return query
}

// buildEvent returns a successor of c.
func (c *checkpoint) buildEvent(data checkpointData) dcb.Event {
	encoded, _ := json.Marshal(data) // Cannot fail.
	event := dcb.Event{Type: CheckpointType, Tags: []string{c.tag}, Data: encoded}
	if data.Split != nil && c.Split == nil {
		event.Quantity = new(firstSplitQuantity)
	}
	return event
}

// commitSuccessor appends derived and the next checkpoint, unless another pass has replaced c or split the projection.
func (c *checkpoint) commitSuccessor(ctx context.Context, store *client.Client, data checkpointData, derived []dcb.Event) error {
	result, err := store.Append(resend.TrustPositions(ctx), dcb.AppendRequest{
		Events:    append(derived, c.buildEvent(data)),
		Condition: &dcb.AppendCondition{FailIfEventsMatch: selectCheckpoints(c.tag, checkpointTagPrefix+c.name), After: c.readPosition},
	})
	if err == nil {
		c.checkpointData, c.eventPosition, c.readPosition, c.isPaused = data, result.LastPosition, result.LastPosition, false
	}
	return err
}
