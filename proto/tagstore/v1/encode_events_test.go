package tagstorev1

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/wildgate/tagstore/dcb"
)

func TestDirectEncoderAgreesWithGeneratedMessages(t *testing.T) {
	generateEvent := rapid.Custom(func(t *rapid.T) dcb.SequencedEvent {
		event := rapid.Make[dcb.Event]().Draw(t, "event")
		event.Data = append(event.Data, make([]byte, rapid.IntRange(0, 20_000).Draw(t, "paddingBytes"))...)
		return dcb.SequencedEvent{
			Event: event, IndexInAppend: rapid.Uint32Max(dcb.MaxAppendEvents-1).Draw(t, "index"), HistoryID: rapid.SampledFrom([]string{"a", "b"}).Draw(t, "historyID"),
			Position: rapid.Uint64().Draw(t, "position"), Timestamp: time.Unix(0, rapid.Int64().Draw(t, "timestamp")),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		events := rapid.SliceOf(generateEvent).Draw(t, "events")
		var encoded []byte
		for index := range events {
			encoded = AppendEventsField(encoded, events, index)
		}
		for index, decoded := range ToSequencedEvents(FromSequencedEvents(events)) {
			require.Equal(t, events[index].HistoryID, decoded.HistoryID)
		}
		for _, expected := range []proto.Message{&ReadResponse{Events: FromSequencedEvents(events)}, &SubscribeResponse{Events: FromSequencedEvents(events)}} {
			actual := expected.ProtoReflect().New().Interface()
			require.NoError(t, proto.Unmarshal(encoded, actual))
			require.True(t, proto.Equal(expected, actual))
		}
	})
}

// BenchmarkDecodePage measures a client's serial cost for a page of 4,096 events.
func BenchmarkDecodePage(b *testing.B) {
	event := dcb.Event{Type: "TicketsPurchased", Tags: []string{"customer:12345678", "show:123456"}, Data: make([]byte, 200), Quantity: new(int64(2))}
	var encoded []byte
	events := make([]dcb.SequencedEvent, 4096)
	for index := range events {
		events[index] = dcb.SequencedEvent{Event: event, Position: 1<<24 + uint64(index), Timestamp: time.Now(), HistoryID: "0123456789abcdef"}
		encoded = AppendEventsField(encoded, events, index)
	}
	b.ReportAllocs()
	for b.Loop() {
		var response ReadResponse
		require.NoError(b, decodeMessage(encoded, &response))
		require.Len(b, response.ToDCB().Events, 4096)
	}
}
