package api

import (
	"context"
	"strings"
)

const (
	traceParentHeader = "Traceparent"
	// traceParentLength is that of version 00, which later versions only extend.
	traceParentLength = 55
)

// copySampledParent returns a copy of a W3C traceparent whose sampled flag is set, and otherwise "". Package tracing validates it.
func copySampledParent(text string) string {
	if len(text) < traceParentLength || !strings.ContainsRune("13579bdf", rune(text[traceParentLength-1])) {
		return ""
	}
	return strings.Clone(text[:traceParentLength])
}

type traceParentKey struct{}

// withTraceParent takes the values of a request's header. It applies to runCall only: the calls of a batch have their own parents.
func withTraceParent(ctx context.Context, values []string) context.Context {
	if len(values) == 0 {
		return ctx
	}
	return context.WithValue(ctx, traceParentKey{}, copySampledParent(values[0]))
}

func getTraceParent(ctx context.Context) string {
	parent, _ := ctx.Value(traceParentKey{}).(string)
	return parent
}
