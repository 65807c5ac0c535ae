package tracing

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
)

// getSetting returns the first of variables that is not empty, in lower case.
func getSetting(variables ...string) (value string) {
	for _, variable := range variables {
		value = cmp.Or(value, strings.ToLower(strings.TrimSpace(os.Getenv(variable))))
	}
	return value
}

// newProvider returns nil if tracing is off. It reads the variables that the SDK leaves to its caller.
func newProvider(logger *slog.Logger, nodeID, version string) (*sdktrace.TracerProvider, error) {
	switch name := getSetting("OTEL_TRACES_EXPORTER"); {
	case name == "none", getSetting("OTEL_SDK_DISABLED") == "true", name == "" && getSetting("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT", "OTEL_EXPORTER_OTLP_ENDPOINT") == "":
		return nil, nil
	case name != "" && name != "otlp":
		return nil, fmt.Errorf("OTEL_TRACES_EXPORTER is %q; expected otlp or none", name)
	}
	ctx := context.Background()
	// The SDK has one handler per process. Without it, its errors would bypass the log's format.
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { logger.Warn("tracing has failed", "error", err) }))
	described, err := resource.New(ctx, resource.WithTelemetrySDK(), resource.WithAttributes(
		attribute.String("service.name", "tagstore"), attribute.String("service.version", version), attribute.String("service.instance.id", nodeID),
	), resource.WithFromEnv())
	if err != nil {
		return nil, fmt.Errorf("OTEL_RESOURCE_ATTRIBUTES: %w", err)
	}
	var exporter sdktrace.SpanExporter
	switch protocol := getSetting("OTEL_EXPORTER_OTLP_TRACES_PROTOCOL", "OTEL_EXPORTER_OTLP_PROTOCOL"); protocol {
	case "", "http/protobuf":
		exporter, err = otlptracehttp.New(ctx)
	case "grpc":
		exporter, err = otlptracegrpc.New(ctx)
	default:
		err = fmt.Errorf("OTEL_EXPORTER_OTLP_PROTOCOL is %q; expected http/protobuf or grpc", protocol)
	}
	if err != nil {
		return nil, err
	}
	return sdktrace.NewTracerProvider(sdktrace.WithBatcher(exporter), sdktrace.WithResource(described)), nil
}
