package decide

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// BenchmarkHotRoute measures the executor's time per purchase of one show, each by a new customer
// and with its own key, one in ten with a locked promo code. About 3,000 appends are in flight.
func BenchmarkHotRoute(b *testing.B) {
	const commandsPerFlush, flushesPerRoundTrip = 250, 12
	h := newHarness(b)
	h.loadShow()
	var head uint64 = 10
	var inFlight [flushesPerRoundTrip][]Request
	commands := make([]*Command, commandsPerFlush)
	b.ReportAllocs()
	for flushIndex := 0; flushIndex*commandsPerFlush < b.N; flushIndex++ {
		b.StopTimer()
		for i := range commands {
			items := []string{"show", "customer:" + strconv.Itoa(h.keyCount) + "+show"}
			if i%10 == 0 {
				items = append(items, "promo:"+strconv.Itoa(h.keyCount%5000))
			}
			commands[i] = h.newSale(unlimited, items...)
			commands[i].KeyMayBeUsed, commands[i].Call = true, context.Background()
		}
		b.StartTimer()
		for _, request := range inFlight[flushIndex%flushesPerRoundTrip] {
			switch request := request.(type) {
			case *Append:
				head++
				request.Result = dcb.AppendResult{FirstPosition: head, LastPosition: head}
			case *Read:
				request.Page = dcb.ReadPage{Head: head, Position: head}
			}
			h.Complete(request)
		}
		for _, command := range commands {
			h.Submit(command)
		}
		h.requests, h.answered, h.time = inFlight[flushIndex%flushesPerRoundTrip][:0], h.answered[:0], h.time+5*time.Millisecond
		h.flushAll()
		inFlight[flushIndex%flushesPerRoundTrip] = h.requests
	}
}
