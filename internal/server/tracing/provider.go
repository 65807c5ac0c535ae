package tracing

import (
	"cmp"
	"context"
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

// selectsOTLPExporter reads the comma-separated OTEL_TRACES_EXPORTER. Without it, an endpoint selects the exporter.
func selectsOTLPExporter(logger *slog.Logger) (isSelected bool) {
	names := getSetting("OTEL_TRACES_EXPORTER")
	if names == "" {
		return getSetting("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT", "OTEL_EXPORTER_OTLP_ENDPOINT") != ""
	}
	for name := range strings.SplitSeq(names, ",") {
		if name = strings.TrimSpace(name); name == "otlp" {
			isSelected = true
		} else if name != "none" {
			logger.Warn("an exporter in OTEL_TRACES_EXPORTER is ignored; expected otlp or none", "value", name)
		}
	}
	return isSelected
}

// newProvider returns nil if tracing is off. It reads the variables that the SDK leaves to its caller.
// An unsupported value is only logged, as the OpenTelemetry specification requires, since platforms set them for all processes.
func newProvider(logger *slog.Logger, nodeID, version string) (*sdktrace.TracerProvider, error) {
	if getSetting("OTEL_SDK_DISABLED") == "true" || !selectsOTLPExporter(logger) {
		return nil, nil
	}
	ctx := context.Background()
	// The SDK has one handler per process. Without it, its errors would bypass the log's format.
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { logger.Warn("tracing has failed", "error", err) }))
	described, err := resource.New(ctx, resource.WithTelemetrySDK(), resource.WithAttributes(
		attribute.String("service.name", "tagstore"), attribute.String("service.version", version), attribute.String("service.instance.id", nodeID),
	), resource.WithFromEnv())
	if err != nil {
		// The resource has the other attributes.
		logger.Warn("OTEL_RESOURCE_ATTRIBUTES is partly ignored", "error", err)
	}
	var exporter sdktrace.SpanExporter
	switch protocol := getSetting("OTEL_EXPORTER_OTLP_TRACES_PROTOCOL", "OTEL_EXPORTER_OTLP_PROTOCOL"); protocol {
	case "grpc":
		exporter, err = otlptracegrpc.New(ctx)
	default:
		if protocol != "" && protocol != "http/protobuf" {
			logger.Warn("OTEL_EXPORTER_OTLP_PROTOCOL is ignored; expected http/protobuf or grpc", "value", protocol)
		}
		exporter, err = otlptracehttp.New(ctx)
	}
	if err != nil {
		return nil, err
	}
	return sdktrace.NewTracerProvider(sdktrace.WithBatcher(exporter), sdktrace.WithResource(described)), nil
}
