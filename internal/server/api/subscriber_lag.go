package api

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wildgate/tagstore/dcb"
)

var lagDescription = prometheus.NewDesc("tagstore_subscriber_lag_seconds",
	"Greatest age of the events that the token's subscriptions are being sent.", []string{"token"}, nil)

// subscriberLags exports the lag of the open subscriptions. Its keys are of type *subscriberLag.
type subscriberLags struct{ open sync.Map }

// subscriberLag uses the age of events. A difference of positions would count the events that the query omits.
type subscriberLag struct {
	tokenName string
	mutex     sync.Mutex
	// sending is the timestamp of the first event of a delivery in progress, the start of one without events, or zero.
	// lastLag is the age of the previous one at its end.
	sending time.Time
	lastLag time.Duration
}

// trackDeliveries wraps the deliver function of a subscription, which must call stop at its end.
func (l *subscriberLags) trackDeliveries(tokenName string, deliver func(dcb.Update) error) (tracked func(dcb.Update) error, stop func()) {
	lag := &subscriberLag{tokenName: tokenName}
	l.open.Store(lag, nil)
	return func(update dcb.Update) error {
		if len(update.Events) == 0 {
			// A blocked heartbeat holds back all later events.
			lag.setState(time.Now(), 0)
			defer lag.setState(time.Time{}, 0)
			return deliver(update)
		}
		newest := update.Events[len(update.Events)-1].Timestamp
		lag.setState(update.Events[0].Timestamp, 0)
		err := deliver(update)
		lag.setState(time.Time{}, time.Since(newest))
		return err
	}, func() { l.open.Delete(lag) }
}

func (l *subscriberLag) setState(sending time.Time, lastLag time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sending, l.lastLag = sending, lastLag
}

func (l *subscriberLag) getLag() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sending.IsZero() {
		return l.lastLag
	}
	return time.Since(l.sending)
}

func (l *subscriberLags) Describe(sink chan<- *prometheus.Desc) { sink <- lagDescription }

func (l *subscriberLags) Collect(sink chan<- prometheus.Metric) {
	byToken := map[string]time.Duration{}
	for key := range l.open.Range {
		lag := key.(*subscriberLag)
		byToken[lag.tokenName] = max(byToken[lag.tokenName], lag.getLag())
	}
	for tokenName, lag := range byToken {
		sink <- prometheus.MustNewConstMetric(lagDescription, prometheus.GaugeValue, lag.Seconds(), tokenName)
	}
}
