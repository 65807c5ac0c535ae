package tracing

import (
	"cmp"
	"context"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"github.com/wildgate/tagstore/internal/cluster/backend"
)

// parseTraceParent returns a context without a span if text is invalid, which the W3C standard says to ignore.
func parseTraceParent(text string) context.Context {
	return propagation.TraceContext{}.Extract(context.Background(), propagation.MapCarrier{"traceparent": text})
}

// remoteSpan is recorded by its own process. The Go client passes on only spans that record.
type remoteSpan struct{ trace.Span }

func (remoteSpan) IsRecording() bool { return true }

// GetRemoteSpan returns the span that traceParent names if that is sampled, and otherwise nil.
func GetRemoteSpan(traceParent string) trace.Span {
	if traceParent == "" {
		return nil
	}
	if span := trace.SpanFromContext(parseTraceParent(traceParent)); span.SpanContext().IsSampled() {
		return remoteSpan{span}
	}
	return nil
}

func getCodeName(call *backend.Observation) string { return cmp.Or(string(call.Code), "ok") }

// recordSpans gives the stages before the commit one span, because each span costs more than the append itself.
func (r *Recorder) recordSpans(parent context.Context, call *backend.Observation) {
	ctx, span := r.tracer.Start(parent, call.Operation, trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(call.StartTime), trace.WithAttributes(
		attribute.String("tagstore.code", getCodeName(call)), attribute.String("tagstore.token", call.TokenName), attribute.Int64("tagstore.position", int64(call.Position)),
		attribute.Int("tagstore.event_count", call.EventCount), attribute.Int("tagstore.item_count", call.ItemCount),
	))
	if call.Code.IsTransient() {
		span.SetStatus(codes.Error, string(call.Code))
	}
	if len(call.Stages) > 0 && span.IsRecording() {
		preparedAt, durations := call.StartTime, make([]attribute.KeyValue, len(call.Stages)-1)
		for index, stage := range call.Stages[:len(durations)] {
			preparedAt, durations[index] = preparedAt.Add(stage.Duration), attribute.Int64("tagstore."+stage.Name+"_us", stage.Duration.Microseconds())
		}
		_, prepare := r.tracer.Start(ctx, "prepare", trace.WithTimestamp(call.StartTime), trace.WithAttributes(durations...))
		prepare.End(trace.WithTimestamp(preparedAt))
		_, commit := r.tracer.Start(ctx, "commit", trace.WithTimestamp(preparedAt))
		commit.End(trace.WithTimestamp(call.EndTime))
	}
	span.End(trace.WithTimestamp(call.EndTime))
}
