package client

import (
	"cmp"
	"context"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"
	"google.golang.org/grpc/metadata"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// A call gets a span only under one that is recording, so the application's sampler decides, and other calls allocate nothing.

// GetRecordingSpan returns the span of ctx if the client traces the calls under it, and otherwise nil.
func (c *Client) GetRecordingSpan(ctx context.Context) trace.Span {
	if c.tracer == nil {
		return nil
	}
	if span := trace.SpanFromContext(ctx); span.IsRecording() {
		return span
	}
	return nil
}

// traceCall starts the span of started, which covers its resends, and names it in message.
func (c *Client) traceCall(started *call, message *tagstorev1.PipelineCall) {
	if c.GetRecordingSpan(started.ctx) == nil {
		return
	}
	var name string
	switch {
	case message.Append != nil:
		name = "tagstore append"
	case message.Check != nil:
		name = "tagstore check"
	case message.Read != nil:
		name = "tagstore read"
	case message.Count != nil:
		name = "tagstore count"
	case message.LookupKey != nil:
		name = "tagstore key"
	default:
		return
	}
	ctx, span := c.tracer.Start(started.ctx, name, trace.WithSpanKind(trace.SpanKindClient))
	carrier := propagation.MapCarrier{}
	propagation.TraceContext{}.Inject(ctx, carrier)
	message.Traceparent, started.done = carrier.Get("traceparent"), tracedCallback{started.done, span}
}

// withTraceParent returns the context of a unary call that stands in for message.
func withTraceParent(ctx context.Context, message *tagstorev1.PipelineCall) context.Context {
	if message.Traceparent == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "traceparent", message.Traceparent)
}

type tracedCallback struct {
	callback
	span trace.Span
}

func (t tracedCallback) deliverResult(result *tagstorev1.PipelineResult, err error) {
	code := dcb.GetCode(err)
	t.span.SetAttributes(attribute.String("db.system.name", "tagstore"), attribute.String("tagstore.code", cmp.Or(string(code), "ok")))
	if code.IsTransient() {
		t.span.SetStatus(codes.Error, string(code))
	}
	t.span.End()
	t.callback.deliverResult(result, err)
}
