package api_test

import (
	"bufio"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

const minimalAppend = `{"events":[{"type":"T"}]}`

var timestampField = regexp.MustCompile(`,"timestamp":"[^"]+Z"`)

// openRequest sends a GET, or a POST if body is not empty. headers alternates names and values.
func openRequest(t *testing.T, address, body string, headers ...string) (int, io.Reader) {
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(t.Context(), method, address, strings.NewReader(body))
	require.NoError(t, err)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	return response.StatusCode, response.Body
}

func sendRequest(t *testing.T, address, body string, headers ...string) (int, string) {
	status, reader := openRequest(t, address, body, headers...)
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	return status, timestampField.ReplaceAllString(string(content), "")
}

func TestHTTPOperations(t *testing.T) {
	server := apitest.StartServer(t, new(apitest.Store).NewLane(), api.Config{})
	const first = `{"events":[{"type":"T","tags":["a"],"data":{"x": 1},"quantity":0,"metadata":{"k":"v"}}],"idempotencyKey":"k"}`
	steps := []struct {
		path, body string
		status     int
		expected   string
	}{
		{"/v1/read", " ", 200, `{"events":[],"position":0}`},
		{"/v1/append", first, 200, `{"firstPosition":1,"lastPosition":1,"duplicate":false}`},
		{"/v1/append", "\ufeff" + first + "\r\n", 200, `{"firstPosition":1,"lastPosition":1,"duplicate":true}`},
		{"/v1/append", strings.Replace(first, `{"x": 1}`, "{\r\n\t\"x\" :1 }", 1), 200, `{"firstPosition":1,"lastPosition":1,"duplicate":true}`},
		{"/v1/append", strings.Replace(first, `"x"`, `"x "`, 1), 422, `{"error":{"code":"idempotency_key_reused","position":1,"lastPosition":1,"message":"idempotency key \"k\" has already committed, with other events, at positions 1 to 1"}}`},
		{"/v1/append", `{"events":[{"type":"U"}],"idempotencyKey":"k"}`, 422, `{"error":{"code":"idempotency_key_reused","position":1,"lastPosition":1,"message":"idempotency key \"k\" has already committed, with other events, at positions 1 to 1"}}`},
		{"/v1/append", `{"events":[{"type":"B","dataBase64":"AP8="},{"type":"N","data":null},{"type":"E"}]}`, 200, `{"firstPosition":2,"lastPosition":4,"duplicate":false}`},
		{"/v1/read", `{"limit":3}`, 200, `{"position":3,"events":[
			{"position":1,"type":"T","tags":["a"],"data":{"x":1},"quantity":0,"metadata":{"k":"v"}},
			{"position":2,"type":"B","tags":[],"dataBase64":"AP8="},{"position":3,"type":"N","tags":[],"data":null}]}`},
		{"/v1/append", `{"events":[{"type":"T"}],"condition":{"failIfEventsMatch":{"items":[]},"after":3},"returnMissedEvents":true}`, 409,
			`{"error":{"code":"conflict","message":"an event matches","position":4,"itemIndex":0,"missed":{"events":[{"position":4,"type":"E","tags":[]}],"position":4,"hasMore":false}}}`},
		{"/v1/count", `{"items":[{"types":["T","B"]}]}`, 200, `{"totals":[{"count":2,"quantity":1}],"position":4}`},
		{"/v1/head", "", 200, `{"position":4}`},
		{"/healthz", "", 200, `{"alive":true}`},
		{"/v1/append", `{"events":[{"type":"B","dataBase64":"MQo="}]}`, 200, `{"firstPosition":5,"lastPosition":5,"duplicate":false}`},
		{"/v1/read", `{"after":4}`, 200, `{"position":5,"events":[{"position":5,"type":"B","tags":[],"dataBase64":"MQo="}]}`},
		{"/v1/append", `{"events":[{"type":"R"}],"idempotencyKey":"r","result":{"fee": 2},"commandHash":"7"}`, 200, `{"firstPosition":6,"lastPosition":6,"duplicate":false}`},
		{"/v1/key", `{"idempotencyKey":"r"}`, 200, `{"committed":true,"firstPosition":6,"lastPosition":6,"result":{"fee":2},"commandHash":"7"}`},
		{"/v1/key", `{"idempotencyKey":"unused"}`, 200, `{"committed":false}`},
		{"/v1/key", `{}`, 400, `{"error":{"code":"invalid_argument","message":"idempotencyKey is \"\"; it must not be empty"}}`},
	}
	for _, step := range steps {
		status, body := sendRequest(t, server.URL+step.path, step.body)
		require.Equal(t, step.status, status, body)
		require.JSONEq(t, step.expected, body)
	}
	_, metrics := sendRequest(t, server.URL+"/metrics", "")
	require.Contains(t, metrics, `tagstore_requests_total{code="conflict",operation="append"} 1`)
	require.Contains(t, metrics, `tagstore_request_duration_seconds_count{operation="read"} 3`)
}

func TestRoutingErrorsAreJSON(t *testing.T) {
	server := apitest.StartServer(t, new(apitest.Store).NewLane(), api.Config{})
	status, body := sendRequest(t, server.URL+"/v1/missing", "")
	require.Equal(t, http.StatusNotFound, status)
	require.JSONEq(t, `{"error":{"code":"invalid_argument","message":"path \"/v1/missing\" does not exist"}}`, body)
	status, body = sendRequest(t, server.URL+"/v1/append", "")
	require.Equal(t, http.StatusMethodNotAllowed, status)
	require.JSONEq(t, `{"error":{"code":"invalid_argument","message":"method is GET; path \"/v1/append\" expects POST"}}`, body)
}

func TestDataIsAnyJSONValue(t *testing.T) {
	server := apitest.StartServer(t, new(apitest.Store).NewLane(), api.Config{})
	for _, data := range []string{`{"a":1,"a":2}`, `"\ud800"`, `[{"\udc00":1e999}]`, `null`, `false`, `""`, `-0`} {
		status, body := sendRequest(t, server.URL+"/v1/append", `{"events":[{"type":"T","data": `+data+` }]}`)
		require.Equal(t, http.StatusOK, status, body)
		_, body = sendRequest(t, server.URL+"/v1/read", `{"backwards":true,"limit":1}`)
		require.Contains(t, body, `"data":`+data+`}`)

		for _, invalid := range []string{`"data":1`, `"type":"U"`, `"tags":["\ud800"]`, `"metadata":{"k":"","k":""}`, `"other":1`} {
			status, _ = sendRequest(t, server.URL+"/v1/append", `{"events":[{"type":"T","data":`+data+`,`+invalid+`}]}`)
			require.Equal(t, http.StatusBadRequest, status, invalid)
		}
	}
	status, _ := sendRequest(t, server.URL+"/v1/append", `{"events":[{"type":"T","data":"`+"\xff"+`"}]}`)
	require.Equal(t, http.StatusBadRequest, status, "JSON text is UTF-8")
}

func TestInvalidInputNamesTheField(t *testing.T) {
	var store apitest.Store
	server := apitest.StartServer(t, store.NewLane(), api.Config{})
	tests := []struct{ path, body, expected string }{
		{"append", `{"events":[]}`, "events is empty"},
		{"append", `{"events":[{"type":"T","tag":["a"]}]}`, `unknown field "events[0].tag"`},
		{"append", `{"events":[{"Type":"T"}]}`, `unknown field "events[0].Type"`},
		{"append", `{"events":[{"type":"T","tags":["a",null]}]}`, `events[0].tags[1] is null`},
		{"append", `{"events":[{"type":"T","tags": "a"}]}`, `events[0].tags is "a"; expected an array`},
		{"append", `{"events":[{"type":"T","tags":["\ud800"]}]}`, "invalid JSON in events[0].tags[0]"},
		{"append", `{"events":[{"type":"T","dataBase64":"!"}]}`, `events[0].dataBase64 is "!"; expected a base64 string`},
		{"append", `{"events":[{"type":"T","data":1,"dataBase64":""}]}`, "both data and dataBase64"},
		{"append", `{"events":[{"type":"T"}],"condition":{"after":1}}`, "condition.failIfEventsMatch is missing"},
		{"append", `{"events":[{"type":"T"}],"condition":{"failIfEventsMatch":{}},"condition":null}`, "duplicate"},
		{"append", `{"events":[{"type":"T"}],"limits":[{"item":{"tags":["a"]}}]}`, "limits[0] has none of"},
		{"append", minimalAppend + minimalAppend, "invalid JSON"},
		{"read", `{"after":-1}`, "after is -1; expected a non-negative"},
		{"read", `{"query":{"items":[{}]}}`, "query.items[0] has neither types nor tags"},
		{"count", `[]`, "the document is []; expected an object"},
		{"subscribe?after=x", "", `parameter "after" is "x"`},
		{"subscribe?after=9", "", "after is 9, which is beyond the head 0"},
		{"read", `{"group":{"tagPrefix":"a","memberCount":2}}`, "group.memberIndex is missing"},
		{"read", `{"group":{"memberCount":2,"memberIndex":0}}`, `group.tagPrefix is ""`},
		{`subscribe?group={"tagPrefix":"a","memberIndex":0}`, "", "group.memberCount is 0"},
		{"subscribe?group=null", "", "group.memberIndex is missing"},
		{"subscribe?tag=a", "", `parameter "tag"`},
	}
	for _, test := range tests {
		status, body := sendRequest(t, server.URL+"/v1/"+test.path, test.body)
		var response struct{ Error dcb.Error }
		require.NoError(t, json.Unmarshal([]byte(body), &response))
		assert.Equal(t, http.StatusBadRequest, status)
		assert.Equal(t, dcb.CodeInvalidArgument, response.Error.Code)
		assert.Contains(t, response.Error.Message, test.expected)
	}
	status, _ := sendRequest(t, server.URL+"/v1/append", `{"events":[{"type":"T","data":"`+strings.Repeat("x", dcb.MaxEventDataBytes)+`"}]}`)
	require.Equal(t, http.StatusRequestEntityTooLarge, status)
	require.Empty(t, store.GetEvents())
}

func TestInterruptedReadIsAnError(t *testing.T) {
	server := apitest.StartServer(t, &apitest.Lane{Read: func(request *dcb.ReadRequest) (dcb.ReadPage, error) {
		if request.Head != 0 {
			return dcb.ReadPage{}, dcb.Errorf(dcb.CodeUnavailable, "no replica")
		}
		return dcb.ReadPage{Events: make([]dcb.SequencedEvent, 1000), Head: 2000, Position: 1000, HasMore: true}, nil
	}}, api.Config{})
	_, reader := openRequest(t, server.URL+"/v1/read", "{}")
	_, err := io.ReadAll(reader)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestServerSentEventsResumeFromLastEventID(t *testing.T) {
	server := startClusterServer(t, "own")
	sendRequest(t, server.URL+"/v1/append", "{\"events\":[{\"type\":\"T\"},{\"type\":\"T\",\"data\":[1,\n\n2]},{\"type\":\"U\"}]}")
	_, stream := openRequest(t, server.URL+"/v1/subscribe?fromNow=true&query="+url.QueryEscape(`{"items":[{"types":["T"]}]}`), "", "Last-Event-ID", "1")
	lines := bufio.NewScanner(stream)
	requireLines := func(expected ...string) {
		for _, line := range expected {
			require.True(t, lines.Scan())
			require.Equal(t, line, timestampField.ReplaceAllString(lines.Text(), ""))
		}
	}
	requireLines("id: 2@own~5jK3CVsL~01-2", `data: {"position":2,"type":"T","tags":[],"data":[1,2],"endsAppend":true}`, "", "event: caught-up", "id: 3@own~5jK3CVsL~01-3", `data: {"position":3}`, "")
	sendRequest(t, server.URL+"/v1/append", minimalAppend)
	requireLines("id: 4@own~5jK3CVsL~01-4", `data: {"position":4,"type":"T","tags":[],"endsAppend":true}`, "")
	sendRequest(t, server.URL+"/v1/append", `{"events":[{"type":"U"}]}`)
	requireLines("event: checkpoint", "id: 5@own~5jK3CVsL~01-5", `data: {"position":5}`, "")
	_, metrics := sendRequest(t, server.URL+"/metrics", "")
	require.Contains(t, metrics, "tagstore_subscriptions 1")
	server.Close()
	requireLines("event: error")
}

func TestRequestsOfOtherOriginsAreRefused(t *testing.T) {
	server := apitest.StartServer(t, new(apitest.Store).NewLane(), api.Config{AllowedHosts: []string{"store.test"}})
	expectedStatuses := map[[2]string]int{
		{"Content-Type", "application/x-www-form-urlencoded"}: 200,
		{"Origin", server.URL}:                                200,
		{"Host", "localhost:1"}:                               200,
		{"Host", "store.test"}:                                200,
		{"Origin", "http://other.test"}:                       403,
		{"Origin", "null"}:                                    403,
		{"Sec-Fetch-Site", "same-site"}:                       403,
		{"Host", "rebound.test:1"}:                            403,
	}
	for header, expected := range expectedStatuses {
		for path, body := range map[string]string{"/v1/append": minimalAppend, "/v1/head": ""} {
			status, _ := sendRequest(t, server.URL+path, body, header[:]...)
			assert.Equal(t, expected, status, "%s with %v", path, header)
		}
	}
}
