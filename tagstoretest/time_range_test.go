package tagstoretest_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

func TestReadByTimeRange(t *testing.T) {
	store, ctx := tagstoretest.Start(t), t.Context()
	selectTag := func(tag string) dcb.Query { return dcb.Query{Items: []dcb.QueryItem{{Tags: []string{tag}}}} }
	for index := range 6 {
		_, err := store.Client.Append(ctx, dcb.AppendRequest{Events: []dcb.Event{{Type: "A", Tags: []string{"first"}}, {Type: "A", Tags: []string{fmt.Sprint("index:", index)}}}})
		require.NoError(t, err)
	}
	_, err := store.Client.Erase(ctx, dcb.EraseRequest{Query: selectTag("index:3"), Confirm: true})
	require.NoError(t, err)
	whole, err := store.Client.Read(ctx, dcb.ReadRequest{})
	require.NoError(t, err)
	bounds := []time.Time{time.Unix(0, 0)}
	for _, index := range []int{0, 4, 6, 12} {
		bounds = append(bounds, whole.Events[index].Timestamp, whole.Events[index].Timestamp.Add(time.Nanosecond))
	}
	bounds = append(bounds, time.Now().Add(time.Hour))

	for index, since := range bounds {
		for _, until := range bounds[index:] {
			var expected, actual, overHTTP []uint64
			for _, event := range whole.Events[1:] {
				if !event.Timestamp.Before(since) && event.Timestamp.Before(until) {
					expected = append(expected, event.Position)
				}
			}
			page, err := store.Client.Read(ctx, dcb.ReadRequest{After: 1, Times: dcb.TimeRange{Since: since, Until: until}})
			require.NoError(t, err)
			for _, event := range page.Events {
				actual = append(actual, event.Position)
			}
			require.Equal(t, expected, actual)

			body := fmt.Sprintf(`{"after": 1, "since": %q, "until": %q}`, since.Format(time.RFC3339Nano), until.In(time.FixedZone("", 3600)).Format(time.RFC3339Nano))
			response, err := http.Post("http://"+store.HTTPAddress+"/v1/read", "application/json", strings.NewReader(body))
			require.NoError(t, err)
			require.Equal(t, http.StatusOK, response.StatusCode)
			var result struct{ Events []struct{ Position uint64 } }
			require.NoError(t, json.NewDecoder(response.Body).Decode(&result))
			require.NoError(t, response.Body.Close())
			for _, event := range result.Events {
				overHTTP = append(overHTTP, event.Position)
			}
			require.Equal(t, expected, overHTTP)
		}
	}

	times := dcb.TimeRange{Until: whole.Events[6].Timestamp}
	page, err := store.Client.Read(ctx, dcb.ReadRequest{Query: selectTag("first"), Times: times, Backwards: true, Limit: 1})
	require.NoError(t, err)
	require.Equal(t, whole.Events[4:5], page.Events)

	for _, invalid := range []dcb.ReadRequest{{Times: dcb.TimeRange{Since: bounds[2], Until: bounds[1]}}, {Times: times, Before: 1 << 40, Head: 1 << 40}} {
		_, err = store.Client.Read(ctx, invalid)
		require.Equal(t, dcb.CodeInvalidArgument, dcb.GetCode(err), err)
	}
	_, err = store.Client.Read(ctx, dcb.ReadRequest{Times: times, After: 1, ClusterID: "0123456789abcdef"})
	require.Equal(t, dcb.CodeClusterChanged, dcb.GetCode(err), err)
	_, err = store.Client.ReadPageAtAnyGateway(ctx, dcb.ReadRequest{Times: times})
	require.Equal(t, dcb.CodeInvalidArgument, dcb.GetCode(err), "a single page must not ignore Times")
}
