package tracing

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnsupportedSettingIsLoggedAndIgnored(t *testing.T) {
	for _, test := range []struct {
		variable, value string
		exportsSpans    bool
	}{
		{"OTEL_TRACES_EXPORTER", "zipkin", false},
		{"OTEL_TRACES_EXPORTER", "console, otlp", true},
		{"OTEL_EXPORTER_OTLP_PROTOCOL", "http/json", true},
		{"OTEL_RESOURCE_ATTRIBUTES", "team=a,region", true},
	} {
		t.Run(test.value, func(t *testing.T) {
			collector := httptest.NewServer(http.NotFoundHandler())
			defer collector.Close()
			t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", collector.URL)
			t.Setenv(test.variable, test.value)
			var output strings.Builder
			provider, err := newProvider(slog.New(slog.NewTextHandler(&output, nil)), "node", "version")
			require.NoError(t, err)
			require.Contains(t, output.String(), test.variable)
			require.Equal(t, test.exportsSpans, provider != nil)
			if provider != nil {
				require.NoError(t, provider.Shutdown(t.Context()))
			}
		})
	}
}
