package tagstorev1

import (
	"cmp"
	"encoding/json"
	"time"

	"google.golang.org/protobuf/types/known/structpb"

	"github.com/wildgate/tagstore/dcb"
)

// messageList is reusable memory for a repeated message field.
type messageList[Message any] []*Message

// fillMessages converts values into list, which grows with two allocations, whatever their number.
func fillMessages[Value, Message any](list *messageList[Message], values []Value, fill func(*Message, *Value)) []*Message {
	if len(*list) < len(values) {
		messages := make([]Message, len(values))
		*list = make([]*Message, len(values))
		for i := range messages {
			(*list)[i] = &messages[i]
		}
	}
	for i := range values {
		fill((*list)[i], &values[i])
	}
	return (*list)[:len(values)]
}

func buildMessages[Value, Message any](values []Value, fill func(*Message, *Value)) []*Message {
	return fillMessages(new(messageList[Message]), values, fill)
}

func buildValues[Message, Value any](messages []*Message, convert func(*Message) Value) []Value {
	if len(messages) == 0 {
		return nil
	}
	values := make([]Value, len(messages))
	for i, message := range messages {
		values[i] = convert(message)
	}
	return values
}

func fillEvent(m *Event, event *dcb.Event) {
	m.Type, m.Tags, m.Data, m.Metadata, m.Quantity, m.Erased = event.Type, event.Tags, event.Data, event.Metadata, event.Quantity, event.Erased
	m.Ordinary = event.Ordinary
}

// ToDCB converts the message.
func (m *Event) ToDCB() dcb.Event {
	if m == nil {
		return dcb.Event{}
	}
	return dcb.Event{Type: m.Type, Tags: m.Tags, Data: m.Data, Metadata: m.Metadata, Quantity: m.Quantity, Erased: m.Erased, Ordinary: m.Ordinary}
}

// FromSequencedEvents converts events to messages.
func FromSequencedEvents(events []dcb.SequencedEvent) []*SequencedEvent {
	unused := make([]Event, len(events))
	return buildMessages(events, func(m *SequencedEvent, event *dcb.SequencedEvent) {
		m.HistoryId = getChangedHistoryID(events, len(events)-len(unused))
		m.Event, unused = &unused[0], unused[1:]
		fillEvent(m.Event, &event.Event)
		m.Position, m.TimestampUnixNanos, m.IndexInAppend = event.Position, event.Timestamp.UnixNano(), event.IndexInAppend
	})
}

// ToSequencedEvents converts messages to events.
func ToSequencedEvents(messages []*SequencedEvent) []dcb.SequencedEvent {
	historyID := ""
	return buildValues(messages, func(m *SequencedEvent) dcb.SequencedEvent {
		historyID = cmp.Or(m.HistoryId, historyID)
		return dcb.SequencedEvent{
			Event: m.Event.ToDCB(), Position: m.Position, Timestamp: time.Unix(0, m.TimestampUnixNanos).UTC(), IndexInAppend: m.IndexInAppend, HistoryID: historyID,
		}
	})
}

func fillQueryItem(m *QueryItem, item *dcb.QueryItem) { m.Types, m.Tags = item.Types, item.Tags }

// ToDCB converts the message.
func (m *QueryItem) ToDCB() dcb.QueryItem {
	return dcb.QueryItem{Types: m.GetTypes(), Tags: m.GetTags()}
}

// FromQuery converts query to a message.
func FromQuery(query dcb.Query) *Query {
	return &Query{Items: buildMessages(query.Items, fillQueryItem), IncludesErasures: query.IncludesErasures}
}

// ToDCB converts the message. A nil message matches every event.
func (m *Query) ToDCB() dcb.Query {
	return dcb.Query{Items: buildValues(m.GetItems(), (*QueryItem).ToDCB), IncludesErasures: m.GetIncludesErasures()}
}

func fillLimit(m *Limit, limit *dcb.Limit) {
	if m.Item == nil {
		m.Item = new(QueryItem)
	}
	fillQueryItem(m.Item, &limit.Item)
	m.ClusterId, m.MinCount, m.FencesKey = limit.ClusterID, limit.MinCount, limit.FencesKey
	m.After, m.MaxCount, m.MaxQuantity, m.MinQuantity = limit.After, limit.MaxCount, limit.MaxQuantity, limit.MinQuantity
}

// ToDCB converts the message.
func (m *Limit) ToDCB() dcb.Limit {
	return dcb.Limit{
		Item: m.Item.ToDCB(), After: m.After, ClusterID: m.ClusterId, MaxCount: m.MaxCount, MinCount: m.MinCount, MaxQuantity: m.MaxQuantity, MinQuantity: m.MinQuantity,
		FencesKey: m.FencesKey,
	}
}

// FromAppendRequest converts request to a message.
func FromAppendRequest(request *dcb.AppendRequest) *AppendRequest {
	return new(AppendBuffer).Convert(request)
}

// AppendBuffer converts appends without allocating. The zero value is ready to use.
type AppendBuffer struct {
	message    AppendRequest
	condition  AppendCondition
	query      Query
	chain      ChainLink
	fenceToken FenceToken
	events     messageList[Event]
	items      messageList[QueryItem]
	limits     messageList[Limit]
}

// Convert returns request as a message, which is valid until the next call.
func (b *AppendBuffer) Convert(request *dcb.AppendRequest) *AppendRequest {
	b.message = AppendRequest{
		Events:             fillMessages(&b.events, request.Events, fillEvent),
		Limits:             fillMessages(&b.limits, request.Limits, fillLimit),
		IdempotencyKey:     request.IdempotencyKey,
		CallId:             request.CallID,
		CallScope:          request.CallScope,
		ReturnMissedEvents: request.ReturnMissedEvents,
		Result:             request.Receipt.Result,
		CommandHash:        request.Receipt.CommandHash,
		FenceToken:         b.fenceToken.SetToken(request.FenceToken),
		IsNewKey:           request.IsNewKey,
		IsProvisional:      request.IsProvisional,
	}
	if condition := request.Condition; condition != nil {
		b.query.Items, b.query.IncludesErasures = fillMessages(&b.items, condition.FailIfEventsMatch.Items, fillQueryItem), condition.FailIfEventsMatch.IncludesErasures
		b.condition = AppendCondition{FailIfEventsMatch: &b.query, After: condition.After, ItemAfter: condition.ItemAfter, ClusterId: condition.ClusterID}
		b.message.Condition = &b.condition
		if chain := condition.Chain; chain != nil {
			b.chain = ChainLink{Id: chain.ID, Index: chain.Index, DependsOn: chain.DependsOn, SeenCounts: chain.SeenCounts, HandoffIds: chain.HandoffIDs, Follows: chain.Follows}
			b.condition.Chain = &b.chain
		}
	}
	return &b.message
}

// SetFenceToken replaces the token of the last message.
func (b *AppendBuffer) SetFenceToken(token dcb.FenceToken) {
	b.message.FenceToken = b.fenceToken.SetToken(token)
}

// ToDCB converts the message. It fails for a condition without a query, which
// package dcb cannot represent.
func (m *AppendRequest) ToDCB() (*dcb.AppendRequest, error) {
	request := &dcb.AppendRequest{
		Events:             buildValues(m.Events, (*Event).ToDCB),
		Limits:             buildValues(m.Limits, (*Limit).ToDCB),
		IdempotencyKey:     m.IdempotencyKey,
		CallID:             m.CallId,
		CallScope:          m.CallScope,
		ReturnMissedEvents: m.ReturnMissedEvents,
		Receipt:            dcb.Receipt{Result: m.Result, CommandHash: m.CommandHash},
		FenceToken:         m.FenceToken.ToDCB(),
		IsNewKey:           m.IsNewKey,
		IsProvisional:      m.IsProvisional,
	}
	if condition := m.Condition; condition != nil {
		if condition.FailIfEventsMatch == nil {
			return nil, dcb.NewMissingQueryError()
		}
		request.Condition = &dcb.AppendCondition{FailIfEventsMatch: condition.FailIfEventsMatch.ToDCB(), After: condition.After, ItemAfter: condition.ItemAfter, ClusterID: condition.ClusterId}
		if chain := condition.Chain; chain != nil {
			request.Condition.Chain = &dcb.ChainLink{
				ID: chain.Id, Index: chain.Index, DependsOn: chain.DependsOn, SeenCounts: chain.SeenCounts, HandoffIDs: chain.HandoffIds, Follows: chain.Follows,
			}
		}
	}
	return request, nil
}

// FromAppendResult converts result to a message.
func FromAppendResult(result dcb.AppendResult) *AppendResponse {
	return new(AppendResponse).SetResult(result)
}

// SetResult converts result into the message, and returns the message.
func (m *AppendResponse) SetResult(result dcb.AppendResult) *AppendResponse {
	m.FirstPosition, m.LastPosition, m.Duplicate = result.FirstPosition, result.LastPosition, result.Duplicate
	return m
}

// ToDCB converts the message.
func (m *AppendResponse) ToDCB() dcb.AppendResult {
	return dcb.AppendResult{FirstPosition: m.GetFirstPosition(), LastPosition: m.GetLastPosition(), Duplicate: m.GetDuplicate()}
}

func fromGroup(group *dcb.Group) *Group {
	if group == nil {
		return nil
	}
	return &Group{TagPrefix: group.TagPrefix, MemberCount: group.MemberCount, MemberIndex: group.MemberIndex}
}

// ToDCB converts the message, which may be nil.
func (m *Group) ToDCB() *dcb.Group {
	if m == nil {
		return nil
	}
	return &dcb.Group{TagPrefix: m.TagPrefix, MemberCount: m.MemberCount, MemberIndex: m.MemberIndex}
}

// FromReadRequest converts request to a message.
func FromReadRequest(request *dcb.ReadRequest) *ReadRequest {
	return &ReadRequest{
		Query: FromQuery(request.Query), After: request.After, ItemAfter: request.ItemAfter, ClusterId: request.ClusterID,
		Before: request.Before, Backwards: request.Backwards, Limit: request.Limit, Head: request.Head, Group: fromGroup(request.Group),
	}
}

// ToDCB converts the message.
func (m *ReadRequest) ToDCB() *dcb.ReadRequest {
	return &dcb.ReadRequest{
		Query: m.Query.ToDCB(), After: m.After, ItemAfter: m.ItemAfter, ClusterID: m.ClusterId,
		Before: m.Before, Backwards: m.Backwards, Limit: m.Limit, Head: m.Head, Group: m.Group.ToDCB(),
	}
}

// FromReadPage converts page to a message.
func FromReadPage(page dcb.ReadPage) *ReadResponse {
	return &ReadResponse{
		Events: FromSequencedEvents(page.Events), Position: page.Position, Head: page.Head, HasMore: page.HasMore,
		PartialEventCount: uint32(page.PartialEventCount),
	}
}

// ToDCB converts the message.
func (m *ReadResponse) ToDCB() dcb.ReadPage {
	return dcb.ReadPage{
		Events: ToSequencedEvents(m.GetEvents()), Position: m.GetPosition(), Head: m.GetHead(), HasMore: m.GetHasMore(),
		PartialEventCount: int(m.GetPartialEventCount()),
	}
}

// FromCountRequest converts request to a message.
func FromCountRequest(request *dcb.CountRequest) *CountRequest {
	return &CountRequest{Items: buildMessages(request.Items, fillQueryItem), After: request.After, Before: request.Before, ClusterId: request.ClusterID}
}

// ToDCB converts the message.
func (m *CountRequest) ToDCB() *dcb.CountRequest {
	return &dcb.CountRequest{Items: buildValues(m.Items, (*QueryItem).ToDCB), After: m.After, Before: m.Before, ClusterID: m.ClusterId}
}

func fillTotal(m *Total, total *dcb.Total) { m.Count, m.Quantity = total.Count, total.Quantity }

// ToDCB converts the message.
func (m *Total) ToDCB() dcb.Total { return dcb.Total{Count: m.GetCount(), Quantity: m.GetQuantity()} }

// FromCountResult converts result to a message.
func FromCountResult(result dcb.CountResult) *CountResponse {
	return &CountResponse{Totals: buildMessages(result.Totals, fillTotal), Position: result.Position}
}

// ToDCB converts the message.
func (m *CountResponse) ToDCB() dcb.CountResult {
	return dcb.CountResult{Totals: buildValues(m.GetTotals(), (*Total).ToDCB), Position: m.GetPosition()}
}

// FromSubscribeRequest converts request to a message.
func FromSubscribeRequest(request dcb.SubscribeRequest) *SubscribeRequest {
	return &SubscribeRequest{Query: FromQuery(request.Query), Cursor: request.Cursor, After: request.After, FromNow: request.FromNow, Group: fromGroup(request.Group)}
}

// ToDCB converts the message.
func (m *SubscribeRequest) ToDCB() dcb.SubscribeRequest {
	return dcb.SubscribeRequest{Query: m.Query.ToDCB(), Cursor: m.Cursor, After: m.After, FromNow: m.FromNow, Group: m.Group.ToDCB()}
}

// ToDCB converts the message.
func (m *SubscribeResponse) ToDCB() dcb.Update {
	return dcb.Update{Events: ToSequencedEvents(m.Events), Position: m.Position, Cursor: m.Cursor, CaughtUp: m.CaughtUp}
}

// FromStatus converts status to a message.
func FromStatus(status dcb.Status) (*StatusResponse, error) {
	m := &StatusResponse{Status: new(structpb.Struct)}
	return m, convertThroughJSON(status, m.Status)
}

// ToDCB converts the message.
func (m *StatusResponse) ToDCB() (dcb.Status, error) {
	var status dcb.Status
	err := convertThroughJSON(m.Status.AsMap(), &status)
	return status, err
}

func convertThroughJSON(source, destination any) error {
	encoded, err := json.Marshal(source)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, destination)
}
