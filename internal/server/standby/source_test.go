package standby

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNewCopierPollsTheHeadAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const endpointCount, period = 24, 24 * watchPollInterval
		var s session
		var pollCount atomic.Int64
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for index := range endpointCount {
			go s.repeatPoll(ctx, index, endpointCount, func() error {
				pollCount.Add(1)
				return nil
			})
		}
		countPolls := func(duration time.Duration) int64 {
			time.Sleep(duration)
			return pollCount.Swap(0)
		}
		require.Equal(t, int64(endpointCount), countPolls(endpointCount*copyPollInterval-time.Millisecond))
		require.Equal(t, int64(period/watchPollInterval), countPolls(period))
		s.isCopier.Store(true)
		for range endpointCount {
			require.EqualValues(t, 1, countPolls(copyPollInterval))
		}
	})
}
