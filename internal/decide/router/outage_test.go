package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueOfAnOutageRefusesNoCommand(t *testing.T) {
	const step = 100 * time.Millisecond
	f := newFixture(t)
	for range ownerWindowCount + 1 {
		f.submitCommand(t.Context(), "command")
	}
	for range 3 * maxQueueDelay / step {
		f.SetTime(f.now + step)
		require.NoError(t, f.submitCommand(t.Context(), "queued").Answer.Err, "at %v", f.now)
	}
}
