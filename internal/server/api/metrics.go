package api

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wildgate/tagstore/dcb"
)

type metrics struct {
	appends, reads, counts, keyLookups, locks *operationMetrics
	subscriptions                             prometheus.Gauge
}

// operationMetrics holds resolved series, so a success needs no label lookup.
type operationMetrics struct {
	successes prometheus.Counter
	byCode    *prometheus.CounterVec
	duration  prometheus.Observer
}

func newMetrics(registry prometheus.Registerer) *metrics {
	factory := promauto.With(registry)
	requests := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "tagstore_requests_total", Help: `Finished API requests by operation and by error code or "ok".`,
	}, []string{"operation", "code"})
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "tagstore_request_duration_seconds", Help: "Time from the receipt of an API request to its result.",
		Buckets: slices.Sorted(slices.Values(slices.Concat(prometheus.ExponentialBuckets(0.00025, 2, 16), prometheus.ExponentialBuckets(0.0015, 2, 11)))),
	}, []string{"operation"})
	newOperation := func(name string) *operationMetrics {
		byCode := requests.MustCurryWith(prometheus.Labels{"operation": name})
		return &operationMetrics{successes: byCode.WithLabelValues("ok"), byCode: byCode, duration: durations.WithLabelValues(name)}
	}
	return &metrics{
		appends: newOperation("append"), reads: newOperation("read"), counts: newOperation("count"), keyLookups: newOperation("key"),
		locks:         newOperation("lock"),
		subscriptions: factory.NewGauge(prometheus.GaugeOpts{Name: "tagstore_subscriptions", Help: "Open subscriptions."}),
	}
}

func (m *operationMetrics) observeCall(duration time.Duration, err error) {
	m.duration.Observe(duration.Seconds())
	if err == nil {
		m.successes.Inc()
	} else {
		m.byCode.WithLabelValues(string(dcb.GetCode(err))).Inc()
	}
}

// observeSince is deferred with the address of a named error result.
func (m *operationMetrics) observeSince(start time.Time, err *error) {
	m.observeCall(time.Since(start), *err)
}
