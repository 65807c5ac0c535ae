package api_test

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func TestEachRefusalIsCountedOnce(t *testing.T) {
	server := apitest.StartServer(t, new(apitest.Store).NewLane(), api.Config{GetStatus: func() dcb.Status { return dcb.Status{ClusterID: "current"} }})
	sendRequest(t, server.URL+"/v1/append", minimalAppend)
	sendRequest(t, server.URL+"/v1/append", `{`)
	sendRequest(t, server.URL+"/v1/append", `{"events":[]}`)
	sendRequest(t, server.URL+"/v1/read", `{}`, dcb.ClusterIDHeader, "previous")
	sendRequest(t, server.URL+"/v1/batch", `{"count":{}}`, dcb.ClusterIDHeader, "previous")

	connection, err := grpc.NewClient(server.GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	store := tagstorev1.NewEventStoreClient(connection)
	_, err = store.Head(metadata.AppendToOutgoingContext(t.Context(), dcb.ClusterIDHeader, "previous"), &tagstorev1.HeadRequest{})
	require.Error(t, err)
	_, err = store.Append(t.Context(), &tagstorev1.AppendRequest{})
	require.Error(t, err)
	stream, err := store.ReadPage(t.Context(), &tagstorev1.ReadPageRequest{ClusterId: "previous"})
	require.NoError(t, err)
	_, err = stream.Recv()
	require.Error(t, err)

	formatSample := func(code dcb.Code, operation string, count int) string {
		return fmt.Sprintf("tagstore_requests_total{code=%q,operation=%q} %d", code, operation, count)
	}
	_, metrics := sendRequest(t, server.URL+"/metrics", "")
	require.ElementsMatch(t, []string{
		formatSample("ok", "append", 1),
		formatSample(dcb.CodeInvalidArgument, "append", 3),
		formatSample(dcb.CodeUnavailable, "read", 1),
		formatSample(dcb.CodeClusterChanged, "read", 1),
		formatSample(dcb.CodeClusterChanged, "batch", 1),
		formatSample(dcb.CodeClusterChanged, "count", 1),
	}, regexp.MustCompile(`tagstore_requests_total\{.*\} [1-9]\d*`).FindAllString(metrics, -1))
}
