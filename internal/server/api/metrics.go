package api

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

type metrics struct {
	appends, checks, reads, counts, keyLookups, locks *operationMetrics
	subscriptions                                     prometheus.Gauge
	// byRoute has the counters by code of an HTTP pattern or a full gRPC method name.
	byRoute map[string]*prometheus.CounterVec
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
	m := &metrics{
		appends: newOperation("append"), reads: newOperation("read"), counts: newOperation("count"), keyLookups: newOperation("key"),
		checks:        newOperation("check"),
		locks:         newOperation("lock"),
		subscriptions: factory.NewGauge(prometheus.GaugeOpts{Name: "tagstore_subscriptions", Help: "Open subscriptions."}),
	}
	m.byRoute = map[string]*prometheus.CounterVec{
		"POST /v1/append": m.appends.byCode, tagstorev1.EventStore_Append_FullMethodName: m.appends.byCode,
		"POST /v1/check": m.checks.byCode, tagstorev1.EventStore_Check_FullMethodName: m.checks.byCode,
		"POST /v1/read": m.reads.byCode, tagstorev1.EventStore_Read_FullMethodName: m.reads.byCode, tagstorev1.EventStore_ReadPage_FullMethodName: m.reads.byCode,
		"POST /v1/count": m.counts.byCode, tagstorev1.EventStore_Count_FullMethodName: m.counts.byCode,
		"GET /v1/head": m.counts.byCode, tagstorev1.EventStore_Head_FullMethodName: m.counts.byCode,
		"POST /v1/key": m.keyLookups.byCode, tagstorev1.EventStore_LookupKey_FullMethodName: m.keyLookups.byCode,
		"POST /v1/batch": requests.MustCurryWith(prometheus.Labels{"operation": "batch"}),
	}
	return m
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
func (m *operationMetrics) observeSince(ctx context.Context, start time.Time, err *error) {
	if request, isTracked := ctx.Value(trackedRequestKey{}).(*trackedRequest); isTracked {
		request.isCounted = true
	}
	m.observeCall(time.Since(start), *err)
}

// trackedRequest is a request that can be refused before its operation starts. Only its handler uses it.
type trackedRequest struct {
	byCode    *prometheus.CounterVec
	isCounted bool
}

type trackedRequestKey struct{}

// trackRequest enables countRefusal for ctx, if route has an operation.
func (m *metrics) trackRequest(ctx context.Context, route string) context.Context {
	if byCode := m.byRoute[route]; byCode != nil {
		return context.WithValue(ctx, trackedRequestKey{}, &trackedRequest{byCode: byCode})
	}
	return ctx
}

// countRefusal is deferred with the address of a handler's error. It counts one that has a code, unless the operation has done so.
func countRefusal(ctx context.Context, err *error) {
	if *err == nil {
		return
	}
	if request, isTracked := ctx.Value(trackedRequestKey{}).(*trackedRequest); isTracked && !request.isCounted {
		if refusal, hasCode := errors.AsType[*dcb.Error](tagstorev1.FromGRPCError(*err)); hasCode {
			request.byCode.WithLabelValues(string(refusal.Code)).Inc()
		}
	}
}
