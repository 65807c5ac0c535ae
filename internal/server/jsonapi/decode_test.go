package jsonapi

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNullIsRefusedInListsAndMapsOfStrings(t *testing.T) {
	// These select the decoders of small documents, of large ones, and of data that is not strict JSON.
	for _, data := range []string{`1`, `"` + strings.Repeat("x", maxUncountedBytes) + `"`, `{"a":1,"a":2}`} {
		for rest, expectedPath := range map[string]string{
			`"metadata":{"user":"","causationId":null}}]`:                               "events[0].metadata.causationId",
			`"tags":["a",null]}]`:                                                       "events[0].tags[1]",
			`"tags":[]}],"limits":[{"item":{"types":[null]}}]`:                          "limits[0].item.types[0]",
			`"tags":[]}],"condition":{"failIfEventsMatch":{"items":[{"tags":[null]}]}}`: "condition.failIfEventsMatch.items[0].tags[0]",
		} {
			_, err := DecodeAppendRequest([]byte(`{"events":[{"type":"T","data":` + data + `,` + rest + `}`))
			require.ErrorContains(t, err, expectedPath+" is null; expected a string")
		}
	}
}

func TestNullIsValidAsAFieldAndInData(t *testing.T) {
	request, err := DecodeAppendRequest([]byte(`{"events":[{"type":"T","tags":null,"metadata":null,"data":{"metadata":{"a":null},"b":[null]}}],"idempotencyKey":null}`))
	require.NoError(t, err)
	require.Empty(t, request.Events[0].Metadata)
	require.Equal(t, `{"metadata":{"a":null},"b":[null]}`, string(request.Events[0].Data))
}

func TestDecodingStopsAtTheLimitOfItemAfter(t *testing.T) {
	_, err := DecodeCheckRequest([]byte(`{"condition":{"itemAfter":[` + strings.Repeat("0,", maxUncountedBytes) + `0]}}`))
	require.ErrorContains(t, err, "condition.itemAfter has at least 1025 entries")
}

func TestCountMetadataEntries(t *testing.T) {
	for documents, expected := range map[string]int{
		`{"events":[{"type":"metadata","data":{"a":1,"b":2}}]}`:                 0,
		`{"events":[{"metadata":{"a":"1","b":"2"}},{"metadata":{"c":"3"}}]}`:    3,
		`{"m\u0065tadata":{"a":"1"}}` + "\n" + `{"metadata":{"a":"1","b":"2"}}`: 3,
		`{"broken"}` + "\n" + `{"metadata":{"a":"1"}}`:                          2,
	} {
		require.Equal(t, expected, CountMetadataEntries([]byte(documents)), documents)
	}
}
