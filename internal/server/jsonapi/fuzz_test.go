package jsonapi

import (
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

// FuzzDecode checks that every refusal is invalid_argument and that every accepted event can be read.
func FuzzDecode(f *testing.F) {
	f.Add([]byte(`{"events":[{"type":"T","tags":["a"],"data":{"x":1e999},"metadata":{"k":"v"},"quantity":-1}],"condition":{"failIfEventsMatch":{"items":[]}}}`))
	f.Add([]byte(`{"events":[{"type":"T","dataBase64":"AP8="}],"limits":[{"item":{"types":["T"]},"maxCount":1}]}`))
	f.Add([]byte(`{"query":{"items":[{"tags":["a"]}]},"after":1,"limit":1.5}`))
	f.Fuzz(func(t *testing.T, document []byte) {
		request, appendError := DecodeAppendRequest(document)
		_, readError := DecodeReadRequest(document)
		_, countError := DecodeCountRequest(document)
		for _, err := range []error{appendError, readError, countError} {
			require.Contains(t, []dcb.Code{"", dcb.CodeInvalidArgument}, dcb.GetCode(err))
		}
		if appendError == nil && request.Validate() == nil {
			for _, event := range request.Events {
				requireRoundTrip(t, event)
			}
		}
	})
}

// FuzzEventData checks that any bytes appended through gRPC can be read as JSON.
func FuzzEventData(f *testing.F) {
	for _, data := range []string{"", " ", "null", `""`, "\xff", "[1,\n2]", `{"a":1,"a":2}`, `"\u0041"`, `"\ud800"`} {
		f.Add([]byte(data))
	}
	for depth := 9990; depth <= 10001; depth++ {
		f.Add([]byte(strings.Repeat("[", depth) + strings.Repeat("]", depth)))
	}
	f.Fuzz(func(t *testing.T, data []byte) { requireRoundTrip(t, dcb.Event{Type: "T", Data: data}) })
}

// requireRoundTrip uses the most deeply nested response. Only whitespace in JSON data may change.
func requireRoundTrip(t *testing.T, event dcb.Event) {
	encoded, err := Encode(FromError(&dcb.Error{Missed: &dcb.ReadPage{Events: []dcb.SequencedEvent{{Event: event}}}}))
	require.NoError(t, err)
	require.NotContains(t, string(encoded), "\n")
	var response ErrorResponse
	require.NoError(t, Decode(encoded, &response))
	received := response.Error.Missed.Events[0]
	decoded, err := received.ToDCB()
	require.NoError(t, err)
	expected := jsontext.Value(event.Data).Clone()
	if received.Data != nil {
		require.NoError(t, expected.Compact())
	}
	require.Equal(t, string(expected), string(decoded.Data))
	require.Equal(t, event.Type, decoded.Type)
	require.ElementsMatch(t, event.Tags, decoded.Tags)
	require.Equal(t, event.Quantity, decoded.Quantity)
}
