package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestLagGrowsWhileAHeartbeatIsBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lags subscriberLags
		getLag := func() (lag time.Duration) {
			for key := range lags.open.Range {
				lag = key.(*subscriberLag).getLag()
			}
			return lag
		}
		deliver, stop := lags.trackDeliveries("reader", nil, adaptUnqueuedDelivery(func(dcb.Update) error {
			time.Sleep(time.Minute)
			require.Equal(t, time.Minute, getLag())
			return nil
		}))
		defer stop()
		require.NoError(t, deliver(dcb.Update{}))
		require.Zero(t, getLag())
	})
}
