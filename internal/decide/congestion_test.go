package decide

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (h *harness) advanceClock(duration time.Duration) {
	h.time += duration
	h.flushAll()
}

// completeLateTurn commits a sale that has waited longer than maxQueueDelay for the lock of "show".
func (h *harness) completeLateTurn() {
	h.loadShow()
	h.items.cache.findEntry(newItem("show")).contendedUntil = Never
	h.submitSale(unlimited, "show")
	h.advanceClock(maxQueueDelay + 1)
	h.grantContended(h.takeLockRequests("show")...)
	h.commitAppend(takeRequest[*Append](h), 11)
	takeRequest[*Release](h)
}

func TestLateLockShrinksTheWindowOnlyAmongIsolatedPeers(t *testing.T) {
	for name, test := range map[string]struct {
		trustsPeers              bool
		peerCount, expectedCount int
		delay                    time.Duration
	}{
		"Isolated": {peerCount: 1, expectedCount: minCongestedBaseSize},
		"Ended":    {peerCount: 1, expectedCount: 200, delay: congestionDuration},
		"Trusting": {peerCount: 1, expectedCount: 200, trustsPeers: true},
		"Alone":    {expectedCount: 200},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			if h.SetPeerCount(test.peerCount); !test.trustsPeers {
				h.config.StateCodec = nil
			}
			h.completeLateTurn()
			h.advanceClock(test.delay)
			for i := range 200 {
				h.submitSale(unlimited, fmt.Sprint(i))
			}
			require.Len(t, takeRequests[*Read](h), test.expectedCount)
		})
	}
}
