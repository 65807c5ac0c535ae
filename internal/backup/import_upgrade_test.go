package backup

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// planRefusingGateway refuses each write, as a gateway or a leader of the sixth release does for a plan.
type planRefusingGateway struct {
	tagstorev1.UnimplementedBackupServer
	state *tagstorev1.RestoreState
}

func (g *planRefusingGateway) GetRestoreState(context.Context, *tagstorev1.GetRestoreStateRequest) (*tagstorev1.RestoreState, error) {
	return g.state, nil
}

func (*planRefusingGateway) FindKeys(stream tagstorev1.Backup_FindKeysServer) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		response := &tagstorev1.FindKeysResponse{}
		for range batch.Appends {
			response.Uses = append(response.Uses, &tagstorev1.KeyUse{})
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func (*planRefusingGateway) WriteAppends(tagstorev1.Backup_WriteAppendsServer) error {
	return tagstorev1.ToGRPCError(dcb.Errorf(dcb.CodeFenced, "the version differs"))
}

func startStoreWithRefusingGateway(t *testing.T) *Store {
	gateway := &planRefusingGateway{}
	store := startStoreWithService(t, gateway)
	state, err := (&Store{Client: store.Client}).GetRestoreState(t.Context())
	require.NoError(t, err)
	gateway.state = state
	return store
}

// gatewayPinningInput selects the store's endpoint before each pass.
type gatewayPinningInput struct {
	io.ReadSeeker
	store *Store
}

func (i gatewayPinningInput) Seek(offset int64, whence int) (int64, error) {
	i.store.gatewayIndex.Store(1)
	return i.ReadSeeker.Seek(offset, whence)
}

func TestOnlineImportLeavesAGatewayThatRefusesItsPlan(t *testing.T) {
	requireImport(t, startStoreWithRefusingGateway(t), firstFile, onlineImport, Summary{EventCount: 3, Position: 3})
}

func TestOnlineImportNamesTheUpgradeIfEveryGatewayRefusesItsPlan(t *testing.T) {
	store := startStoreWithRefusingGateway(t)
	_, err := store.ImportLines(t.Context(), gatewayPinningInput{strings.NewReader(markEnd(firstFile)), store}, onlineImport)
	require.ErrorContains(t, err, "finish the upgrade")
	require.NotContains(t, err.Error(), "no progress")
}
