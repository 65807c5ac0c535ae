package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestSubscriberLagGrowsWhileADeliveryBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lags subscriberLags
		_, stopIdle := lags.trackDeliveries("reports", nil, nil)
		deliver, stop := lags.trackDeliveries("reports", nil, adaptUnqueuedDelivery(func(update dcb.Update) error {
			if len(update.Events) > 0 {
				time.Sleep(5 * time.Second)
				require.Equal(t, 65.0, testutil.ToFloat64(&lags))
			}
			return nil
		}))
		require.NoError(t, deliver(dcb.Update{Events: []dcb.SequencedEvent{{Timestamp: time.Now().Add(-time.Minute)}, {Timestamp: time.Now()}}}))
		require.Equal(t, 5.0, testutil.ToFloat64(&lags))
		require.NoError(t, deliver(dcb.Update{}))
		require.Zero(t, testutil.ToFloat64(&lags))
		stop()
		stopIdle()
		require.Zero(t, testutil.CollectAndCount(&lags))
	})
}
