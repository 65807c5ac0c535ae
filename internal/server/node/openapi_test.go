package node

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

func loadOpenAPI(t *testing.T) *openapi3.T {
	document, err := openapi3.NewLoader().LoadFromFile("../../../docs/openapi.yaml")
	require.NoError(t, err)
	require.NoError(t, document.Validate(t.Context()))
	return document
}

// openAPIChecker validates requests to a running node, and their responses.
type openAPIChecker struct {
	t        *testing.T
	document *openapi3.T
	router   routers.Router
	// usedRoutes has the patterns of the requests so far.
	usedRoutes sync.Map
}

// openRequest leaves the body of a streamed response to the caller.
func (c *openAPIChecker) openRequest(method, path, body string, expectedStatus int) *bufio.Reader {
	t := c.t
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	request, err := http.NewRequestWithContext(ctx, method, c.document.Servers[0].URL+path, strings.NewReader(body))
	require.NoError(t, err)
	route, parameters, err := c.router.FindRoute(request)
	require.NoError(t, err, path)
	c.usedRoutes.Store(method+" "+route.Path, true)
	options := &openapi3filter.Options{IncludeResponseStatus: true, AuthenticationFunc: openapi3filter.NoopAuthenticationFunc}
	if described := route.Operation.RequestBody; described != nil {
		mediaType := slices.Collect(maps.Keys(described.Value.Content))[0]
		request.Header.Set("Content-Type", mediaType)
		request.Header.Set(dcb.CallScopeHeader, "new")
		options.ExcludeRequestBody = mediaType != "application/json"
	}
	input := &openapi3filter.RequestValidationInput{Request: request, PathParams: parameters, Route: route, Options: options}
	// The description must refuse what the node finds malformed.
	if err = openapi3filter.ValidateRequest(ctx, input); expectedStatus == http.StatusBadRequest {
		require.Error(t, err, body)
	} else {
		require.NoError(t, err, path)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	output := &openapi3filter.ResponseValidationInput{RequestValidationInput: input, Status: response.StatusCode, Header: response.Header, Options: options}
	var content []byte
	if mediaType := response.Header.Get("Content-Type"); mediaType == "text/event-stream" || mediaType == "application/x-ndjson" {
		require.Contains(t, route.Operation.Responses.Status(response.StatusCode).Value.Content, mediaType, path)
		options.ExcludeResponseBody = true
	} else {
		content, err = io.ReadAll(response.Body)
		require.NoError(t, err)
	}
	require.Equal(t, expectedStatus, response.StatusCode, "%s: %s", path, content)
	require.NoError(t, openapi3filter.ValidateResponse(ctx, output.SetBodyBytes(content)), path)
	return bufio.NewReader(io.MultiReader(bytes.NewReader(content), response.Body))
}

// readMessage returns the JSON of the next line that has marker.
func (c *openAPIChecker) readMessage(stream *bufio.Reader, marker string) (message map[string]any) {
	for {
		line, err := stream.ReadString('\n')
		require.NoError(c.t, err)
		if strings.Contains(line, marker) {
			require.NoError(c.t, json.Unmarshal([]byte(strings.TrimPrefix(line, "data: ")), &message))
			return message
		}
	}
}

func (c *openAPIChecker) requireSchema(name string, value any) {
	require.NoError(c.t, c.document.Components.Schemas[name].Value.VisitJSON(value))
}

func TestOpenAPIDescribesEveryRouteOfARunningNode(t *testing.T) {
	started, _ := startFixtureNode(t, t.TempDir())
	c := &openAPIChecker{t: t, document: loadOpenAPI(t)}
	c.document.Servers[0].URL = "http://" + started.listeners.http.Addr().String()
	var err error
	c.router, err = legacy.NewRouter(c.document)
	require.NoError(t, err)

	c.checkStoreRoutes()
	c.checkWorkerRoutes()
	require.Eventually(t, started.IsReady, time.Minute, time.Millisecond)
	for _, path := range []string{"/v1/head", "/v1/status", "/metrics", "/healthz", "/readyz"} {
		c.openRequest(http.MethodGet, path, "", http.StatusOK)
	}
	c.openRequest(http.MethodPost, "/v1/admin/init", `{"nodeCount": 1, "partitionCount": 4}`, http.StatusConflict)
	c.openRequest(http.MethodPost, "/v1/admin/drain", `{"node": "absent.invalid:7402"}`, http.StatusUnprocessableEntity)
	c.openRequest(http.MethodPost, "/v1/admin/raise-version", fmt.Sprintf(`{"version": %d}`, started.GetStatus().ClusterVersion), http.StatusNoContent)
	c.openRequest(http.MethodPost, "/v1/admin/recover-sequencer", `{}`, http.StatusUnprocessableEntity)

	var describedRoutes []string
	for path, item := range c.document.Paths.Map() {
		for method := range item.Operations() {
			describedRoutes = append(describedRoutes, method+" "+path)
		}
	}
	isConsoleOrGRPC := regexp.MustCompile(`^/|^GET /(\{\$\}|assets/|v1/console/)`).MatchString
	require.ElementsMatch(t, slices.DeleteFunc(started.listEndpoints(), isConsoleOrGRPC), describedRoutes)
	require.ElementsMatch(t, describedRoutes, slices.Collect(maps.Keys(maps.Collect(c.usedRoutes.Range))))
}

func (c *openAPIChecker) checkStoreRoutes() {
	const (
		item   = `{"types": ["Sold"], "tags": ["show:1"]}`
		query  = `{"items": [` + item + `], "includesErasures": true}`
		group  = `{"tagPrefix": "show:", "memberCount": 1, "memberIndex": 0}`
		events = `"events": [{"type": "Sold", "tags": ["show:1"], "data": {"a": null}, "metadata": {"a": "b"}, "quantity": -2}, {"type": "Sold", "dataBase64": "/w=="}, {"type": "Sold", "data": null}]`
	)
	for _, call := range []struct {
		path, body string
		status     int
	}{
		{"append", `{` + events + `, "idempotencyKey": "a", "result": [1], "commandHash": "7", "isNewKey": false, "isProvisional": false, "fenceToken": "0.1", "callId": 1}`, 200},
		{"append", `{"events": [{"type": "Other"}], "idempotencyKey": "a"}`, 422},
		{"append", `{` + events + `, "condition": {"failIfEventsMatch": ` + query + `, "after": 0, "itemAfter": [0]}, "returnMissedEvents": true, "idempotencyKey": "b"}`, 409},
		{"append", `{` + events + `, "resultBase64": "/w==", "limits": [{"item": ` + item + `, "after": 0, "minCount": 0, "maxCount": 1, "minQuantity": -9, "maxQuantity": 9}]}`, 409},
		{"append", `{"events": [{"tags": ["a"]}]}`, 400},
		{"range", `{"since": "2020-01-01T00:00:00Z", "until": "2100-01-01T00:00:00.5+01:00"}`, 200},
		{"range", `{"since": "yesterday"}`, 400},
		{"read", `{"since": "2020-01-01T00:00:00Z", "until": "2100-01-01T00:00:00Z"}`, 200},
		{"append", `{"events": [{"type": "Sold", "tag": "a"}]}`, 400},
		{"check", `{"idempotencyKey": "a", "callId": 1, "callScope": "0"}`, 200},
		{"check", `{"limits": [{"item": ` + item + `, "maxCount": 0}]}`, 409},
		{"key", `{"idempotencyKey": "a"}`, 200},
		{"key", `{"idempotencyKey": "b"}`, 200},
		{"read", `{"limit": 2}`, 200},
		{"read", `{"query": ` + query + `, "after": 0, "before": 3, "backwards": true, "group": ` + group + `}`, 200},
		{"read", `{"after": 1, "clusterId": "0123456789abcdef"}`, 412},
		{"read", `{"after": -1}`, 400},
		{"count", `{"items": [` + item + `], "after": 0, "before": 3}`, 200},
		{"erase", `{"confirm": true}`, 400},
		{"erase", `{"query": {"items": [` + item + `]}, "confirm": true}`, 200},
		{"read", `{}`, 200},
	} {
		c.openRequest(http.MethodPost, "/v1/"+call.path, call.body, call.status)
	}
	c.requireSchema("ReadResult", c.readMessage(c.openRequest(http.MethodPost, "/v1/batch", `{"read": {}}`, http.StatusOK), "index")["result"])
	for _, stream := range []*bufio.Reader{
		c.openRequest(http.MethodGet, "/v1/subscribe?"+url.Values{"query": {query}, "group": {group}, "after": {"0"}}.Encode(), "", http.StatusOK),
		c.openRequest(http.MethodPost, "/v1/subscribe", `{"query": `+query+`, "group": `+group+`, "after": "0", "fromNow": false}`, http.StatusOK),
	} {
		c.requireSchema("SequencedEvent", c.readMessage(stream, "data: "))
	}
}

func (c *openAPIChecker) checkWorkerRoutes() {
	c.openRequest(http.MethodGet, "/v1/deciders/buy", "", http.StatusServiceUnavailable)
	session := c.openRequest(http.MethodPost, "/v1/workers", `{"decider": "buy", "version": "1", "codeId": "a", "folds": {"sold": {"types": ["Sold"]}},
		"residentPrefix": "@", "trustsPeers": true, "acceptsRepeatedSlots": true}`, http.StatusOK)
	heartbeat := c.readMessage(session, "workerId")
	path := fmt.Sprint("/v1/workers/", heartbeat["workerId"])
	c.openRequest(http.MethodGet, "/v1/deciders/buy", "", http.StatusOK)
	answers := c.openRequest(http.MethodPost, fmt.Sprint(path, "/commands?fenceToken=", heartbeat["fenceToken"]), `{"command": 1, "idempotencyKey": "a"}`, http.StatusOK)
	c.requireSchema("Error", c.readMessage(answers, "index")["error"])
	var worker sync.WaitGroup
	worker.Go(func() {
		for _, reply := range []string{`{"items": [{"fold": "sold", "tags": ["show:2"]}]}`, `{"events": [{"type": "Sold", "tags": ["show:2"]}], "result": "sold", "states": ["1"]}`} {
			c.openRequest(http.MethodPost, fmt.Sprint(path, "/tasks/", c.readMessage(session, "taskId")["taskId"]), reply, http.StatusOK)
		}
	})
	defer worker.Wait()
	c.openRequest(http.MethodPost, "/v1/deciders/buy", `{"command": {"show": 2}, "idempotencyKey": "c"}`, http.StatusOK)
	c.openRequest(http.MethodDelete, path, "", http.StatusOK)
}

// Many fields appear only in states that the test above does not reach.
func TestOpenAPIHasTheFieldsOfEachResponseType(t *testing.T) {
	schemas := loadOpenAPI(t).Components.Schemas
	for name, value := range map[string]any{
		"Status": dcb.Status{}, "ErrorResponse": jsonapi.ErrorResponse{}, "CheckResult": jsonapi.CheckResult{}, "KeyStatus": jsonapi.KeyStatus{},
		"Outcome": jsonapi.Outcome{}, "Registration": jsonapi.Registration{}, "CountResult": dcb.CountResult{}, "EraseResult": dcb.EraseResult{},
	} {
		requireFields(t, schemas[name].Value, reflect.TypeOf(value))
	}
}

func requireFields(t *testing.T, schema *openapi3.Schema, described reflect.Type) {
	switch kind := described.Kind(); {
	case kind == reflect.Pointer || schema.Items != nil:
		requireFields(t, cmp.Or(schema.Items, &openapi3.SchemaRef{Value: schema}).Value, described.Elem())
	case kind == reflect.Struct && schema.Type.Is(openapi3.TypeObject):
		for _, field := range reflect.VisibleFields(described) {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" {
				require.Contains(t, slices.Collect(maps.Keys(schema.Properties)), name, "docs/openapi.yaml lacks a field of %v", described)
				requireFields(t, schema.Properties[name].Value, field.Type)
			}
		}
	}
}
