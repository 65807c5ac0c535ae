package tracing_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	collectorv1 "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	tracev1 "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/node"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// privateText is in every type, tag and payload, and must reach neither spans nor the log.
const privateText = "private"

var (
	privateEvent = dcb.Event{Type: privateText, Tags: []string{privateText}, Data: []byte(privateText), Metadata: map[string]string{privateText: privateText}}
	privateQuery = dcb.Query{Items: []dcb.QueryItem{{Types: []string{privateText}, Tags: []string{privateText}}}}
)

// collector receives OTLP over HTTP and over gRPC.
type collector struct {
	collectorv1.UnimplementedTraceServiceServer
	mutex sync.Mutex
	// children is keyed by the ID of the parent span, in hexadecimal.
	children map[string][]*tracev1.Span
}

func startCollector(t *testing.T, protocol string) *collector {
	c, service := &collector{children: map[string][]*tracev1.Span{}}, grpc.NewServer()
	collectorv1.RegisterTraceServiceServer(service, c)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if protocol == "grpc" {
			service.ServeHTTP(writer, request)
			return
		}
		var message collectorv1.ExportTraceServiceRequest
		body, _ := io.ReadAll(request.Body)
		assert.NoError(t, proto.Unmarshal(body, &message))
		_, _ = c.Export(request.Context(), &message)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", server.URL)
	t.Setenv("OTEL_EXPORTER_OTLP_PROTOCOL", protocol)
	t.Setenv("OTEL_BSP_SCHEDULE_DELAY", "10")
	return c
}

func (c *collector) Export(_ context.Context, request *collectorv1.ExportTraceServiceRequest) (*collectorv1.ExportTraceServiceResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, resource := range request.ResourceSpans {
		for _, scope := range resource.ScopeSpans {
			for _, span := range scope.Spans {
				parent := fmt.Sprintf("%x", span.ParentSpanId)
				c.children[parent] = append(c.children[parent], span)
			}
		}
	}
	return &collectorv1.ExportTraceServiceResponse{}, nil
}

func (c *collector) waitForChildren(t *testing.T, parentID string, count int) (spans []*tracev1.Span) {
	require.Eventually(t, func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		spans = c.children[parentID]
		return len(spans) == count
	}, time.Minute, 5*time.Millisecond, "children of %s", parentID)
	return spans
}

// requireServerSpan also checks that the prepare and the commit of an append or check cover it.
func (c *collector) requireServerSpan(t *testing.T, parentID, name, code string) {
	span := c.waitForChildren(t, parentID, 1)[0]
	require.Equal(t, name, span.Name)
	require.Equal(t, code, span.Attributes[0].Value.GetStringValue())
	require.NotContains(t, span.String(), privateText)
	if name == "append" || name == "check" {
		stages := c.waitForChildren(t, fmt.Sprintf("%x", span.SpanId), 2)
		require.Equal(t, []string{"prepare", "commit"}, []string{stages[0].Name, stages[1].Name})
		require.Equal(t, []uint64{span.StartTimeUnixNano, stages[0].EndTimeUnixNano, span.EndTimeUnixNano},
			[]uint64{stages[0].StartTimeUnixNano, stages[1].StartTimeUnixNano, stages[1].EndTimeUnixNano})
		require.Less(t, stages[1].StartTimeUnixNano, stages[1].EndTimeUnixNano)
		require.Len(t, stages[0].Attributes, 5)
	}
}

func startNode(t *testing.T, log io.Writer, slowThreshold time.Duration) (*node.Node, *client.Client) {
	config := node.NewStandaloneConfig(t.TempDir())
	config.Logger, config.SlowRequestThreshold = slog.New(slog.NewJSONHandler(log, nil)), slowThreshold
	started, err := node.StartStandalone(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, started.Stop()) })
	store, err := client.Connect(t.Context(), client.Config{Endpoints: []string{started.Info().GRPCAddress}})
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	return started, store
}

func TestGoCallsAreTracedThroughPrepareAndCommit(t *testing.T) {
	spans := startCollector(t, "grpc")
	started, _ := startNode(t, io.Discard, 0)
	recorder := tracetest.NewSpanRecorder()
	provider := sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(recorder))
	store, err := client.Connect(t.Context(), client.Config{Endpoints: []string{started.Info().GRPCAddress}, TracerProvider: provider})
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, getError(store.Head(t.Context())))
	require.Empty(t, recorder.Ended(), "a call without a parent")
	tracer := provider.Tracer("test")
	requireTrace := func(name, code string, runCall func(context.Context) error) {
		ctx, root := tracer.Start(t.Context(), "request")
		require.Equal(t, strings.TrimPrefix(code, "ok"), string(dcb.GetCode(runCall(ctx))))
		last := recorder.Ended()[len(recorder.Ended())-1]
		require.Equal(t, "tagstore "+name, last.Name())
		require.Equal(t, root.SpanContext(), last.Parent())
		spans.requireServerSpan(t, last.SpanContext().SpanID().String(), name, code)
	}
	claim := dcb.AppendRequest{Events: []dcb.Event{privateEvent}, Condition: &dcb.AppendCondition{FailIfEventsMatch: privateQuery}, IdempotencyKey: "first"}
	requireTrace("append", "ok", func(ctx context.Context) error { return getError(store.Append(ctx, claim)) })
	// This append does not take the batched path.
	claim.IdempotencyKey, claim.ReturnMissedEvents = "second", true
	requireTrace("append", "conflict", func(ctx context.Context) error { return getError(store.Append(ctx, claim)) })
	requireTrace("check", "ok", func(ctx context.Context) error {
		return getError(store.Check(ctx, dcb.CheckRequest{IdempotencyKey: "third"}))
	})
	requireTrace("read", "ok", func(ctx context.Context) error {
		return getError(store.Read(ctx, dcb.ReadRequest{Query: privateQuery}))
	})
	requireTrace("count", "ok", func(ctx context.Context) error { return getError(store.Head(ctx)) })
	requireTrace("key", "ok", func(ctx context.Context) error {
		return getError(store.LookupKey(ctx, dcb.KeyRequest{IdempotencyKey: "first"}))
	})

	for _, item := range []decide.Item{
		decide.NewTotal(privateText).Select(privateText),
		decide.NewFold(func(count int, _ *dcb.Event) int { return count + 1 }, privateText).Select(privateText),
	} {
		handle, err := decide.Register(store, decide.Decider[int, int]{
			Name:   "traced",
			Query:  func(int) []decide.Item { return []decide.Item{item} },
			Decide: func(int, []decide.State) ([]dcb.Event, int, error) { return []dcb.Event{privateEvent}, 0, nil },
		}, decide.Options{})
		require.NoError(t, err)
		requireTrace("append", "ok", func(ctx context.Context) error { return getError(handle.Decide(ctx, 1)) })
		handle.Close()
	}
}

func getError[Result any](_ Result, err error) error { return err }

func TestHeadersAndBatchLinesAreTraced(t *testing.T) {
	spans := startCollector(t, "http/protobuf")
	started, store := startNode(t, io.Discard, 0)
	formatParent := func(spanID int, flags string) string { return fmt.Sprintf("00-%032x-%016x-%s", 1, spanID, flags) }
	postBody := func(path, traceParent, body string) {
		request, err := http.NewRequest(http.MethodPost, "http://"+started.Info().HTTPAddress+path, strings.NewReader(body))
		require.NoError(t, err)
		request.Header = http.Header{"Traceparent": {traceParent}, "Content-Type": {"application/json"}}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		answer, _ := io.ReadAll(response.Body)
		require.Equal(t, http.StatusOK, response.StatusCode)
		require.NotContains(t, string(answer), "error")
	}
	const body = `{"events": [{"type": "private"}]}`
	// None of these has a span: an unsampled parent, an invalid one, and the header of a batch.
	postBody("/v1/append", formatParent(10, "00"), body)
	postBody("/v1/append", strings.Repeat("1", 55), body)
	postBody("/v1/batch", formatParent(11, "01"), fmt.Sprintf("{ \"traceparent\" : %q , \"append\": %s}\n{\"append\": %[2]s}\n{\"traceparent\":%q,\"read\":{}}",
		formatParent(1, "01"), body, formatParent(2, "03")))
	postBody("/v1/append", formatParent(3, "01"), body)
	connection, err := store.Connection(started.Info().GRPCAddress)
	require.NoError(t, err)
	_, err = tagstorev1.NewEventStoreClient(connection).Head(metadata.AppendToOutgoingContext(t.Context(), "traceparent", formatParent(4, "01")), &tagstorev1.HeadRequest{})
	require.NoError(t, err)

	for index, name := range []string{"append", "read", "append", "count"} {
		spans.requireServerSpan(t, fmt.Sprintf("%016x", index+1), name, "ok")
	}
	require.NoError(t, started.Stop())
	require.Len(t, spans.children, 6, "four remote parents and two appends")
}

func TestSlowLogIsBoundedAndHasNoEventData(t *testing.T) {
	var log bytes.Buffer
	started, store := startNode(t, &log, time.Nanosecond)
	const appendCount = 200
	startTime := time.Now()
	_, err := store.Read(t.Context(), dcb.ReadRequest{Query: privateQuery})
	require.NoError(t, err)
	for index := range appendCount {
		request := dcb.AppendRequest{Events: []dcb.Event{privateEvent}, Condition: &dcb.AppendCondition{FailIfEventsMatch: privateQuery}, IdempotencyKey: fmt.Sprint("order-", index)}
		_, err := store.Append(t.Context(), request)
		require.Equal(t, index > 0, err != nil)
	}
	require.NoError(t, started.Stop())

	require.NotContains(t, log.String(), privateText)
	var records []map[string]any
	for line := range strings.Lines(log.String()) {
		var record map[string]any
		if require.NoError(t, json.Unmarshal([]byte(line), &record)); record["msg"] == "slow request" {
			records = append(records, record)
		}
	}
	require.LessOrEqual(t, float64(len(records)), 20+2*time.Since(startTime).Seconds())
	require.Subset(t, records[0], map[string]any{"operation": "read", "item_count": 1.0})
	require.Subset(t, records[1], map[string]any{"operation": "append", "code": "ok", "key": "order-0", "position": 1.0})
	require.Subset(t, records[2], map[string]any{"code": "conflict", "key": "order-1"})
	for _, field := range []string{"duration", "admission", "epoch", "check", "quorum", "order", "commit", "partitions"} {
		require.Contains(t, records[1], field)
	}
}
