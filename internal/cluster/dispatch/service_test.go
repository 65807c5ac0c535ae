package dispatch_test

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/wildgate/tagstore/internal/cluster/dispatch"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// startGateways returns a client of each of two gateways, whose IDs are 1 and 2.
func startGateways(t *testing.T) (clients []tagstorev1.RoutingClient) {
	var gateways []*tagstorev1.GatewayAddress
	for id := range uint64(2) {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		gateways = append(gateways, &tagstorev1.GatewayAddress{Id: id + 1, Address: listener.Addr().String()})
		service, server := dispatch.New(dispatch.Config{GatewayID: id + 1, GetGateways: func() []*tagstorev1.GatewayAddress { return gateways }}), grpc.NewServer()
		service.Register(server)
		defer func() { go func() { _ = server.Serve(listener) }() }()
		connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(t, err)
		t.Cleanup(func() {
			service.Close()
			server.Stop()
			require.NoError(t, connection.Close())
		})
		clients = append(clients, tagstorev1.NewRoutingClient(connection))
	}
	return clients
}

func attachMember(t *testing.T, client tagstorev1.RoutingClient, request *tagstorev1.SessionRequest) tagstorev1.Routing_AttachClient {
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer test"))
	t.Cleanup(cancel)
	stream, err := client.Attach(ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&tagstorev1.MemberFrame{Request: request}))
	return stream
}

func receiveFrame(t *testing.T, stream tagstorev1.Routing_AttachClient) *tagstorev1.GatewayFrame {
	frame, err := stream.Recv()
	require.NoError(t, err)
	return frame
}

func TestProxiedMemberJoinsTheGroupOfItsTokenAndDeliversItsLastBatch(t *testing.T) {
	clients := startGateways(t)
	direct := attachMember(t, clients[1], &tagstorev1.SessionRequest{Decider: "test", MemberId: 1, GatewayId: 2})
	receiveFrame(t, direct)
	proxied := attachMember(t, clients[0], &tagstorev1.SessionRequest{Decider: "test", MemberId: 2, GatewayId: 2})
	batch := &tagstorev1.RelayedBatch{SessionId: receiveFrame(t, proxied).Joined[0].SessionId, Payload: []byte("last")}
	require.NoError(t, proxied.Send(&tagstorev1.MemberFrame{Batches: []*tagstorev1.RelayedBatch{batch}}))
	require.NoError(t, proxied.CloseSend())
	var received []*tagstorev1.RelayedBatch
	for hasLeft := false; !hasLeft; {
		frame := receiveFrame(t, direct)
		received, hasLeft = append(received, frame.Batches...), len(frame.LeftSessionIds) > 0
	}
	require.Len(t, received, 1)
	require.Equal(t, batch.Payload, received[0].Payload)
}

func TestEveryNodeNamesTheSameCoordinator(t *testing.T) {
	var addresses []string
	for _, client := range startGateways(t) {
		addresses = append(addresses, receiveFrame(t, attachMember(t, client, &tagstorev1.SessionRequest{Decider: "test", MemberId: 1})).Coordinators[0].Address)
	}
	require.Equal(t, addresses[0], addresses[1])
}

func TestBadRequestEndsTheStreamWithItsCause(t *testing.T) {
	client := startGateways(t)[0]
	for _, test := range []struct {
		request       *tagstorev1.SessionRequest
		expectedCode  codes.Code
		expectedCause string
	}{
		{nil, codes.InvalidArgument, "decider"},
		{&tagstorev1.SessionRequest{Decider: "test"}, codes.InvalidArgument, "member_id"},
		{&tagstorev1.SessionRequest{Decider: "test", MemberId: 1, GatewayId: 3}, codes.Unavailable, "gateway_id"},
		{&tagstorev1.SessionRequest{Decider: "test", MemberId: 1, GatewayId: 2, IsProxied: true}, codes.Unavailable, "gateway_id"},
	} {
		_, err := attachMember(t, client, test.request).Recv()
		require.Equal(t, test.expectedCode, status.Code(err))
		require.ErrorContains(t, err, test.expectedCause)
	}
}
