package api_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/runtime/compression"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func dialServer(t *testing.T, server *apitest.Server) *grpc.ClientConn {
	connection, err := grpc.NewClient(server.GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestReflectionAnswersOnlySmallRequests(t *testing.T) {
	server, _ := startSmallServer(t, new(apitest.Store).NewLane())
	for _, encoding := range []string{"identity", compression.Encoding} {
		stream, err := grpc_reflection_v1.NewServerReflectionClient(dialServer(t, server)).ServerReflectionInfo(t.Context(), grpc.UseCompressor(encoding))
		require.NoError(t, err)
		findSymbol := func(name string) (*grpc_reflection_v1.ServerReflectionResponse, error) {
			// Recv reports a failure.
			_ = stream.Send(&grpc_reflection_v1.ServerReflectionRequest{
				MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: name},
			})
			return stream.Recv()
		}
		response, err := findSymbol(tagstorev1.EventStore_ServiceDesc.ServiceName)
		require.NoError(t, err)
		require.NotEmpty(t, response.GetFileDescriptorResponse().GetFileDescriptorProto())
		_, err = findSymbol(strings.Repeat("a", 64<<10))
		require.Equal(t, codes.ResourceExhausted, status.Code(err), encoding)
	}
}

func TestLargeBackupRequestNeedsCredit(t *testing.T) {
	lane := withholdingLane{new(apitest.Store).NewLane(), make(chan []backend.AppendCall)}
	server, store := startSmallServer(t, lane)
	go func() { _ = appendMebibytes(t, store, 2) }() // It only holds the credit of large requests.
	defer lane.Lane.SubmitAppends(<-lane.withheld)
	// The range is invalid, so that an admitted request needs no archive.
	request := &tagstorev1.ReadAppendsRequest{After: 2, Through: 1}
	request.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 2<<20)))
	_, err := tagstorev1.NewBackupClient(dialServer(t, server)).ReadAppends(t.Context(), request)
	require.Equal(t, dcb.CodeOverloaded, dcb.GetCode(tagstorev1.FromGRPCError(err)), err)
}

func TestDependenciesOfChainMembersNeedCredit(t *testing.T) {
	const memberCount = 20
	lane := withholdingLane{new(apitest.Store).NewLane(), make(chan []backend.AppendCall, memberCount)}
	_, store := startSmallServer(t, lane)
	stream, err := store.Pipeline(t.Context())
	require.NoError(t, err)
	batch := new(tagstorev1.PipelineRequest)
	for index := range uint64(memberCount) {
		request := apitest.NewAppend(2)
		request.Condition = &dcb.AppendCondition{Chain: &dcb.ChainLink{ID: 1, Index: index + 2, DependsOn: slices.Repeat([]uint64{1}, dcb.MaxChainDistance)}}
		batch.Calls = append(batch.Calls, &tagstorev1.PipelineCall{Id: index + 1, Append: tagstorev1.FromAppendRequest(request)})
	}
	require.NoError(t, stream.Send(batch))
	select {
	case admitted := <-lane.withheld:
		require.Len(t, admitted, 2, "each member costs half of the window of 4 MiB")
		lane.Lane.SubmitAppends(admitted)
	case <-time.After(time.Minute):
		t.Fatal("no member was admitted")
	}
}
