package breadth

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	goInterface   = "Go client"
	grpcInterface = "plain gRPC"
	httpInterface = "HTTP"

	// defaultConcurrency is the number of small requests in flight.
	defaultConcurrency = 256
)

var interfaceNames = []string{goInterface, grpcInterface, httpInterface}

// eventVisitor receives the events of a read in order. An error ends the read.
type eventVisitor func(*dcb.SequencedEvent) error

// store is one of the public interfaces.
type store interface {
	Append(context.Context, dcb.AppendRequest) (dcb.AppendResult, error)
	readEvents(context.Context, dcb.ReadRequest, eventVisitor) error
}

// connectInterfaces returns, by name, the interfaces of the gateway that connected uses.
func connectInterfaces(ctx context.Context, connected *client.Client, config client.Config) (map[string]store, error) {
	status, err := connected.Status(ctx)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(status.Nodes, func(node dcb.NodeStatus) bool { return node.PeerAddress == status.Node })
	if index < 0 {
		return nil, fmt.Errorf("gateway %s is not a member of the cluster", status.Node)
	}
	connection, err := connected.Connection(status.Nodes[index].GRPCAddress)
	if err != nil {
		return nil, err
	}
	scheme := "http://"
	if config.TLS != nil {
		scheme = "https://"
	}
	transport := &http.Transport{TLSClientConfig: config.TLS.Clone(), MaxIdleConnsPerHost: defaultConcurrency}
	return map[string]store{
		goInterface:   goStore{connected},
		grpcInterface: grpcStore{tagstorev1.NewEventStoreClient(connection)},
		httpInterface: httpStore{client: &http.Client{Transport: transport}, baseURL: scheme + status.Nodes[index].HTTPAddress, token: config.Token},
	}, nil
}

func visitEvents(events []dcb.SequencedEvent, visit eventVisitor) error {
	for index := range events {
		if err := visit(&events[index]); err != nil {
			return err
		}
	}
	return nil
}

type goStore struct{ *client.Client }

func (g goStore) readEvents(ctx context.Context, request dcb.ReadRequest, visit eventVisitor) error {
	for page, err := range g.ReadPages(ctx, request) {
		if err == nil {
			err = visitEvents(page.Events, visit)
		}
		if err != nil {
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

func (g grpcStore) readEvents(ctx context.Context, request dcb.ReadRequest, visit eventVisitor) error {
	stream, err := g.service.Read(ctx, tagstorev1.FromReadRequest(&request))
	for err == nil {
		var page *tagstorev1.ReadResponse
		if page, err = stream.Recv(); err == nil {
			err = visitEvents(page.ToDCB().Events, visit)
		} else if errors.Is(err, io.EOF) {
			return nil
		}
	}
	return err
}

type httpStore struct {
	client         *http.Client
	baseURL, token string
}

func (h httpStore) Append(ctx context.Context, request dcb.AppendRequest) (result dcb.AppendResult, err error) {
	events := make([]jsonapi.Event, len(request.Events))
	for index, event := range request.Events {
		events[index] = jsonapi.Event{Type: event.Type, Tags: event.Tags, Data: event.Data}
	}
	body := map[string]any{"events": events}
	if condition := request.Condition; condition != nil {
		body["condition"] = map[string]any{"failIfEventsMatch": condition.FailIfEventsMatch, "after": condition.After}
	}
	err = h.postJSON(ctx, "/v1/append", body, &result)
	return result, err
}

func (h httpStore) readEvents(ctx context.Context, request dcb.ReadRequest, visit eventVisitor) error {
	body := map[string]any{"query": request.Query, "after": request.After, "before": request.Before, "backwards": request.Backwards, "limit": request.Limit}
	return h.postJSON(ctx, "/v1/read", body, &struct {
		Events eventVisitor `json:"events"`
	}{visit})
}

// UnmarshalJSONFrom visits an array of events without holding it in memory.
func (visit eventVisitor) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	_, err := decoder.ReadToken()
	for err == nil && decoder.PeekKind() != ']' {
		var event jsonapi.SequencedEvent
		if err = json.UnmarshalDecode(decoder, &event); err == nil {
			err = visit(&dcb.SequencedEvent{Event: dcb.Event{Type: event.Type, Tags: event.Tags, Data: event.Data}, Position: event.Position})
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
	return &dcb.Error{Code: refusal.Error.Code, Message: refusal.Error.Message, Position: refusal.Error.Position}
}
