// Package plain calls a gateway as a program without a client library does: one unary gRPC or HTTP call per request.
package plain

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// maxConnectionCount bounds the HTTP connections of one store.
const maxConnectionCount = 256

// EventVisitor receives the events of a read in order. An error ends the read.
type EventVisitor func(*dcb.SequencedEvent) error

// Store is one of the public interfaces.
type Store interface {
	Append(context.Context, dcb.AppendRequest) (dcb.AppendResult, error)
	// ReadEvents returns the position of the read.
	ReadEvents(context.Context, dcb.ReadRequest, EventVisitor) (uint64, error)
}

// ConnectStores returns the interfaces of the gateway that connected uses.
func ConnectStores(ctx context.Context, connected *client.Client, config client.Config) (overGRPC, overHTTP Store, err error) {
	status, err := connected.Status(ctx)
	if err != nil {
		return nil, nil, err
	}
	index := slices.IndexFunc(status.Nodes, func(node dcb.NodeStatus) bool { return node.PeerAddress == status.Node })
	if index < 0 {
		return nil, nil, fmt.Errorf("gateway %s is not a member of the cluster", status.Node)
	}
	connection, err := connected.Connection(status.Nodes[index].GRPCAddress)
	if err != nil {
		return nil, nil, err
	}
	scheme := "http://"
	if config.TLS != nil {
		scheme = "https://"
	}
	transport := &http.Transport{TLSClientConfig: config.TLS.Clone(), MaxIdleConnsPerHost: maxConnectionCount, MaxConnsPerHost: maxConnectionCount}
	overHTTP = httpStore{client: &http.Client{Transport: transport}, baseURL: scheme + status.Nodes[index].HTTPAddress, token: config.Token, clusterID: status.ClusterID}
	return grpcStore{tagstorev1.NewEventStoreClient(connection)}, overHTTP, nil
}

// VisitEvents calls visit for each of events, until it fails.
func VisitEvents(events []dcb.SequencedEvent, visit EventVisitor) error {
	for index := range events {
		if err := visit(&events[index]); err != nil {
			return err
		}
	}
	return nil
}

// grpcStore makes one gRPC call per request.
type grpcStore struct{ service tagstorev1.EventStoreClient }

func (g grpcStore) Append(ctx context.Context, request dcb.AppendRequest) (dcb.AppendResult, error) {
	response, err := g.service.Append(ctx, tagstorev1.FromAppendRequest(&request))
	return response.ToDCB(), tagstorev1.FromGRPCError(err)
}

func (g grpcStore) ReadEvents(ctx context.Context, request dcb.ReadRequest, visit EventVisitor) (position uint64, err error) {
	stream, err := g.service.Read(ctx, tagstorev1.FromReadRequest(&request))
	for err == nil {
		var page *tagstorev1.ReadResponse
		if page, err = stream.Recv(); err == nil {
			position, err = page.Position, VisitEvents(page.ToDCB().Events, visit)
		} else if errors.Is(err, io.EOF) {
			return position, nil
		} else {
			err = tagstorev1.FromGRPCError(err)
		}
	}
	return 0, err
}

type httpStore struct {
	client                    *http.Client
	baseURL, token, clusterID string
}

func (h httpStore) Append(ctx context.Context, request dcb.AppendRequest) (result dcb.AppendResult, err error) {
	events := make([]jsonapi.Event, len(request.Events))
	for index, event := range request.Events {
		events[index] = jsonapi.Event{Type: event.Type, Tags: event.Tags, Data: event.Data, Quantity: event.Quantity}
	}
	body := map[string]any{"events": events}
	if request.IdempotencyKey != "" {
		body["idempotencyKey"] = request.IdempotencyKey
	}
	if condition := request.Condition; condition != nil {
		body["condition"] = map[string]any{"failIfEventsMatch": condition.FailIfEventsMatch, "after": condition.After}
	}
	err = h.postJSON(ctx, "/v1/append", body, &result)
	return result, err
}

func (h httpStore) ReadEvents(ctx context.Context, request dcb.ReadRequest, visit EventVisitor) (uint64, error) {
	if len(request.ItemAfter) > 0 {
		request.After = max(request.After, slices.Min(request.ItemAfter)) // HTTP has no position per item.
	}
	body := map[string]any{"query": request.Query, "after": request.After, "before": request.Before, "backwards": request.Backwards, "limit": request.Limit}
	result := struct {
		Events   EventVisitor `json:"events"`
		Position uint64       `json:"position"`
	}{Events: visit}
	err := h.postJSON(ctx, "/v1/read", body, &result)
	return result.Position, err
}

// UnmarshalJSONFrom visits an array of events without holding it in memory.
func (visit EventVisitor) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	_, err := decoder.ReadToken()
	for err == nil && decoder.PeekKind() != ']' {
		var event jsonapi.SequencedEvent
		if err = json.UnmarshalDecode(decoder, &event); err == nil {
			err = visit(&dcb.SequencedEvent{Event: dcb.Event{Type: event.Type, Tags: event.Tags, Data: event.Data, Quantity: event.Quantity}, Position: event.Position})
		}
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	return err
}

func (h httpStore) postJSON(ctx context.Context, path string, body, result any) error {
	encoded, err := jsonapi.Encode(body)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, h.baseURL+path, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+h.token)
	request.Header.Set(dcb.ClusterIDHeader, h.clusterID)
	response, err := h.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return json.UnmarshalRead(response.Body, result)
	}
	var refusal jsonapi.ErrorResponse
	if err := json.UnmarshalRead(response.Body, &refusal); err != nil {
		return fmt.Errorf("POST %s: %s: %w", path, response.Status, err)
	}
	retryAfter := time.Duration(refusal.Error.RetryAfterMilliseconds * float64(time.Millisecond))
	return &dcb.Error{Code: refusal.Error.Code, Message: refusal.Error.Message, Position: refusal.Error.Position, RetryAfter: retryAfter}
}
