// Package tracing turns the observations of lanes into OpenTelemetry spans and the log of slow requests.
package tracing

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"

	"github.com/wildgate/tagstore/internal/cluster/backend"
)

const (
	// Observations wait for flushDelay, so that a lane wakes no thread for each. Traced ones beyond maxQueueLength are dropped.
	flushDelay     = 100 * time.Millisecond
	maxQueueLength = 512
	// The log has slowCallBurst records, and then slowCallRate a second.
	slowCallRate  = 2
	slowCallBurst = 20
	// closeTimeout bounds the export of the last spans.
	closeTimeout = 2 * time.Second
)

// Recorder owns a backend.Observer.
type Recorder struct {
	backend.Observer
	logger *slog.Logger
	// provider and tracer are nil without an OTLP endpoint.
	provider     *sdktrace.TracerProvider
	tracer       trace.Tracer
	slowCalls    *rate.Limiter
	omittedCount atomic.Int64

	mutex    sync.Mutex
	queue    []*backend.Observation
	isClosed bool
	// flushMutex lets Close wait for a flush that has taken the queue.
	flushMutex sync.Mutex
}

// NewRecorder exports spans as the OTEL_ variables say, and logs the calls from slowThreshold, unless that is 0.
func NewRecorder(logger *slog.Logger, slowThreshold time.Duration, nodeID, version string) (*Recorder, error) {
	provider, err := newProvider(logger, nodeID, version)
	if err != nil {
		return nil, err
	}
	r := &Recorder{logger: logger, provider: provider, slowCalls: rate.NewLimiter(slowCallRate, slowCallBurst)}
	r.Observer = backend.Observer{AcceptsTraces: provider != nil, SlowThreshold: slowThreshold, AdmitSlowCall: r.admitSlowCall, RecordCall: r.enqueueCall}
	if provider != nil {
		r.tracer = provider.Tracer("github.com/wildgate/tagstore")
	}
	return r, nil
}

func (r *Recorder) admitSlowCall() bool {
	isAdmitted := r.slowCalls.Allow()
	if !isAdmitted {
		r.omittedCount.Add(1)
	}
	return isAdmitted
}

func (r *Recorder) enqueueCall(call *backend.Observation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The second bound applies while the log blocks.
	if r.isClosed || len(r.queue) >= maxQueueLength && !call.IsSlow || len(r.queue) >= 2*maxQueueLength {
		return
	}
	if r.queue = append(r.queue, call); len(r.queue) == 1 {
		time.AfterFunc(flushDelay, r.flushQueue)
	}
}

func (r *Recorder) flushQueue() {
	r.flushMutex.Lock()
	defer r.flushMutex.Unlock()
	r.mutex.Lock()
	calls := r.queue
	r.queue = nil
	r.mutex.Unlock()
	for _, call := range calls {
		parent := parseTraceParent(call.TraceParent)
		if r.tracer != nil && trace.SpanContextFromContext(parent).IsSampled() {
			r.recordSpans(parent, call)
		}
		if call.IsSlow {
			r.logSlowCall(trace.SpanContextFromContext(parent), call)
		}
	}
}

func (r *Recorder) logSlowCall(parent trace.SpanContext, call *backend.Observation) {
	fields := []any{"operation", call.Operation, "token", call.TokenName, "duration", call.EndTime.Sub(call.StartTime).Round(time.Microsecond).String(), "code", getCodeName(call)}
	for _, stage := range call.Stages {
		fields = append(fields, stage.Name, stage.Duration.Round(time.Microsecond).String())
	}
	fields = append(fields, "position", call.Position, "event_count", call.EventCount, "item_count", call.ItemCount)
	if call.IdempotencyKey != "" {
		fields = append(fields, "key", call.IdempotencyKey)
	}
	if call.Partitions != nil {
		fields = append(fields, "partitions", call.Partitions)
	}
	if parent.IsValid() {
		fields = append(fields, "trace_id", parent.TraceID().String())
	}
	if count := r.omittedCount.Swap(0); count > 0 {
		fields = append(fields, "omitted_count", count)
	}
	r.logger.Warn("slow request", fields...)
}

// Close exports what is queued. An unreachable collector is logged, and is no failure of the node.
func (r *Recorder) Close() {
	r.mutex.Lock()
	r.isClosed = true
	r.mutex.Unlock()
	if r.flushQueue(); r.provider == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	if err := r.provider.Shutdown(ctx); err != nil {
		r.logger.Warn("the last spans were not exported", "error", err)
	}
}
