package api_test

import (
	"cmp"
	"encoding/json"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
	"github.com/wildgate/tagstore/tagstoretest"
)

// guardInterface has the operations of compared totals on one interface.
type guardInterface struct {
	appendEvents func(dcb.AppendRequest) (dcb.AppendResult, error)
	checkGuards  func(dcb.CheckRequest) (dcb.CheckResult, error)
	countEvents  func(dcb.CountRequest) (dcb.CountResult, error)
}

func openPipelineInterface(t *testing.T, store *client.Client) guardInterface {
	return guardInterface{
		func(request dcb.AppendRequest) (dcb.AppendResult, error) { return store.Append(t.Context(), request) },
		func(request dcb.CheckRequest) (dcb.CheckResult, error) { return store.Check(t.Context(), request) },
		func(request dcb.CountRequest) (dcb.CountResult, error) { return store.Count(t.Context(), request) },
	}
}

func openUnaryInterface(t *testing.T, store *client.Client, address string) guardInterface {
	connection, err := store.Connection(address)
	require.NoError(t, err)
	service := tagstorev1.NewEventStoreClient(connection)
	return guardInterface{
		func(request dcb.AppendRequest) (dcb.AppendResult, error) {
			response, err := service.Append(t.Context(), tagstorev1.FromAppendRequest(&request))
			return response.ToDCB(), tagstorev1.FromGRPCError(err)
		},
		func(request dcb.CheckRequest) (dcb.CheckResult, error) {
			response, err := service.Check(t.Context(), tagstorev1.FromAppendRequest(request.ToAppend()).ToCheck())
			return response.ToDCB(), tagstorev1.FromGRPCError(err)
		},
		func(request dcb.CountRequest) (dcb.CountResult, error) {
			response, err := service.Count(t.Context(), tagstorev1.FromCountRequest(&request))
			return response.ToDCB(), tagstorev1.FromGRPCError(err)
		},
	}
}

func openHTTPInterface(t *testing.T, url string, usesBatches bool, headers ...string) guardInterface {
	postCall := func(operation string, request, result any) error {
		if usesBatches {
			operation, request = "batch", map[string]any{operation: request}
		}
		body, err := json.Marshal(request)
		require.NoError(t, err)
		_, response := sendRequest(t, url+"/v1/"+operation, string(body), headers...)
		var answer struct {
			Error  *dcb.Error
			Result json.RawMessage
		}
		if require.NoError(t, json.Unmarshal([]byte(response), &answer)); answer.Error != nil {
			return answer.Error
		} else if !usesBatches {
			answer.Result = []byte(response)
		}
		return jsonapi.Decode(answer.Result, result)
	}
	convertGuards := func(request *dcb.AppendRequest) map[string]any {
		body := map[string]any{"limits": request.Limits, "callId": request.CallID, "callScope": strconv.FormatUint(request.CallScope, 10)}
		if request.IdempotencyKey != "" {
			body["idempotencyKey"] = request.IdempotencyKey
		}
		if c := request.Condition; c != nil {
			body["condition"] = map[string]any{"failIfEventsMatch": c.FailIfEventsMatch, "itemAfter": c.ItemAfter}
		}
		return body
	}
	return guardInterface{
		func(request dcb.AppendRequest) (result dcb.AppendResult, err error) {
			body, event := convertGuards(&request), request.Events[0]
			body["events"] = []any{map[string]any{"type": event.Type, "tags": event.Tags, "quantity": event.Quantity}}
			body["isProvisional"], body["fenceToken"] = request.IsProvisional, cmp.Or(request.FenceToken, dcb.NewFenceToken(0))
			body["result"], body["commandHash"] = json.RawMessage(request.Receipt.Result), strconv.FormatUint(request.Receipt.CommandHash, 10)
			return result, postCall("append", body, &result)
		},
		func(request dcb.CheckRequest) (dcb.CheckResult, error) {
			var result jsonapi.CheckResult
			if err := postCall("check", convertGuards(request.ToAppend()), &result); err != nil {
				return dcb.CheckResult{}, err
			}
			receipt, err := result.ToReceipt()
			return dcb.CheckResult{
				Position: result.Position, Key: dcb.KeyStatus{Committed: result.Committed, FirstPosition: result.FirstPosition, LastPosition: result.LastPosition, Receipt: receipt},
			}, err
		},
		func(request dcb.CountRequest) (result dcb.CountResult, err error) {
			return result, postCall("count", request, &result)
		},
	}
}

func openInterfaces(t *testing.T, store *client.Client, grpcAddress, url string, headers ...string) map[string]guardInterface {
	return map[string]guardInterface{
		"pipeline": openPipelineInterface(t, store), "unary": openUnaryInterface(t, store, grpcAddress),
		"http": openHTTPInterface(t, url, false, headers...), "batch": openHTTPInterface(t, url, true, headers...),
	}
}

func TestEveryInterfaceComparesTotals(t *testing.T) {
	store := tagstoretest.Start(t)
	for name, tested := range openInterfaces(t, store.Client, store.GRPCAddress, "http://"+store.HTTPAddress) {
		t.Run(name, func(t *testing.T) {
			start, err := store.Client.Head(t.Context())
			require.NoError(t, err)
			requireComparedTotals(t, tested, name, start)
		})
	}
}

func requireComparedTotals(t *testing.T, tested guardInterface, show string, start uint64) {
	tickets, customer := dcb.QueryItem{Types: []string{"Sold"}, Tags: []string{show}}, dcb.QueryItem{Tags: []string{show, "customer"}}
	venue := dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"absent"}}, {Types: []string{"Priced"}, Tags: []string{show}}}}
	receipt := dcb.Receipt{Result: []byte(`{"price":30}`), CommandHash: 7}
	newRun := func(key, eventType string, quantity int64, tags ...string) dcb.AppendRequest {
		return dcb.AppendRequest{
			Events:         []dcb.Event{{Type: eventType, Tags: append(tags, show), Quantity: &quantity}},
			IdempotencyKey: show + key, Receipt: receipt, IsProvisional: true, FenceToken: dcb.NewFenceToken(start), CallID: 1, CallScope: 1,
		}
	}
	for _, request := range []dcb.AppendRequest{newRun("venue", "Priced", 0), newRun("first", "Sold", 3, "customer"), newRun("second", "Sold", 4)} {
		_, err := tested.appendEvents(request)
		require.NoError(t, err)
	}
	head, current := start+3, &dcb.AppendCondition{FailIfEventsMatch: venue, ItemAfter: []uint64{0, start + 1}}
	limits := []dcb.Limit{{Item: customer, MaxQuantity: new(int64(100))}, {Item: tickets, MinCount: new(uint64(4))}, {Item: venue.Items[0], MaxCount: new(uint64(0))}}
	requireFailures := func(send func(*dcb.AppendCondition) error, totalOfTickets dcb.Total) {
		t.Helper()
		conflict := dcb.ConvertError(send(&dcb.AppendCondition{FailIfEventsMatch: venue}))
		require.Equal(t, []any{dcb.CodeConflict, start + 1, 1}, []any{conflict.Code, conflict.Position, conflict.ItemIndex})
		exceeded := dcb.ConvertError(send(current))
		require.Equal(t, []any{dcb.CodeLimitExceeded, head, 1, totalOfTickets}, []any{exceeded.Code, exceeded.Position, exceeded.LimitIndex, exceeded.Total})
		require.Equal(t, []dcb.Total{{Count: 1, Quantity: 3}, {Count: 2, Quantity: 7}, {}}, exceeded.Totals)
	}
	run := newRun("third", "Sold", 2, "customer")
	requireFailures(func(condition *dcb.AppendCondition) error {
		run.Condition, run.Limits = condition, limits
		_, err := tested.appendEvents(run)
		return err
	}, dcb.Total{Count: 3, Quantity: 9})
	requireFailures(func(condition *dcb.AppendCondition) error {
		_, err := tested.checkGuards(dcb.CheckRequest{Condition: condition, Limits: limits, IdempotencyKey: run.IdempotencyKey})
		return err
	}, dcb.Total{Count: 2, Quantity: 7})

	limits[1].MinCount = new(uint64(3))
	appended, err := tested.appendEvents(run)
	require.NoError(t, err, "no failure has fenced the key")
	head = appended.LastPosition
	result, err := tested.checkGuards(dcb.CheckRequest{Condition: &dcb.AppendCondition{FailIfEventsMatch: venue}, IdempotencyKey: run.IdempotencyKey})
	require.NoError(t, err, "a committed key precedes the guards")
	require.Equal(t, dcb.CheckResult{Key: dcb.KeyStatus{Committed: true, FirstPosition: head, LastPosition: head, Receipt: receipt}}, result)

	for key, request := range map[string]dcb.CheckRequest{"guards": {Condition: current, Limits: limits}, "no guards": {}} {
		for _, request.IdempotencyKey = range []string{"", show + key} {
			result, err = tested.checkGuards(request)
			require.NoError(t, err)
			require.Equal(t, dcb.CheckResult{Position: head}, result)
		}
		_, err = tested.appendEvents(newRun(key, "Sold", 1))
		require.Equal(t, dcb.CodeFenced, dcb.GetCode(err), "after a check with %s", key)
	}

	for before, expected := range map[uint64]dcb.Total{0: {Count: 3, Quantity: 9}, head + 9: {Count: 3, Quantity: 9}, head: {Count: 2, Quantity: 7}, 1: {}} {
		counted, err := tested.countEvents(dcb.CountRequest{Items: []dcb.QueryItem{tickets}, After: start, Before: before})
		require.NoError(t, err)
		require.Equal(t, []any{[]dcb.Total{expected}, min(before-1, head)}, []any{counted.Totals, counted.Position})
	}
}

func TestCheckRequiresReadAndWithAKeyAlsoAppend(t *testing.T) {
	tokens := listReadAndAppendTokens()
	server := apitest.StartServer(t, new(apitest.Store).NewLane(), api.Config{Tokens: tokens})
	for _, token := range tokens {
		store := apitest.Connect(t, client.Config{Token: token.Secret}, server.GRPCAddress)
		for name, tested := range openInterfaces(t, store, server.GRPCAddress, server.URL, "Authorization", "Bearer "+token.Secret) {
			for _, key := range []string{"", "key"} {
				expected := dcb.CodePermissionDenied
				if token.Name == "both" || token.Name == "reader" && key == "" {
					expected = ""
				}
				_, err := tested.checkGuards(dcb.CheckRequest{IdempotencyKey: key})
				require.Equal(t, expected, dcb.GetCode(err), "%s, token %s, key %q", name, token.Name, key)
			}
		}
	}
}

func TestClientsWithoutCallsLearnARecentFenceToken(t *testing.T) {
	store := tagstoretest.Start(t)
	idle := store.Connect(t)
	result, err := store.Client.Append(t.Context(), *apitest.NewAppend(3))
	require.NoError(t, err)
	require.Equal(t, result.LastPosition, store.Connect(t).GetFenceToken().Position)
	require.Eventually(t, func() bool { return idle.GetFenceToken().Position == result.LastPosition }, time.Minute, time.Millisecond)

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+store.HTTPAddress+"/v1/head", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	var token dcb.FenceToken
	require.NoError(t, token.UnmarshalText([]byte(response.Header.Get(dcb.FenceTokenHeader))))
	require.Equal(t, result.LastPosition, token.Position)
}

func listReadAndAppendTokens() []api.Token {
	return []api.Token{
		{Name: "reader", Secret: "reader", Rights: api.RightRead},
		{Name: "writer", Secret: "writer", Rights: api.RightAppend},
		{Name: "both", Secret: "both", Rights: api.RightRead | api.RightAppend},
	}
}
