// Package history records what clients sent and received, and checks the record
// against the final log. It has no clock and shares no matching code with the store.
//
// The final log fixes the order of commits, so no search is required. Each
// answer is correct for one range of heads, and the history is linearizable if
// those ranges agree with real time.
//
// Its tests plant violations, each beside a correct twin that must pass, and compare its
// verdict with Porcupine's on random histories of reads and guarded appends.
//
// A workload must meet these preconditions:
//   - Every event is unique, except in appends that repeat a key and all its events.
//   - Sums of quantities fit in an int64.
//   - All times come from one monotonic clock.
//   - Queries, conditions, limits and tags are not modified after they are recorded.
package history

import (
	"sync"
	"time"
	"unique"

	"github.com/wildgate/tagstore/dcb"
)

// History is the record of one run against a store that started empty. The zero
// value is ready for use. Its methods are safe for concurrent use.
type History struct {
	// HasClockJumped is set if the monotonic clock of a node or client has. A running call may then count as a later one.
	HasClockJumped bool

	mutex         sync.Mutex // guards the fields below and the operations in them
	log           []logEvent
	appends       []*appendCall
	reads         []*readCall
	counts        []*countCall
	subscriptions []*subscription
	decisions     []*decisionCall
	submissions   []*submission
}

// span is the real-time interval of a call.
type span struct{ Start, End time.Duration }

type appendCall struct {
	span
	Key       string `json:",omitempty"`
	Events    []event
	Condition *dcb.AppendCondition `json:",omitempty"`
	Limits    []dcb.Limit          `json:",omitempty"`
	Malformed bool                 `json:",omitempty"`
	// A check is a provisional append without events. Its Result is the commit of its key, or else it has passed at Position.
	IsProvisional, IsCheck bool `json:",omitempty"`

	Result dcb.AppendResult `json:",omitzero"`
	// Code is empty after a success. The fields below it are those of dcb.Error.
	Code         dcb.Code    `json:",omitempty"`
	Position     uint64      `json:",omitempty"`
	LimitIndex   int         `json:",omitempty"`
	Total        dcb.Total   `json:",omitzero"`
	Totals       []dcb.Total `json:",omitempty"`
	HasFencedKey bool        `json:",omitempty"`
}

func (a *appendCall) recordAnswer(end time.Duration, result dcb.AppendResult, err error) {
	a.End, a.Result, a.Code = end, result, dcb.GetCode(err)
	if err != nil {
		refusal := dcb.ConvertError(err)
		a.Position, a.LimitIndex, a.Total, a.Totals = refusal.Position, refusal.LimitIndex, refusal.Total, refusal.Totals
		a.HasFencedKey = refusal.HasFencedKey
	}
}

type readCall struct {
	span
	Request        dcb.ReadRequest
	Events         summary
	Head, Position uint64
	HasMore        bool `json:",omitempty"`
}

type countCall struct {
	span
	Request dcb.CountRequest
	Result  dcb.CountResult
}

type subscription struct {
	Start   time.Duration
	Request dcb.SubscribeRequest
	Updates []update
}

type update struct {
	Time     time.Duration
	Events   summary `json:",omitzero"`
	Position uint64
	CaughtUp bool `json:",omitempty"`
}

type decisionCall struct {
	span
	Key     string
	Command string
	Outcome Outcome
	Code    dcb.Code `json:",omitempty"`
}

// BeginAppend records an append before it is sent, and returns the function
// that records its answer. Until then, its outcome is unknown.
func (h *History) BeginAppend(start time.Duration, request *dcb.AppendRequest) func(end time.Duration, result dcb.AppendResult, err error) {
	call := &appendCall{
		span: span{Start: start}, Key: request.IdempotencyKey, Events: convertEvents(request.Events),
		Condition: request.Condition, Limits: request.Limits, Malformed: request.Validate() != nil,
		IsProvisional: request.IsProvisional, Code: dcb.CodeOutcomeUnknown,
	}
	addOperation(h, &h.appends, call)
	return func(end time.Duration, result dcb.AppendResult, err error) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		call.recordAnswer(end, result, err)
	}
}

// RecordRead records a successful read: one page, or all pages joined.
func (h *History) RecordRead(start, end time.Duration, request *dcb.ReadRequest, page *dcb.ReadPage) {
	addOperation(h, &h.reads, &readCall{
		span: span{start, end}, Request: *request, Events: summarizeEvents(page.Events),
		Head: page.Head, Position: page.Position, HasMore: page.HasMore,
	})
}

// RecordCount records a successful count. A head request is a count without items.
func (h *History) RecordCount(start, end time.Duration, request *dcb.CountRequest, result dcb.CountResult) {
	addOperation(h, &h.counts, &countCall{span: span{start, end}, Request: *request, Result: result})
}

// BeginSubscription records a subscription before it is opened, and returns the
// function that records each of its updates, in order.
func (h *History) BeginSubscription(start time.Duration, request *dcb.SubscribeRequest) func(now time.Duration, delivered *dcb.Update) {
	call := &subscription{Start: start, Request: *request}
	addOperation(h, &h.subscriptions, call)
	return func(now time.Duration, delivered *dcb.Update) {
		addOperation(h, &call.Updates, update{now, summarizeEvents(delivered.Events), delivered.Position, delivered.CaughtUp})
	}
}

// BeginDecision records a Decide call before it starts, and returns the
// function that records its answer. Calls with the same key have the same command.
func (h *History) BeginDecision(start time.Duration, key, command string) func(end time.Duration, outcome Outcome, err error) {
	call := &decisionCall{span: span{Start: start}, Key: key, Command: command, Code: dcb.CodeOutcomeUnknown}
	addOperation(h, &h.decisions, call)
	return func(end time.Duration, outcome Outcome, err error) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		call.End, call.Outcome, call.Code = end, outcome, dcb.GetCode(err)
	}
}

// RecordLog records the next page of the final log: a forward read of all
// events that starts after the last recorded answer.
func (h *History) RecordLog(events []dcb.SequencedEvent) {
	for index := range events {
		source := &events[index]
		stored := logEvent{convertEvent(&source.Event), source.Position, source.Timestamp.UnixMicro(), nil, source.Metadata[CommandKeyField]}
		// Interned copies release the buffer of the page.
		stored.Type, stored.Tags = unique.Make(source.Type).Value(), make([]string, len(source.Tags))
		for tagIndex, tag := range source.Tags {
			stored.Tags[tagIndex] = unique.Make(tag).Value()
		}
		if stored.Tags = normalizeNames(stored.Tags); source.Type == dcb.ErasureType {
			stored.Tags, stored.ErasedTags = nil, stored.Tags
		}
		addOperation(h, &h.log, stored)
	}
}

func addOperation[T any](h *History, list *[]T, operation T) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	*list = append(*list, operation)
}
