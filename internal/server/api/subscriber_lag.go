package api

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/tcp"
)

// A subscription has a deliveryMark at most every markInterval. Without one for each, its lag is only a lower bound.
const (
	markInterval = time.Second
	maxMarkCount = 16
)

var lagDescription = prometheus.NewDesc("tagstore_subscriber_lag_seconds",
	"Greatest age of the events that the token's subscriptions are being sent.", []string{"token"}, nil)

// subscriberLags exports the lag of the open subscriptions. Its keys are of type *subscriberLag.
type subscriberLags struct{ open sync.Map }

// subscriberLag uses the age of events. A difference of positions would count the events that the query omits.
type subscriberLag struct {
	tokenName string
	// socket may be nil.
	socket net.Conn
	mutex  sync.Mutex
	// sending is the timestamp of the first event of a delivery in progress, the start of one without events, or zero.
	// lastLag is the age of the previous one at its end.
	sending time.Time
	lastLag time.Duration
	// marks has those that may not have left the node, oldest first. markedAt is the time of the latest mark.
	marks    []*deliveryMark
	markedAt time.Time
}

// deliveryMark follows one delivery through the node's buffers, which a finished delivery may not have left.
type deliveryMark struct {
	startTime time.Time
	// socketBytes had been written to the connection at startTime.
	socketBytes uint64
	// isDequeued is set once the delivery has left the queue of its stream.
	isDequeued atomic.Bool
}

// deliverFunc sends an update. Unless onDequeued is nil, it must run when the update has left the queue of its stream.
type deliverFunc func(update dcb.Update, onDequeued func()) error

// trackDeliveries wraps the deliver function of a subscription, which must call stop at its end.
func (l *subscriberLags) trackDeliveries(tokenName string, socket net.Conn, deliver deliverFunc) (tracked func(dcb.Update) error, stop func()) {
	lag := &subscriberLag{tokenName: tokenName, socket: socket}
	l.open.Store(lag, nil)
	return func(update dcb.Update) error {
		onDequeued := lag.addMark()
		if len(update.Events) == 0 {
			// A blocked heartbeat holds back all later events.
			lag.setState(time.Now(), 0)
			defer lag.setState(time.Time{}, 0)
			return deliver(update, onDequeued)
		}
		newest := update.Events[len(update.Events)-1].Timestamp
		lag.setState(update.Events[0].Timestamp, 0)
		err := deliver(update, onDequeued)
		lag.setState(time.Time{}, time.Since(newest))
		return err
	}, func() { l.open.Delete(lag) }
}

// adaptUnqueuedDelivery adapts a function that has written its update to the connection when it returns.
func adaptUnqueuedDelivery(deliver func(dcb.Update) error) deliverFunc {
	return func(update dcb.Update, onDequeued func()) error {
		if onDequeued != nil {
			defer onDequeued()
		}
		return deliver(update)
	}
}

// addMark returns nil unless a mark is due.
func (l *subscriberLag) addMark() (onDequeued func()) {
	if time.Since(l.markedAt) < markInterval {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	acknowledgedBytes, queuedBytes := tcp.GetSendProgress(l.socket)
	l.dropDeliveredMarks(acknowledgedBytes)
	if l.markedAt = time.Now(); len(l.marks) == maxMarkCount {
		return nil
	}
	mark := &deliveryMark{startTime: l.markedAt, socketBytes: acknowledgedBytes + queuedBytes}
	l.marks = append(l.marks, mark)
	return func() { mark.isDequeued.Store(true) }
}

func (l *subscriberLag) dropDeliveredMarks(acknowledgedBytes uint64) {
	l.marks = slices.DeleteFunc(l.marks, func(mark *deliveryMark) bool { return mark.isDequeued.Load() && mark.socketBytes <= acknowledgedBytes })
}

func (l *subscriberLag) setState(sending time.Time, lastLag time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sending, l.lastLag = sending, lastLag
}

func (l *subscriberLag) getLag() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lag := l.lastLag
	if !l.sending.IsZero() {
		lag = time.Since(l.sending)
	}
	acknowledgedBytes, _ := tcp.GetSendProgress(l.socket)
	if l.dropDeliveredMarks(acknowledgedBytes); len(l.marks) > 0 {
		lag = max(lag, time.Since(l.marks[0].startTime))
	}
	return lag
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
