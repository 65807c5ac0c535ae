package node

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/client/projection"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// The secret of each token is a short name, followed by scopedSecretSuffix.
const (
	scopedSecretSuffix = "-0123456789abcdef"
	scopedTokens       = `
- {name: operator, secret: operator-0123456789abcdef, rights: admin}
- &sales
  name: sales
  secret: sales-0123456789abcdef
  rights: read,append
  read: {types: [Sold, Priced], tag-prefixes: ["show:", "customer:"]}
  append: {types: [Sold, Rewarded], tag-prefixes: ["show:", "customer:"]}
- {<<: *sales, name: north, secret: north-0123456789abcdef, namespace: north}
- {<<: *sales, name: south, secret: south-0123456789abcdef, namespace: south}
- {<<: *sales, secret: narrow-0123456789abcdef, read: {types: [Priced]}}
- {name: writer, secret: writer-0123456789abcdef, rights: append, append: {types: [Sold]}}
- {name: auditor, secret: auditor-0123456789abcdef, rights: "read,append", read: {types: [Sold, tagstore.ProjectionCheckpoint]}, append: all}
- {name: tagged, secret: tagged-0123456789abcdef, rights: read, read: {tag-prefixes: [t]}}
- {name: west, secret: west-0123456789abcdef, rights: "read,append", namespace: west}
`
)

type scopedNode struct {
	*Node
	t       *testing.T
	logPath string
}

func startScopedNode(t *testing.T) *scopedNode {
	n := &scopedNode{t: t, logPath: filepath.Join(t.TempDir(), "log")}
	logFile, err := os.Create(n.logPath)
	require.NoError(t, err)
	config := NewStandaloneConfig(t.TempDir())
	config.TokensFile, config.EnablePprof = writeFile(t, t.TempDir(), "tokens.yaml", scopedTokens), true
	config.Logger = slog.New(slog.NewTextHandler(logFile, nil))
	n.Node, err = StartStandalone(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(n.Stop(), logFile.Close())) })
	return n
}

func (n *scopedNode) connectAs(token string) *client.Client {
	store, err := client.Connect(n.t.Context(), client.Config{Endpoints: []string{n.Info().GRPCAddress}, Token: token + scopedSecretSuffix})
	require.NoError(n.t, err)
	n.t.Cleanup(func() { require.NoError(n.t, store.Close()) })
	return store
}

// openResponse is closed when the test ends.
type openResponse struct {
	StatusCode int
	Body       io.Reader
}

func (n *scopedNode) openRequest(token, method, path, body string) openResponse {
	request, err := http.NewRequestWithContext(n.t.Context(), method, "http://"+n.Info().HTTPAddress+path, strings.NewReader(body))
	require.NoError(n.t, err)
	request.Header.Set("Authorization", "Bearer "+token+scopedSecretSuffix)
	response, err := http.DefaultClient.Do(request)
	require.NoError(n.t, err)
	n.t.Cleanup(func() { _ = response.Body.Close() })
	return openResponse{response.StatusCode, response.Body}
}

func (n *scopedNode) sendPost(token, path, body string) string {
	content, err := io.ReadAll(n.openRequest(token, http.MethodPost, path, body).Body)
	require.NoError(n.t, err)
	return string(content)
}

// sendEverywhere returns the answer or the error of an operation from HTTP, an HTTP batch, a unary gRPC call and the Go client's pipeline.
func (n *scopedNode) sendEverywhere(token, operation, body string) []string {
	ctx, store := n.t.Context(), n.connectAs(token)
	connection, err := store.Connection(n.Info().GRPCAddress)
	require.NoError(n.t, err)
	unary, answers := tagstorev1.NewEventStoreClient(connection), []string{n.sendPost(token, "/v1/"+operation, body)}
	if operation != "key" {
		answers = append(answers, n.sendPost(token, "/v1/batch", fmt.Sprintf(`{%q: %s}`, operation, body)))
	}
	addAnswer := func(result any, err error) {
		answers = append(answers, fmt.Sprintf("%+v %v", result, tagstorev1.FromGRPCError(err)))
	}
	switch operation {
	case "append":
		request, err := jsonapi.DecodeAppendRequest([]byte(body))
		require.NoError(n.t, err)
		addAnswer(unary.Append(ctx, tagstorev1.FromAppendRequest(request)))
		addAnswer(store.Append(ctx, *request))
	case "check":
		request, err := jsonapi.DecodeCheckRequest([]byte(body))
		require.NoError(n.t, err)
		addAnswer(unary.Check(ctx, tagstorev1.FromAppendRequest(request.ToAppend()).ToCheck()))
		addAnswer(store.Check(ctx, *request))
	case "key":
		request, err := jsonapi.DecodeKeyRequest([]byte(body))
		require.NoError(n.t, err)
		addAnswer(unary.LookupKey(ctx, &tagstorev1.LookupKeyRequest{IdempotencyKey: request.IdempotencyKey}))
		addAnswer(store.LookupKey(ctx, *request))
	case "count":
		request, err := jsonapi.DecodeCountRequest([]byte(body))
		require.NoError(n.t, err)
		addAnswer(unary.Count(ctx, tagstorev1.FromCountRequest(request)))
		addAnswer(store.Count(ctx, *request))
	case "read":
		request, err := jsonapi.DecodeReadRequest([]byte(body))
		require.NoError(n.t, err)
		pages, err := unary.Read(ctx, tagstorev1.FromReadRequest(request))
		require.NoError(n.t, err)
		addAnswer(pages.Recv())
		page, err := unary.ReadPage(ctx, &tagstorev1.ReadPageRequest{Read: tagstorev1.FromReadRequest(request)})
		require.NoError(n.t, err)
		addAnswer(page.Recv())
		addAnswer(store.Read(ctx, *request))
		for update, err := range store.Subscribe(ctx, client.SubscribeRequest{Query: request.Query}) {
			addAnswer(update, err)
			break
		}
		line, _ := bufio.NewReader(n.openRequest(token, http.MethodPost, "/v1/subscribe", body).Body).ReadString('}')
		answers = append(answers, line)
	}
	return answers
}

func TestEveryEndpointHasARuleForScopedTokens(t *testing.T) {
	n := startScopedNode(t)
	connection, err := n.connectAs("north").Connection(n.Info().GRPCAddress)
	require.NoError(t, err)
	require.Subset(t, n.listEndpoints(), []string{"POST /v1/read", tagstorev1.Routing_Attach_FullMethodName})
	for _, endpoint := range n.listEndpoints() {
		isServed, isDeclared := api.GetScopeRule(endpoint)
		assert.True(t, isDeclared, "scopeRules in package api lacks %q", endpoint)
		if method, path, isHTTP := strings.Cut(endpoint, " "); !isServed && isHTTP {
			assert.Equal(t, http.StatusForbidden, n.openRequest("north", method, path, "{}").StatusCode, endpoint)
		} else if !isServed {
			err := connection.Invoke(t.Context(), endpoint, &tagstorev1.HeadRequest{}, &tagstorev1.HeadResponse{})
			assert.Equal(t, dcb.CodePermissionDenied, dcb.GetCode(tagstorev1.FromGRPCError(err)), endpoint)
		}
	}
}

func TestScopeAppliesToEveryInterface(t *testing.T) {
	const (
		sold    = `"events": [{"type": "Sold", "tags": ["show:1"]}]`
		inside  = `{"types": ["Sold"], "tags": ["show:1", "region:1"]}`
		outside = `{"types": ["Sold", "Registered"], "tags": ["show:1"]}`

		rewarded   = `"events": [{"type": "Sold", "tags": ["show:1"]}, {"type": "Rewarded", "tags": ["show:1"]}]`
		checkpoint = `"` + dcb.CheckpointType + `"`
		ownTag     = `"tags": ["tagstore.projection:p"]`
		northTag   = `"tags": ["tagstore.ns:north/tagstore.projection:p"]`
	)
	n := startScopedNode(t)
	for key, events := range map[string]string{
		"public": `{"type": "Priced", "tags": ["show:1", "region:1"]}`,
		"mixed":  `{"type": "Priced", "tags": ["show:1"]}, {"type": "Registered", "tags": ["customer:1"], "data": "private"}`,
		"reward": `{"type": "Rewarded", "tags": ["customer:1"]}`,
	} {
		require.Contains(t, n.sendPost("operator", "/v1/append", fmt.Sprintf(`{"events": [%s], "idempotencyKey": %q, "result": "%[2]s result"}`, events, key)), "firstPosition")
	}
	for _, call := range []struct{ token, operation, body, expectedError string }{
		{"sales", "append", `{` + sold + `, "limits": [{"item": ` + inside + `, "maxCount": 9}], "condition": {"failIfEventsMatch": {"items": [` + inside + `]}}}`, ""},
		{"sales", "append", `{"events": [{"type": "Sold", "tags": ["show:1"]}, {"type": "Priced", "tags": ["show:1"]}]}`, `append scope.*events\[1\] has the type`},
		{"sales", "append", `{"events": [{"type": "Sold", "tags": ["show:1", "region:1"]}]}`, `events\[0\] has the tag`},
		{"sales", "append", `{"events": [{"type": "Sold"}]}`, `events\[0\] has no tag`},
		{"sales", "append", `{` + sold + `, "condition": {"failIfEventsMatch": {"items": []}}}`, "matches every event"},
		{"sales", "append", `{` + sold + `, "condition": {"failIfEventsMatch": {"items": [` + outside + `]}}, "returnMissedEvents": true}`, `failIfEventsMatch.items\[0\] has the type`},
		{"sales", "append", `{` + sold + `, "limits": [{"item": ` + outside + `, "maxCount": 0}]}`, `limits\[0\].item has the type`},
		{"sales", "append", `{` + sold + `, "idempotencyKey": "public"}`, "idempotency_key_reused.*at positions"},
		{"sales", "append", `{` + sold + `, "idempotencyKey": "mixed"}`, "idempotency_key_reused.*withheld"},
		{"sales", "append", `{` + sold + `, "idempotencyKey": "tagstore.ns:north/a"}`, "has no namespace"},
		{"north", "append", `{` + sold + `, "idempotencyKey": "mixed"}`, ""},
		{"north", "append", `{` + sold + `, "idempotencyKey": "` + strings.Repeat("k", 238) + `"}`, "the maximum in namespace.*is 237"},
		{"north", "append", `{"events": [{"type": "tagstore.ProjectionCheckpoint"}]}`, "append scope"},
		{"sales", "append", `{` + rewarded + `, "idempotencyKey": "plain"}`, ""},
		{"sales", "append", `{` + rewarded + `, "commandHash": "1"}`, `read scope.*events\[1\] has the type.*namespace`},
		{"sales", "append", `{` + rewarded + `, "result": 1}`, `read scope.*events\[1\] has the type.*namespace`},
		{"sales", "append", `{` + rewarded + `, "isProvisional": true, "idempotencyKey": "run"}`, `read scope.*events\[1\] has the type.*namespace`},
		{"north", "append", `{` + rewarded + `, "commandHash": "1"}`, ""},
		{"west", "append", `{"events": [{"type": ` + checkpoint + `, ` + ownTag + `}]}`, ""},
		{"west", "append", `{"events": [{"type": ` + checkpoint + `, "tags": ["p"]}]}`, "the tag of a checkpoint is"},
		{"west", "append", `{` + sold + `, "condition": {"failIfEventsMatch": {"items": [{` + ownTag + `}]}}}`, "could match checkpoints"},
		{"west", "count", `{"items": [{"types": ["Sold", ` + checkpoint + `], ` + ownTag + `}]}`, "could match checkpoints"},
		{"west", "count", `{"items": [{"tags": ["show:1"]}, {"types": [` + checkpoint + `]}]}`, ""},
		{"auditor", "read", `{"query": {"items": [{"types": [` + checkpoint + `]}]}}`, "checkpoints of all namespaces"},
		{"auditor", "read", `{"query": {"items": [{"types": ["Sold", ` + checkpoint + `]}]}}`, "checkpoints of all namespaces"},
		{"auditor", "read", `{"query": {"items": [{"types": ["Sold", ` + checkpoint + `], ` + northTag + `}]}}`, "has no namespace"},
		{"auditor", "count", `{"items": [{"types": ["Sold"]}, {"types": ["Sold", ` + checkpoint + `], ` + ownTag + `}]}`, ""},
		{"tagged", "read", `{"query": {"items": [{` + northTag + `}]}}`, "has no namespace"},
		{"writer", "append", `{` + sold + `, "result": 1}`, ""},
		{"writer", "append", `{` + sold + `}`, ""},
		{"writer", "append", `{` + sold + `, "limits": [{"item": ` + inside + `, "maxCount": 0}]}`, "requires the read right"},
		{"sales", "check", `{"limits": [{"item": ` + inside + `, "maxCount": 9}], "idempotencyKey": "public"}`, ""},
		{"sales", "check", `{"limits": [{"item": ` + outside + `, "maxCount": 0}]}`, `limits\[0\].item has the type`},
		{"sales", "check", `{"condition": {"failIfEventsMatch": {"items": [{"tags": ["customer:1"]}]}}}`, "has no types"},
		{"sales", "check", `{"idempotencyKey": "mixed"}`, "read scope.*the append of idempotencyKey"},
		{"south", "check", `{"idempotencyKey": "mixed"}`, ""},
		{"sales", "key", `{"idempotencyKey": "public"}`, ""},
		{"sales", "key", `{"idempotencyKey": "mixed"}`, "the append of idempotencyKey"},
		{"sales", "key", `{"idempotencyKey": "reward"}`, "the append of idempotencyKey"},
		{"south", "key", `{"idempotencyKey": "mixed"}`, ""},
		{"sales", "count", `{"items": [` + inside + `]}`, ""},
		{"sales", "count", `{"items": [` + inside + `, ` + outside + `]}`, `: items\[1\] has the type`},
		{"sales", "read", `{"query": {"items": [{"types": ["Priced"], "tags": ["show:1"]}], "includesErasures": true}}`, ""},
		{"sales", "read", `{}`, "matches every event"},
		{"sales", "read", `{"query": {"items": [{"types": ["Sold"], "tags": ["region:1"]}]}}`, "has no tag that starts with"},
		{"sales", "read", `{"query": {"items": [{"tags": ["customer:1"]}]}}`, "has no types"},
		{"north", "read", `{"query": {"items": [{"types": ["tagstore.ProjectionCheckpoint"]}]}}`, "read scope"},
	} {
		for index, answer := range n.sendEverywhere(call.token, call.operation, call.body) {
			description := fmt.Sprintf("interface %d, %+v", index, call)
			assert.NotRegexp(t, "private|(mixed|reward) result", answer, description)
			if call.expectedError == "" {
				assert.NotRegexp(t, `"error"|denied|reused|invalid|unavailable|unknown`, answer, description)
			} else {
				assert.Regexp(t, call.expectedError, answer, description)
			}
		}
	}
	for token, isCommitted := range map[string]bool{"north": true, "south": false} {
		result, err := n.connectAs(token).Check(t.Context(), dcb.CheckRequest{IdempotencyKey: "mixed"})
		require.NoError(t, err)
		require.Equal(t, isCommitted, result.Key.Committed, token)
		require.Empty(t, result.Key.Receipt.Result, token)
	}
}

func TestReadByTimeStaysWithinTheScope(t *testing.T) {
	n := startScopedNode(t)
	n.sendPost("operator", "/v1/append", `{"events": [{"type": "Registered", "tags": ["customer:1"], "data": "private"}, {"type": "Sold", "tags": ["show:1"]}]}`)
	const since = `"since": "2020-01-01T00:00:00Z"`
	answer := n.sendPost("sales", "/v1/read", `{"query": {"items": [{"types": ["Sold"], "tags": ["show:1"]}]}, `+since+`}`)
	require.Contains(t, answer, `"position":2,"type":"Sold"`)
	require.NotContains(t, answer, "private")
	require.Contains(t, n.sendPost("sales", "/v1/read", `{`+since+`}`), "permission_denied")
	require.Contains(t, n.sendPost("writer", "/v1/range", `{`+since+`}`), "permission_denied")
	_, err := n.connectAs("sales").Read(t.Context(), dcb.ReadRequest{Times: dcb.TimeRange{Since: time.Unix(1, 0)}})
	require.Equal(t, dcb.CodePermissionDenied, dcb.GetCode(err))
	_, err = n.connectAs("writer").FindRange(t.Context(), dcb.TimeRange{})
	require.Equal(t, dcb.CodePermissionDenied, dcb.GetCode(err))
}

func TestErasureNoticesStayWithinTheScope(t *testing.T) {
	n := startScopedNode(t)
	n.sendPost("operator", "/v1/append", `{"events": [{"type": "Registered", "tags": ["customer:1"]}, {"type": "Sold", "tags": ["customer:1"]}]}`)
	require.Contains(t, n.sendPost("operator", "/v1/erase", `{"query": {"items": [{"tags": ["customer:1"]}]}, "confirm": true}`), `"eventCount":2`)
	answer := n.sendPost("sales", "/v1/read", `{"query": {"items": [{"types": ["Sold"], "tags": ["customer:1"]}], "includesErasures": true}}`)
	require.Equal(t, 1, strings.Count(answer, dcb.ErasureType), answer)
	require.NotContains(t, answer, "Registered")
}

// Notes and workers hold what a token has read, so an equal name must not give access to them.
func TestTokensWithOneNameAndDifferentScopesShareNoState(t *testing.T) {
	n := startScopedNode(t)
	acquireLock := func(token string, request *tagstorev1.AcquireLockRequest, note []byte) *tagstorev1.PipelineResult {
		connection, err := n.connectAs(token).Connection(n.Info().GRPCAddress)
		require.NoError(t, err)
		stream, err := tagstorev1.NewEventStoreClient(connection).Pipeline(t.Context())
		require.NoError(t, err)
		require.NoError(t, stream.Send(&tagstorev1.PipelineRequest{Calls: []*tagstorev1.PipelineCall{{Id: 1, AcquireLock: request}}}))
		for {
			response, err := stream.Recv()
			if require.NoError(t, err); len(response.Results) > 0 {
				release := &tagstorev1.ReleaseLockRequest{ChainId: request.ChainId, Tag: request.Tag, Note: note, NotePosition: 1}
				require.NoError(t, stream.Send(&tagstorev1.PipelineRequest{Calls: []*tagstorev1.PipelineCall{{Id: 2, ReleaseLock: release}}}))
				return response.Results[0]
			}
		}
	}
	n.sendPost("operator", "/v1/append", `{"events": [{"type": "Priced", "tags": ["show:1"]}, {"type": "Registered", "tags": ["show:1"]}, {"type": "Other"}]}`)
	newRequest := func(chainID uint64, types ...string) *tagstorev1.AcquireLockRequest {
		return &tagstorev1.AcquireLockRequest{ChainId: chainID, Tag: "show:1", Types: types, NoteFormat: 1, ReturnMissedEvents: true}
	}
	require.Contains(t, acquireLock("sales", newRequest(1), nil).Error.GetMessage(), "the lock has no types")
	for token, tag := range map[string]string{"auditor": "tagstore.ns:north/tagstore.projection:p", "west": "tagstore.projection:p"} {
		request := newRequest(1, dcb.CheckpointType)
		request.Tag = tag
		require.Contains(t, acquireLock(token, request, nil).Error.GetMessage(), "the lock has the tag", token)
	}
	first := acquireLock("sales", newRequest(2, "Priced"), []byte("state"))
	require.Len(t, first.Read.GetEvents(), 1)
	require.Equal(t, first.AcquireLock.Position, first.AcquireLock.ChangedAt, "the grant must not locate the event of type Registered")
	require.Equal(t, "state", string(acquireLock("sales", newRequest(3, "Priced"), []byte("state")).AcquireLock.Note))
	require.Empty(t, acquireLock("narrow", newRequest(4, "Priced"), nil).AcquireLock.Note)

	session := bufio.NewReader(n.openRequest("sales", http.MethodPost, "/v1/workers", `{"decider": "buy", "version": "1", "folds": {"users": {"types": ["Registered"]}}}`).Body)
	readField := func(name string) string {
		for pattern := regexp.MustCompile(`"` + name + `":"?([^",}]+)`); ; {
			line, err := session.ReadString('\n')
			if require.NoError(t, err); pattern.MatchString(line) {
				return pattern.FindStringSubmatch(line)[1]
			}
		}
	}
	path := "/v1/workers/" + readField("workerId")
	require.Contains(t, n.sendPost("narrow", "/v1/deciders/buy", `{"command": 1}`), "no worker has registered")
	require.Contains(t, n.sendPost("narrow", path+"/commands", `{"command": 1}`), "is not registered")
	var worker sync.WaitGroup
	worker.Go(func() {
		n.sendPost("sales", path+"/tasks/"+readField("taskId"), `{"items": [{"fold": "users", "tags": ["customer:1"]}]}`)
	})
	defer worker.Wait()
	require.Regexp(t, "permission_denied.*read scope", n.sendPost("sales", "/v1/deciders/buy", `{"command": 1}`))
}

func newSaleDecider(usesTotal bool, readType, appendedType string) decide.Decider[string, string] {
	const capacity = 20
	total, fold := decide.NewTotal(readType), decide.NewFold(func(count int, _ *dcb.Event) int { return count + 1 }, readType)
	return decide.Decider[string, string]{
		Name: fmt.Sprint(usesTotal, readType, appendedType),
		Query: func(show string) []decide.Item {
			if usesTotal {
				return []decide.Item{total.Select(show)}
			}
			return []decide.Item{fold.Select(show)}
		},
		Decide: func(show string, states []decide.State) ([]dcb.Event, string, error) {
			if usesTotal && total.Exceeds(states[0], capacity-1) || !usesTotal && fold.Get(states[0]) >= capacity {
				return nil, "sold out", nil
			}
			return []dcb.Event{{Type: appendedType, Tags: []string{show}}}, "sold", nil
		},
	}
}

func TestDecideWorksWithinAScope(t *testing.T) {
	n := startScopedNode(t)
	for _, token := range []string{"sales", "north"} {
		for _, usesTotal := range []bool{true, false} {
			registerDecider := func(readType, appendedType string) *decide.Handle[string, string] {
				handle, err := decide.Register(n.connectAs(token), newSaleDecider(usesTotal, readType, appendedType), decide.Options{})
				require.NoError(t, err)
				t.Cleanup(handle.Close)
				return handle
			}
			show, handles := fmt.Sprint("show:", token, usesTotal), []*decide.Handle[string, string]{registerDecider("Sold", "Sold"), registerDecider("Sold", "Sold")}
			results := make([]string, 30)
			var callers sync.WaitGroup
			for index := range results {
				callers.Go(func() {
					first, err := handles[index%2].DecideWithKey(t.Context(), fmt.Sprint(show, index), show)
					assert.NoError(t, err)
					repeated, err := handles[1-index%2].DecideWithKey(t.Context(), fmt.Sprint(show, index), show)
					assert.NoError(t, err)
					assert.Equal(t, first.FirstPosition, repeated.FirstPosition)
					results[index] = repeated.Result
				})
			}
			callers.Wait()
			require.Equal(t, 10, strings.Count(strings.Join(results, ","), "sold out"), show)
			for expected, types := range map[string][2]string{"read scope": {"Registered", "Sold"}, "append scope": {"Priced", "Refunded"}} {
				_, err := registerDecider(types[0], types[1]).Decide(t.Context(), show)
				require.Equal(t, dcb.CodePermissionDenied, dcb.GetCode(err), err)
				require.ErrorContains(t, err, expected)
			}
		}
	}
}

// Decide cannot settle a repeated key whose append is hidden, so it must not commit one.
func TestDecideNeedsANamespaceForUnreadableEvents(t *testing.T) {
	n := startScopedNode(t)
	for _, token := range []string{"sales", "north"} {
		for _, usesTotal := range []bool{true, false} {
			handle, err := decide.Register(n.connectAs(token), newSaleDecider(usesTotal, "Sold", "Rewarded"), decide.Options{})
			require.NoError(t, err)
			t.Cleanup(handle.Close)
			for range 2 {
				outcome, err := handle.DecideWithKey(t.Context(), fmt.Sprint(usesTotal), "show:1")
				if token == "north" {
					require.NoError(t, err)
					require.True(t, outcome.Committed)
				} else {
					require.Equal(t, dcb.CodePermissionDenied, dcb.GetCode(err), err)
					require.ErrorContains(t, err, "give the token a namespace")
				}
			}
		}
	}
	require.Contains(t, n.sendPost("operator", "/v1/count", `{"items": [{"types": ["Rewarded"]}]}`), `"count":2`)
}

func TestNamespacesSeparateCheckpoints(t *testing.T) {
	n := startScopedNode(t)
	n.sendPost("operator", "/v1/append", `{"events": [{"type": "Sold", "tags": ["show:1"]}]}`)
	newProjection := func(readType string, group *dcb.Group) projection.Projection {
		return projection.Projection{
			Name: "rewards", Query: dcb.Query{Items: []dcb.QueryItem{{Types: []string{readType}, Tags: []string{"show:1"}}}}, Group: group,
			Handle: func(_ context.Context, event dcb.SequencedEvent) ([]dcb.Event, error) {
				return []dcb.Event{{Type: "Rewarded", Tags: event.Tags}}, nil
			},
		}
	}
	for token, group := range map[string]*dcb.Group{"operator": nil, "north": nil, "south": {TagPrefix: "show:", MemberCount: 1}} {
		store := n.connectAs(token)
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- projection.Run(ctx, store, newProjection("Sold", group)) }()
		require.Eventually(t, func() bool {
			position, _ := projection.GetMemberCheckpoint(ctx, store, "rewards", group)
			return position > 0
		}, testTimeout, testPollInterval)
		cancel()
		require.ErrorIs(t, <-ended, context.Canceled)
	}
	require.Contains(t, n.sendPost("operator", "/v1/count", `{"items": [{"types": ["Rewarded"]}]}`), `"count":3`)
	require.ErrorContains(t, projection.Run(t.Context(), n.connectAs("sales"), newProjection("Sold", nil)), "give the token a namespace")
	require.ErrorContains(t, projection.Run(t.Context(), n.connectAs("north"), newProjection("Registered", nil)), `has the type "Registered"`)
}

func TestReloadAppliesAScopeToOpenStreams(t *testing.T) {
	n := startScopedNode(t)
	reloadTokens := func(old, replacement string) {
		require.NoError(t, os.WriteFile(n.config.TokensFile, []byte(strings.Replace(scopedTokens, old, replacement, 1)), 0o600))
		n.ReloadCredentials()
	}
	reloadTokens("namespace: north", "namespace: east")
	require.ErrorContains(t, n.credentials.tokensError, "give it a new secret")

	query := dcb.Query{Items: []dcb.QueryItem{{Types: []string{"Priced"}, Tags: []string{"show:1"}}}}
	stream := n.openRequest("sales", http.MethodPost, "/v1/subscribe", `{"query": {"items": [{"types": ["Priced"], "tags": ["show:1"]}]}}`)
	require.Equal(t, http.StatusOK, stream.StatusCode)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var failure error
	for _, err := range n.connectAs("sales").Subscribe(ctx, client.SubscribeRequest{Query: query}) {
		failure = cmp.Or(failure, err)
		reloadTokens("[Sold, Priced]", "[Sold]")
	}
	require.Equal(t, dcb.CodePermissionDenied, dcb.GetCode(failure), failure)
	_, err := io.ReadAll(stream.Body)
	require.Error(t, err)
}

func TestDenialsAndAdminActionsAreLogged(t *testing.T) {
	const denialCount = 500
	n := startScopedNode(t)
	n.sendPost("sales", "/v1/batch", strings.Repeat(`{"count": {"items": [{"types": ["A\nlevel=INFO"]}]}}`+"\n", denialCount))
	n.sendPost("north", "/v1/erase", "{}")
	n.sendPost("operator", "/v1/erase", `{"query": {"items": [{"tags": ["customer:7"]}]}, "confirm": true}`)
	n.sendPost("unknown", "/v1/read", "{}")
	n.sendPost("operator", "/v1/admin/drain", `{"node": "absent.invalid:7402"}`)
	content, err := os.ReadFile(n.logPath)
	require.NoError(t, err)
	log := string(content)
	require.Regexp(t, `msg="denied a call" token=sales reason=.*has the type`, log)
	require.Less(t, strings.Count(log, "token=sales"), denialCount)
	require.Regexp(t, `msg="denied a call" token=north endpoint="POST /v1/erase"`, log)
	require.Regexp(t, `msg="denied a call" token="" endpoint="POST /v1/read"`, log)
	require.Regexp(t, `msg="admin action" token=operator action=/v1/admin/drain request=.*absent.invalid`, log)
	require.Regexp(t, `msg="admin action" token=operator action=erase request=.*customer:7.* outcome=ok`, log)
	require.NotContains(t, log, "\nlevel=INFO")
	require.NotContains(t, log, scopedSecretSuffix)
}
