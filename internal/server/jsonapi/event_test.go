package jsonapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wildgate/tagstore/dcb"
)

func TestAppendEventAgreesWithEncode(t *testing.T) {
	generateData := rapid.OneOf(rapid.String(), rapid.SampledFrom([]string{"{\n\"a b\": [1.0, \"\\u0041<\"]}\n", "null", " 1", `"x"`, "\xff"}))
	rapid.Check(t, func(t *rapid.T) {
		event := &dcb.SequencedEvent{
			Event: rapid.Make[dcb.Event]().Draw(t, "event"), Position: rapid.Uint64().Draw(t, "position"),
			Timestamp: time.UnixMicro(rapid.Int64Range(0, 1<<52).Draw(t, "timestamp")),
		}
		event.Data = []byte(generateData.Draw(t, "data"))
		expected, err := Encode(FromSequencedEvent(event))
		require.NoError(t, err)
		require.Equal(t, string(expected), string(AppendEvent(nil, event)))
	})
}
