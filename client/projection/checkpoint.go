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
	checkpointTagPrefix = "tagstore.projection:"
	maxNameBytes        = dcb.MaxNameBytes - len(checkpointTagPrefix)
	// maxCheckpointBytes exceeds the size of any checkpoint event.
	maxCheckpointBytes = 512
)

// GetCheckpoint returns the position of the last event whose result the named
// projection has committed, or 0 if there is none.
func GetCheckpoint(ctx context.Context, store *client.Client, name string) (uint64, error) {
	handledPosition, _, err := readCheckpoint(ctx, store, name)
	return handledPosition, err
}

// readCheckpoint also returns a position after which no checkpoint existed.
func readCheckpoint(ctx context.Context, store *client.Client, name string) (handledPosition, readPosition uint64, err error) {
	if name == "" || len(name) > maxNameBytes {
		return 0, 0, dcb.Errorf(dcb.CodeInvalidArgument, "the projection name has %d bytes; expected 1 to %d", len(name), maxNameBytes)
	}
	page, err := store.Read(ctx, dcb.ReadRequest{Query: newCheckpointQuery(name), Backwards: true, Limit: 1})
	if err != nil || len(page.Events) == 0 {
		return 0, page.Position, err
	}
	var checkpoint struct{ Position uint64 }
	if latest := page.Events[0]; json.Unmarshal(latest.Data, &checkpoint) != nil || checkpoint.Position == 0 {
		return 0, 0, dcb.Errorf(dcb.CodeInvalidArgument, "the checkpoint at position %d has invalid data %.60q", latest.Position, latest.Data)
	}
	// An import that omits events moves a checkpoint before the position that it names.
	if ownPosition := page.Events[0].Position; checkpoint.Position >= ownPosition {
		return 0, 0, dcb.Errorf(dcb.CodeInvalidArgument, "the checkpoint at position %d names position %d, so it comes from another history", ownPosition, checkpoint.Position)
	}
	return checkpoint.Position, page.Position, nil
}

func newCheckpointQuery(name string) dcb.Query {
	return dcb.Query{Items: []dcb.QueryItem{{Types: []string{CheckpointType}, Tags: []string{checkpointTagPrefix + name}}}}
}

func newCheckpointEvent(name string, handledPosition uint64) dcb.Event {
	return dcb.Event{Type: CheckpointType, Tags: []string{checkpointTagPrefix + name}, Data: fmt.Appendf(nil, `{"position":%d}`, handledPosition)}
}
