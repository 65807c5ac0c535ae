package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// A token of a lost history can follow a fence of this cluster, although its call began before that fence.
func TestEveryInterfaceRefusesAnAmbiguousFenceToken(t *testing.T) {
	for _, isComplete := range []bool{false, true} {
		forked := startForkedNode(t, RestoreOptions{IsComplete: isComplete})
		connection, err := grpc.NewClient(forked.running.Info().GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, connection.Close()) })
		store, workerID := tagstorev1.NewEventStoreClient(connection), forked.registerWorker(t)
		for token, isAmbiguous := range map[dcb.FenceToken]bool{
			dcb.NewFenceToken(0): false, dcb.NewFenceToken(forkPosition): !isComplete, {LogIndex: 2}: true, {Position: forkPosition, LogIndex: 900}: true,
		} {
			for _, clusterID := range []string{"", forked.clusterID} {
				checkAnswer := func(route string, err error) {
					t.Helper()
					if isAmbiguous && clusterID == "" {
						require.ErrorContains(t, err, "fenceToken is ambiguous", "%s, %v", route, token)
					} else if route == "worker" {
						require.ErrorContains(t, err, "the command has no items", token)
					} else {
						require.NoError(t, err, "%s, %v", route, token)
					}
				}
				request := apitest.NewAppend(1, "other")
				request.FenceToken = token
				message := tagstorev1.FromAppendRequest(request)
				_, err := store.Append(metadata.AppendToOutgoingContext(t.Context(), dcb.ClusterIDHeader, clusterID), message)
				checkAnswer("Append", err)
				checkAnswer("Pipeline with the header", sendPipelineAppend(t, store, message, clusterID, ""))
				checkAnswer("Pipeline with the field", sendPipelineAppend(t, store, message, "", clusterID))
				require.ErrorContains(t, sendPipelineAppend(t, store, message, "", forked.sourceID), "expected cluster")

				body := fmt.Sprintf(`{"events":[{"type":"T"}],"fenceToken":"%v"}`, token)
				for name, post := range map[string][2]string{
					"append": {"append", body}, "batch": {"batch", `{"append":` + body + `}`},
					"worker": {fmt.Sprintf("workers/%s/commands?fenceToken=%v", workerID, token), `{"command":1,"idempotencyKey":"k"}`},
				} {
					var err error
					if response := forked.postRequest(post[0], post[1], http.Header{dcb.ClusterIDHeader: {clusterID}}); strings.Contains(response, `"error"`) {
						err = errors.New(response)
					}
					checkAnswer(name, err)
				}
			}
		}
	}
}

func sendPipelineAppend(t *testing.T, store tagstorev1.EventStoreClient, message *tagstorev1.AppendRequest, headerID, batchID string) error {
	stream, err := store.Pipeline(metadata.AppendToOutgoingContext(t.Context(), dcb.ClusterIDHeader, headerID))
	require.NoError(t, err)
	require.NoError(t, stream.Send(&tagstorev1.PipelineRequest{Calls: []*tagstorev1.PipelineCall{{Append: message}}, ClusterId: batchID}))
	require.NoError(t, stream.CloseSend())
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, result := range response.Results {
			if result.Error != nil {
				return result.Error.ToDCB()
			}
			return nil
		}
	}
}

// registerWorker returns the ID of a worker that lasts until the end of the test, and executes no task.
func (n forkedNode) registerWorker(t *testing.T) string {
	registration := strings.NewReader(`{"decider":"count","folds":{"counter":{"types":["Counted"]}}}`)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+n.running.Info().HTTPAddress+"/v1/workers", registration)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	var heartbeat struct{ WorkerID string }
	require.NoError(t, json.NewDecoder(response.Body).Decode(&heartbeat))
	require.NotEmpty(t, heartbeat.WorkerID)
	return heartbeat.WorkerID
}
