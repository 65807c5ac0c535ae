package api_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// startStreamServer returns a client, and functions that open calls with a token until one is refused, and return their number.
func startStreamServer(t *testing.T) (store tagstorev1.EventStoreClient, fillSubscriptions, fillStreams func(secret string) int) {
	server := apitest.StartServer(t, new(apitest.Store).NewLane(), api.Config{
		Memory: memory.NewPlan(128<<20, memory.Roles{HasStorage: true, HasSequencer: true}),
		Tokens: []api.Token{{Name: "heavy", Secret: "heavy", Rights: api.RightAdmin}, {Name: "light", Secret: "light", Rights: api.RightAdmin}},
	})
	connection, err := grpc.NewClient(server.GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	store = tagstorev1.NewEventStoreClient(connection)
	openSubscription := func(ctx context.Context) error {
		stream, err := store.Subscribe(ctx, tagstorev1.FromSubscribeRequest(dcb.SubscribeRequest{Query: selectTag("a")}))
		if err == nil {
			_, err = stream.Recv()
		}
		return err
	}
	openStream := func(ctx context.Context) error {
		stream, err := store.Pipeline(ctx)
		if err == nil {
			_, err = stream.Recv()
		}
		return err
	}
	openUntilRefused := func(secret string, openCall func(context.Context) error) int {
		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+secret)
		for openCount := 0; ; openCount++ {
			if err := openCall(ctx); err != nil {
				require.Equal(t, dcb.CodeOverloaded, dcb.GetCode(tagstorev1.FromGRPCError(err)), err)
				return openCount
			}
		}
	}
	return store, func(secret string) int { return openUntilRefused(secret, openSubscription) },
		func(secret string) int { return openUntilRefused(secret, openStream) }
}

func TestSubscriptionsOfAnotherTokenLeaveStreamsToATokenWithSubscriptions(t *testing.T) {
	t.Parallel()
	_, fillSubscriptions, fillStreams := startStreamServer(t)
	fillSubscriptions("heavy")
	fillSubscriptions("light")
	require.Positive(t, fillStreams("heavy"))
	require.Positive(t, fillStreams("light"))
}

func TestTokenThatFillsSubscriptionsAndThenStreamsLeavesStreamsToAnother(t *testing.T) {
	t.Parallel()
	_, fillSubscriptions, fillStreams := startStreamServer(t)
	subscriptionCount := fillSubscriptions("heavy")
	require.Greater(t, subscriptionCount, 100)
	require.Greater(t, fillStreams("heavy"), subscriptionCount/100, "streams of the subscribers' own token")
	// A token leaves one part in eight, and a stream costs as much as about two subscriptions.
	require.Greater(t, fillStreams("light"), subscriptionCount/25)
}

func TestSubscriptionsOfTwoTokensLeaveLargeAppendsToAStream(t *testing.T) {
	t.Parallel()
	store, fillSubscriptions, _ := startStreamServer(t)
	fillSubscriptions("heavy")
	fillSubscriptions("light")
	stream, err := store.Pipeline(metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer heavy"))
	require.NoError(t, err)
	for _, size := range []int{40_000, 1_000_000} {
		request := apitest.NewAppend(1)
		request.Events[0].Data = make([]byte, size)
		require.NoError(t, stream.Send(&tagstorev1.PipelineRequest{Calls: []*tagstorev1.PipelineCall{{Id: uint64(size), Append: tagstorev1.FromAppendRequest(request)}}}))
		var response *tagstorev1.PipelineResponse
		for len(response.GetResults()) == 0 {
			response, err = stream.Recv()
			require.NoError(t, err, "size %d", size)
		}
		require.Nil(t, response.Results[0].Error)
	}
}
