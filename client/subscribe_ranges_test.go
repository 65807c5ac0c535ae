package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestSubscriptionIsFastByDeliveryRateOrCommitRate(t *testing.T) {
	const short, long = time.Millisecond, time.Second
	for _, intervals := range []struct{ delivery, commit time.Duration }{{short, long}, {long, short}, {long, long}} {
		synctest.Test(t, func(t *testing.T) {
			var meter rateMeter
			events := []dcb.SequencedEvent{{Event: dcb.Event{Data: make([]byte, rateSampleBytes/4)}, Timestamp: time.Now()}}
			for range 8 {
				time.Sleep(intervals.delivery)
				events[0].Timestamp = events[0].Timestamp.Add(intervals.commit)
				meter.recordEvents(events, nil)
			}
			require.Equal(t, min(intervals.delivery, intervals.commit) == short, meter.isFast, intervals)
		})
	}
}
