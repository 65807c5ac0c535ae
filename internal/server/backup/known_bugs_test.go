package backup

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const lostPositionSymptom = "a condition with a lost position committed"

// checkLostPosition takes the error of an append whose condition has a position of a lost history.
func checkLostPosition(appendError error) error {
	switch dcb.GetCode(appendError) {
	case dcb.CodeInvalidArgument, dcb.CodeClusterChanged:
		return nil
	case "":
		return errors.New(lostPositionSymptom)
	}
	return appendError
}

func TestKnownBugLostPositionEqualsAReceivedOne(t *testing.T) {
	_, connect := startForkedNode(t, RestoreOptions{})
	store := connect(client.Config{})
	page, err := store.Read(t.Context(), dcb.ReadRequest{Query: showQuery})
	require.NoError(t, err)
	require.EqualValues(t, keptPosition, page.Position)
	_, err = store.Append(t.Context(), newSale(keptPosition))
	knownbug.Expect(t, lostPositionSymptom, checkLostPosition(err))
}

// The client libraries of the third release send the ID of the cluster that they have reached with every position.
func TestKnownBugLostPositionFromAnEarlierClientLibrary(t *testing.T) {
	forked, _ := startForkedNode(t, RestoreOptions{})
	connection, err := grpc.NewClient(forked.running.Info().GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close()) }()
	ctx := metadata.AppendToOutgoingContext(t.Context(), dcb.ClusterIDHeader, forked.Client.ClusterID())
	_, err = tagstorev1.NewEventStoreClient(connection).Append(ctx, tagstorev1.FromAppendRequest(new(newSale(keptPosition))))
	knownbug.Expect(t, lostPositionSymptom, checkLostPosition(tagstorev1.FromGRPCError(err)))
}

func TestKnownBugLostPositionOnAnEmptyReplacement(t *testing.T) {
	lost, replacement := startStore(t), startStore(t)
	appendShowEvents(t, lost, 3)
	lostPosition, err := lost.Client.Head(t.Context())
	require.NoError(t, err)
	appendShowEvents(t, replacement, 3)
	_, err = replacement.Client.Append(t.Context(), newSale(lostPosition))
	knownbug.Expect(t, lostPositionSymptom, checkLostPosition(err))
}

func TestKnownBugLostPositionOfAnEarlierRestoreOfTheBackup(t *testing.T) {
	source, lost, replacement, path := startStore(t), startStore(t), startStore(t), t.TempDir()
	appendShowEvents(t, source, 3)
	appendShowEvents(t, source, 3)
	writeTestBackup(t, source, path)
	restoreTestBackup(t, lost, path, RestoreOptions{Through: 3})
	appendShowEvents(t, lost, 3)
	lostPosition, err := lost.Client.Head(t.Context())
	require.NoError(t, err)
	restoreTestBackup(t, replacement, path, RestoreOptions{})
	_, err = replacement.Client.Append(t.Context(), newSale(lostPosition))
	knownbug.Expect(t, lostPositionSymptom, checkLostPosition(err))
}
