package transport

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDialReturnsFirstAttemptToConnect(t *testing.T) {
	for _, test := range []struct{ outage, connectDuration, expected time.Duration }{
		{connectDuration: 3500 * time.Millisecond, expected: 3500 * time.Millisecond},
		{outage: 3500 * time.Millisecond, expected: 4 * dialOverlapInterval},
		{outage: time.Hour, expected: dialTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			_, err := dialWithOverlap(t.Context(), func(ctx context.Context) (net.Conn, error) {
				var connected <-chan time.Time
				if time.Since(start) >= test.outage {
					connected = time.After(test.connectDuration)
				}
				select {
				case <-connected:
					socket, _ := net.Pipe()
					return socket, nil
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			})
			require.Equal(t, test.expected, time.Since(start), "the clock is virtual")
			require.Equal(t, test.expected == dialTimeout, err != nil)
		})
	}
}
