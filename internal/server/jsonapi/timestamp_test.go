package jsonapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestTimestampsHaveAFixedLength(t *testing.T) {
	for microseconds, expected := range map[int]string{
		0: `"2024-03-01T11:00:10.000000Z"`, 7: `"2024-03-01T11:00:10.000007Z"`, 160_000: `"2024-03-01T11:00:10.160000Z"`, 999_999: `"2024-03-01T11:00:10.999999Z"`,
	} {
		event := &dcb.SequencedEvent{Timestamp: time.Date(2024, 3, 1, 12, 0, 10, 1000*microseconds, time.FixedZone("", 3600))}
		require.Contains(t, string(AppendEvent(nil, event)), expected)
		for _, value := range []any{FromSequencedEvent(event), dcb.DeciderStatus{LastErrorAt: event.Timestamp}} {
			encoded, err := Encode(value)
			require.NoError(t, err)
			require.Contains(t, string(encoded), expected)
		}
	}
}
