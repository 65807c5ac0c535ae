package endtoend

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
)

const initialAppend = `{"idempotencyKey": "initial", "events": [
	{"type": "A", "tags": ["x"], "data": {"number": 1}, "quantity": 5},
	{"type": "B", "tags": ["x", "y"], "quantity": -2},
	{"type": "A", "tags": ["y", "z", "y"]},
	{"type": "C"},
	{"type": "B", "tags": ["z", "y", "x"]},
	{"type": "x", "tags": ["X", "\u00e9", "a,b"]}]}`

// queryShapes maps the items of a query to its matches in initialAppend.
var queryShapes = map[string][]uint64{
	`[]`:                                     {1, 2, 3, 4, 5, 6},
	`[{"tags": ["x"]}]`:                      {1, 2, 5},
	`[{"tags": ["y", "x"]}]`:                 {2, 5},
	`[{"tags": ["x", "y", "z", "x"]}]`:       {5},
	`[{"types": ["C"]}]`:                     {4},
	`[{"types": ["A", "x"]}]`:                {1, 3, 6},
	`[{"types": ["A", "C"], "tags": ["y"]}]`: {3},
	`[{"tags": ["x"]}, {"tags": ["z"]}]`:     {1, 2, 3, 5},
	`[{"tags": ["z"]}, {"types": ["C"]}]`:    {3, 4, 5},
	`[{"tags": ["\u00e9", "a,b"]}]`:          {6},
	`[{"tags": ["x", "X"]}]`:                 nil,
	`[{"types": ["C"], "tags": ["x"]}]`:      nil,
	`[{"tags": ["e\u0301"]}, {"tags": ["a"]}, {"tags": ["*"]}, {"types": ["a"]}]`: nil,
}

// httpAnswer has the fields of every response body.
type httpAnswer struct {
	dcb.AppendResult
	Events []struct {
		Position uint64
		Data     json.RawMessage
	}
	Position uint64
	Totals   []dcb.Total
	Error    dcb.Error
}

// httpSession sends each request to the next node.
type httpSession struct {
	nodes        []localcluster.Node
	requestCount int
}

var httpClient = &http.Client{Timeout: waitTimeout}

func (s *httpSession) getNextURL(path string) string {
	s.requestCount++
	return "http://" + s.nodes[s.requestCount%len(s.nodes)].HTTPAddress + "/v1/" + path
}

func (s *httpSession) postJSON(t *testing.T, path string, expectedStatus int, format string, arguments ...any) (answer httpAnswer) {
	t.Helper()
	body := fmt.Sprintf(format, arguments...)
	response, err := httpClient.Post(s.getNextURL(path), "application/json", strings.NewReader(body))
	requireNoError(t, err)
	defer response.Body.Close()
	requireNoError(t, json.NewDecoder(response.Body).Decode(&answer))
	if response.StatusCode != expectedStatus {
		t.Fatalf("%s %.200s returned status %d (%s); expected %d", path, body, response.StatusCode, answer.Error.Message, expectedStatus)
	}
	return answer
}

func (s *httpSession) requireRead(t *testing.T, items, options string, expected []uint64, expectedPosition uint64) {
	t.Helper()
	answer := s.postJSON(t, "read", http.StatusOK, `{"query": {"items": %s}, %s}`, items, options)
	var actual []uint64
	for _, event := range answer.Events {
		actual = append(actual, event.Position)
	}
	if !slices.Equal(actual, expected) || answer.Position != expectedPosition {
		t.Errorf("read of %s with %s returned %v at position %d; expected %v at %d", items, options, actual, answer.Position, expected, expectedPosition)
	}
}

// listSubscribedPositions returns the positions of the events before the caught-up marker.
func (s *httpSession) listSubscribedPositions(t *testing.T, items string) (positions []uint64) {
	t.Helper()
	response, err := httpClient.Get(s.getNextURL("subscribe?query=" + url.QueryEscape(`{"items": `+items+`}`)))
	requireNoError(t, err)
	defer response.Body.Close()
	for reader := bufio.NewReader(response.Body); ; {
		line, err := reader.ReadString('\n')
		requireNoError(t, err)
		if line == "event: caught-up\n" {
			return positions
		}
		var event struct {
			Position uint64
			Type     string
		}
		if data, isData := strings.CutPrefix(line, "data: "); isData && json.Unmarshal([]byte(data), &event) == nil && event.Type != "" {
			positions = append(positions, event.Position)
		}
	}
}

func TestHTTPInterface(t *testing.T) {
	t.Parallel()
	s := &httpSession{nodes: clustertest.Start(t, localcluster.Config{}).Nodes()}
	s.postJSON(t, "append", http.StatusOK, initialAppend)
	// The subtests up to "conditions" require that the log holds only initialAppend.
	t.Run("refusals", s.checkRefusals)
	t.Run("reads", s.checkReads)
	t.Run("conditions", s.checkConditions)
	t.Run("limits", s.checkLimits)
	t.Run("maximum sizes", s.checkMaximumSizes)
}

func (s *httpSession) checkRefusals(t *testing.T) {
	if answer := s.postJSON(t, "append", http.StatusOK, initialAppend); !answer.Duplicate || answer.LastPosition != 6 {
		t.Errorf("the resend returned %+v; expected a duplicate that ends at position 6", answer.AppendResult)
	}
	s.postJSON(t, "append", http.StatusUnprocessableEntity, `{"idempotencyKey": "initial", "events": [{"type": "A"}]}`)
	s.postJSON(t, "append", http.StatusRequestEntityTooLarge, `{"events": [{"type": "A", "data": "%s"}]}`, strings.Repeat("x", dcb.MaxEventDataBytes))
	for _, field := range []string{
		`"condition": {"failIfEventsMatch": {"items": []}, "after": 7}`,
		`"condition": {"failIfEventsMatch": {"items": [{}]}}`,
		`"condition": {"after": 6}`,
		`"conditions": {}`,
	} {
		s.postJSON(t, "append", http.StatusBadRequest, `{"events": [{"type": "A"}], %s}`, field)
	}
}

func (s *httpSession) checkReads(t *testing.T) {
	for items, matches := range queryShapes {
		s.requireRead(t, items, `"after": 0`, matches, 6)
		reversed := slices.Clone(matches)
		slices.Reverse(reversed)
		s.requireRead(t, items, `"backwards": true, "limit": 2`, reversed[:min(2, len(matches))], 6)
		inner := slices.DeleteFunc(slices.Clone(matches), func(position uint64) bool { return position <= 1 || position >= 5 })
		s.requireRead(t, items, `"after": 1, "before": 5`, inner, 4)
		if len(matches) > 0 {
			s.requireRead(t, items, `"limit": 1`, matches[:1], matches[0])
		}
		if actual := s.listSubscribedPositions(t, items); !slices.Equal(actual, matches) {
			t.Errorf("the subscription to %s delivered %v; expected %v", items, actual, matches)
		}
	}
}

func (s *httpSession) checkConditions(t *testing.T) {
	const body = `{"events": [{"type": "Unrelated"}], "condition": {"failIfEventsMatch": {"items": %s}, "after": %d}}`
	for items, matches := range queryShapes {
		if len(matches) > 0 {
			last := slices.Max(matches)
			if answer := s.postJSON(t, "append", http.StatusConflict, body, items, last-1); answer.Error.Position != last {
				t.Errorf("the conflict of %s names position %d; expected %d", items, answer.Error.Position, last)
			}
			s.postJSON(t, "append", http.StatusConflict, `{"events": [{"type": "A"}], "condition": {"failIfEventsMatch": {"items": %s}}}`, items)
		}
	}
	s.postJSON(t, "append", http.StatusOK, body, "[]", 6)
	for items, matches := range queryShapes {
		if items != "[]" {
			s.postJSON(t, "append", http.StatusOK, body, items, slices.Max(append([]uint64{0}, matches...)))
		}
	}
}

func (s *httpSession) checkLimits(t *testing.T) {
	const body = `{"events": [{"type": "A", "tags": ["x"], "quantity": 3}], "limits": [{"item": {"tags": ["x"]}, "maxQuantity": 7}]}`
	s.postJSON(t, "append", http.StatusOK, body)
	refusal := s.postJSON(t, "append", http.StatusConflict, body).Error
	if expected := (dcb.Total{Count: 5, Quantity: 10}); refusal.Code != dcb.CodeLimitExceeded || refusal.Total != expected {
		t.Errorf("the refusal is %+v; expected limit_exceeded with total %+v", refusal, expected)
	}
	totals := s.postJSON(t, "count", http.StatusOK, `{"items": [{"tags": ["x"]}, {"types": ["B"]}]}`).Totals
	if expected := []dcb.Total{{Count: 4, Quantity: 7}, {Count: 2, Quantity: -1}}; !slices.Equal(totals, expected) {
		t.Errorf("the totals are %+v; expected %+v", totals, expected)
	}
}

func (s *httpSession) checkMaximumSizes(t *testing.T) {
	for eventType, size := range map[string]struct{ eventCount, dataBytes int }{
		"Large": {dcb.MaxAppendBytes / dcb.MaxEventDataBytes, dcb.MaxEventDataBytes},
		"Many":  {dcb.MaxAppendEvents, 100},
	} {
		data := `"` + strings.Repeat("x", size.dataBytes-2) + `"`
		events := slices.Repeat([]string{fmt.Sprintf(`{"type": %q, "tags": ["size"], "data": %s}`, eventType, data)}, size.eventCount)
		head := s.postJSON(t, "append", http.StatusOK, `{"events": [%s]}`, strings.Join(events, ",")).LastPosition
		items := fmt.Sprintf(`[{"types": [%q]}]`, eventType)
		stored := s.postJSON(t, "read", http.StatusOK, `{"query": {"items": %s}}`, items).Events
		if len(stored) != size.eventCount || string(stored[size.eventCount-1].Data) != data {
			t.Errorf("the read of type %s returned %d events or other data; expected %d events", eventType, len(stored), size.eventCount)
		}
		if answer := s.postJSON(t, "read", http.StatusOK, `{"query": {"items": %s}, "backwards": true}`, items); answer.Position != head {
			t.Errorf("the backward read of type %s returned position %d; expected the head, %d", eventType, answer.Position, head)
		}
		if count := len(s.listSubscribedPositions(t, items)); count != size.eventCount {
			t.Errorf("the subscription to type %s delivered %d events; expected %d", eventType, count, size.eventCount)
		}
	}
}
