package api_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// shareSamplingLane sends the used bytes of share at each append.
type shareSamplingLane struct {
	*apitest.Lane
	share     *memory.Share
	usedBytes chan int64
}

func (l shareSamplingLane) SubmitAppends(calls []backend.AppendCall) {
	for range calls {
		l.usedBytes <- l.share.MaxBytes - l.share.GetLimit(0)
	}
	l.Lane.SubmitAppends(calls)
}

func TestDecodedMetadataHoldsCreditUntilItIsAnswered(t *testing.T) {
	const eventCount = 100
	plan, metadata := memory.NewPlan(memory.DefaultBytes, memory.Roles{}), map[string]string{}
	for index := range dcb.MaxMetadataEntries {
		metadata[fmt.Sprint(index)] = "v"
	}
	// The maps of one append fill the window, so each later one waits until the previous has released them.
	mapBytes := memory.EstimateMapBytes(eventCount * dcb.MaxMetadataEntries)
	plan.LargeMessages = memory.NewFixedShare(mapBytes * 3 / 2)
	lane := shareSamplingLane{new(apitest.Store).NewLane(), plan.LargeMessages, make(chan int64, 1)}
	s := &pageServer{server: apitest.StartServer(t, lane, api.Config{Memory: plan})}
	events := slices.Repeat([]dcb.Event{{Type: "T", Metadata: metadata}}, eventCount)
	requireCredit := func(err error) {
		require.NoError(t, err)
		require.GreaterOrEqual(t, <-lane.usedBytes, mapBytes)
	}

	store := apitest.Connect(t, client.Config{}, s.server.GRPCAddress)
	for range 2 {
		_, err := store.Append(t.Context(), dcb.AppendRequest{Events: events})
		requireCredit(err)
	}

	_, err := tagstorev1.NewEventStoreClient(s.dialWithSmallWindow(t)).Append(t.Context(), &tagstorev1.AppendRequest{Events: tagstorev1.FromEvents(events)})
	requireCredit(err)

	body, err := jsonapi.Encode(map[string]any{"events": slices.Repeat([]jsonapi.Event{{Type: "T", Metadata: metadata}}, eventCount)})
	require.NoError(t, err)
	for range 2 {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.server.URL+"/v1/append", bytes.NewReader(body))
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.StatusCode)
		requireCredit(response.Body.Close())
	}
}
