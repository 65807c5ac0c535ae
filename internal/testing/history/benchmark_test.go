package history

import (
	"fmt"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// BenchmarkCheck checks one history of b.N operations: reads and conditional
// appends on a common and a rare tag. Choose the size with -benchtime=Nx.
func BenchmarkCheck(b *testing.B) {
	var h History
	for position := uint64(1); position <= uint64(b.N/2); position++ {
		now := time.Duration(position)
		tags := []string{fmt.Sprint("common:", position%10), fmt.Sprint("rare:", position%100_003)}
		query := dcb.Query{Items: []dcb.QueryItem{{Tags: tags}}}
		source := dcb.Event{Type: "T", Tags: tags, Data: fmt.Append(nil, position)}
		request := &dcb.AppendRequest{
			Events: []dcb.Event{source}, IdempotencyKey: string(source.Data),
			Condition: &dcb.AppendCondition{FailIfEventsMatch: query, After: position - 1},
		}
		h.BeginAppend(now, request)(now, dcb.AppendResult{FirstPosition: position, LastPosition: position}, nil)
		events := []dcb.SequencedEvent{{Event: source, Position: position}}
		h.RecordRead(now, now, &dcb.ReadRequest{Query: query, Backwards: true, Limit: 1}, &dcb.ReadPage{Events: events, Head: position, Position: position})
		h.RecordLog(events)
	}
	b.ResetTimer()
	if err := h.Check(nil).Err(); err != nil {
		b.Fatal(err)
	}
}
