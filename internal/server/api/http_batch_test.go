package api_test

import (
	"bufio"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/contract/resend"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

func sendBatch(t *testing.T, address, body string, headers ...string) []string {
	status, response := sendRequest(t, address+"/v1/batch", body, headers...)
	require.Equal(t, http.StatusOK, status, response)
	return slices.Sorted(strings.SplitSeq(strings.TrimSpace(response), "\n"))
}

func TestBatchAnswersEachCallAsItsOwnRouteDoes(t *testing.T) {
	calls := [][2]string{
		{"append", `{"events":[{"type":"T","tags":["a"],"data":{"x": 1,"x":"\ud800"}}]}`},
		{"append", `{"events":[{"type":"T"}],"condition":{"failIfEventsMatch":{"items":[{"tags":["a"]}]}},"returnMissedEvents":true}`},
		{"append", `{"events":[{"type":"T","tags":["\ud800"]}]}`},
		{"append", `{"events":[],"unknown":1}`},
		{"append", `{"events":[`},
		{"read", `{"query":{"items":[{"tags":["a"]}]}}`},
		{"read", `{"query":{"items":[{"tags":["b"]}]}}`},
		{"count", `{"items":[{"tags":["a"]}]}`},
	}
	single := apitest.StartServer(t, new(apitest.Store).NewLane(), api.Config{})
	body, expected := "\ufeff", []string{}
	for index, call := range calls {
		body += `{ "` + call[0] + `" : ` + call[1] + "}\r\n\n"
		status, response := sendRequest(t, single.URL+"/v1/"+call[0], call[1])
		if response = strings.TrimSpace(response); status == http.StatusOK {
			response = `{"result":` + response + "}"
		}
		expected = append(expected, `{"index":`+string(rune('0'+index))+","+response[1:])
	}
	batched := apitest.StartServer(t, new(apitest.Store).NewLane(), api.Config{})
	assert.Equal(t, expected, sendBatch(t, batched.URL, body))
}

func TestBatchRefusesInvalidLinesAndMissingRights(t *testing.T) {
	store := new(apitest.Store)
	server := apitest.StartServer(t, store.NewLane(), api.Config{Tokens: []api.Token{{Name: "reader", Secret: "secret", Rights: api.RightRead}}})
	authorization := []string{"Authorization", "Bearer secret"}
	lines := []string{`{"append":` + minimalAppend + "}", `{"key":{}}`, `{"read":}`, `{:}`, "[]", `{"read":{},"count":{}}`, `{"read":{}}`}
	answers := sendBatch(t, server.URL, strings.Join(lines, "\n"), authorization...)
	require.Len(t, answers, len(lines))
	assert.Contains(t, answers[0], "permission_denied")
	for _, answer := range answers[1:6] {
		assert.Contains(t, answer, "invalid_argument")
	}
	assert.Equal(t, `{"index":6,"result":{"events":[],"position":0}}`, answers[6])

	status, _ := sendRequest(t, server.URL+"/v1/batch", strings.Repeat(`{"count":{}}`+"\n", jsonapi.MaxBatchCallCount+1), authorization...)
	assert.Equal(t, http.StatusRequestEntityTooLarge, status)
	status, _ = sendRequest(t, server.URL+"/v1/batch", `{"count":{}}`)
	assert.Equal(t, http.StatusUnauthorized, status)
	assert.Empty(t, store.GetEvents())
}

// stalledAppendLane never answers an append.
type stalledAppendLane struct{ backend.Backend }

func (stalledAppendLane) SubmitAppends([]backend.AppendCall) {}

func TestBatchStreamsAnswersAndBoundsUnansweredCalls(t *testing.T) {
	server := apitest.StartServer(t, stalledAppendLane{new(apitest.Store).NewLane()}, api.Config{})
	body := strings.Repeat(`{"append":`+minimalAppend+"}\n", jsonapi.MaxBatchCallCount-1) + `{"count":{}}`
	for range 100 {
		status, response := openRequest(t, server.URL+"/v1/batch", body)
		line, err := bufio.NewReader(response).ReadString('\n')
		require.NoError(t, err)
		if status != http.StatusOK {
			assert.Contains(t, line, dcb.CodeOverloaded)
			return
		}
		require.Equal(t, `{"index":1023,"result":{"totals":[],"position":0}}`+"\n", line)
	}
	t.Fatal("the node accepted 100 full batches without answering one")
}

// longCheckLane answers each append as a gateway does if its checks take over 15 s.
type longCheckLane struct{ backend.Backend }

func (longCheckLane) SubmitAppends(calls []backend.AppendCall) {
	for _, call := range calls {
		if call.IsPipelined {
			call.Done(dcb.AppendResult{}, &dcb.Error{Code: dcb.CodeUnavailable, Message: resend.LongChecksMessage})
		} else {
			call.Done(dcb.AppendResult{FirstPosition: 1, LastPosition: 1}, nil)
		}
	}
}

// See journal/bug-long-checks-are-refused.md.
func TestBatchedAppendIsNotRefusedWhileItsChecksAdvance(t *testing.T) {
	server := apitest.StartServer(t, longCheckLane{new(apitest.Store).NewLane()}, api.Config{})
	status, response := sendRequest(t, server.URL+"/v1/append", minimalAppend)
	require.Equal(t, http.StatusOK, status, response)
	require.Contains(t, sendBatch(t, server.URL, `{"append":`+minimalAppend+"}")[0], strings.TrimSpace(response))
}
