// Package apitest runs the public API over an in-memory store, for tests.
package apitest

import (
	"cmp"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
)

// PageEventCount is the size of a full page. It is small so that tests cross page boundaries.
const PageEventCount = 100

// Store is an event log with plain conditions and idempotency keys.
// It ignores limits, chains and per-item positions.
type Store struct {
	// ReadCount is the number of pages read so far.
	ReadCount atomic.Int64
	// TracksAppends sets IndexInAppend. Otherwise reads treat each event as an append, so that one call can fill many pages.
	TracksAppends bool

	mutex    sync.Mutex
	events   []dcb.SequencedEvent
	results  map[string]dcb.AppendResult
	receipts map[string]dcb.Receipt
}

// GetEvents returns all committed events.
func (s *Store) GetEvents() []dcb.SequencedEvent {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.events
}

// Append executes one append.
func (s *Store) Append(request *dcb.AppendRequest) (dcb.AppendResult, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if result, ok := s.results[request.IdempotencyKey]; ok && request.IdempotencyKey != "" {
		isEqual := func(stored dcb.SequencedEvent, event dcb.Event) bool { return reflect.DeepEqual(stored.Event, event) }
		if !slices.EqualFunc(s.events[result.FirstPosition-1:result.LastPosition], request.Events, isEqual) {
			return dcb.AppendResult{}, dcb.NewKeyReusedError(request.IdempotencyKey, result.FirstPosition, result.LastPosition)
		}
		result.Duplicate = true
		return result, nil
	}
	if err := checkCondition(s.events, request.Condition); err != nil {
		return dcb.AppendResult{}, err
	}
	result := dcb.AppendResult{FirstPosition: uint64(len(s.events)) + 1, LastPosition: uint64(len(s.events) + len(request.Events))}
	for i, event := range request.Events {
		if event.Tags = slices.Clone(event.Tags); event.Quantity != nil {
			event.Quantity = new(*event.Quantity)
		}
		s.events = append(s.events, dcb.SequencedEvent{Event: event, Position: result.FirstPosition + uint64(i), Timestamp: time.Now().UTC()})
		if s.TracksAppends {
			s.events[len(s.events)-1].IndexInAppend = uint32(i)
		}
	}
	if s.results == nil {
		s.results, s.receipts = map[string]dcb.AppendResult{}, map[string]dcb.Receipt{}
	}
	s.results[request.IdempotencyKey], s.receipts[request.IdempotencyKey] = result, request.Receipt
	return result, nil
}

// LookupKey ignores request.Fence.
func (s *Store) LookupKey(request *dcb.KeyRequest) (dcb.KeyStatus, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	result, found := s.results[request.IdempotencyKey]
	return dcb.KeyStatus{Committed: found, FirstPosition: result.FirstPosition, LastPosition: result.LastPosition, Receipt: s.receipts[request.IdempotencyKey]}, nil
}

// Check tests the key and the condition at the head. It fences nothing.
func (s *Store) Check(request *dcb.CheckRequest) (dcb.CheckResult, error) {
	events := s.GetEvents()
	if status, _ := s.LookupKey(&dcb.KeyRequest{IdempotencyKey: request.IdempotencyKey}); status.Committed && request.IdempotencyKey != "" {
		return dcb.CheckResult{Key: status}, nil
	}
	if err := checkCondition(events, request.Condition); err != nil {
		return dcb.CheckResult{}, err
	}
	return dcb.CheckResult{Position: uint64(len(events))}, nil
}

func checkCondition(events []dcb.SequencedEvent, condition *dcb.AppendCondition) error {
	if condition != nil {
		if found := readPage(events, &dcb.ReadRequest{Query: condition.FailIfEventsMatch, After: condition.After}).Events; len(found) > 0 {
			return &dcb.Error{Code: dcb.CodeConflict, Message: "an event matches", Position: found[0].Position}
		}
	}
	return nil
}

// Read reads one page.
func (s *Store) Read(request *dcb.ReadRequest) (dcb.ReadPage, error) {
	s.ReadCount.Add(1)
	return readPage(s.GetEvents(), request), nil
}

func readPage(events []dcb.SequencedEvent, request *dcb.ReadRequest) dcb.ReadPage {
	head := cmp.Or(request.Head, uint64(len(events)))
	last := min(head, request.Before-1) // Before 0 wraps around to no bound.
	page := dcb.ReadPage{Head: head, Position: last}
	selected := events[min(request.After, last):last]
	candidates := slices.All(selected)
	if request.Backwards {
		candidates = slices.Backward(selected)
	}
	for _, event := range candidates {
		if !request.Query.Matches(&event.Event) || !request.Group.Includes(event.Tags) {
			continue
		}
		page.Events = append(page.Events, event)
		isAtLimit := uint64(len(page.Events)) == request.Limit
		endsAppend := event.IndexInAppend == 0
		if !request.Backwards {
			endsAppend = dcb.EndsAppend(events, int(event.Position-1))
		}
		if isAtLimit || len(page.Events) >= PageEventCount && endsAppend {
			if page.HasMore = !isAtLimit; page.HasMore || !request.Backwards {
				page.Position = event.Position
			}
			break
		}
	}
	return page
}

// Count computes totals.
func (s *Store) Count(request *dcb.CountRequest) (dcb.CountResult, error) {
	events := s.GetEvents()
	events = events[:min(uint64(len(events)), request.Before-1)]
	result := dcb.CountResult{Totals: make([]dcb.Total, len(request.Items)), Position: uint64(len(events))}
	for i, item := range request.Items {
		for _, event := range events {
			if event.Position > request.After && item.Matches(&event.Event) {
				result.Totals[i].Count++
				result.Totals[i].Quantity += event.GetQuantity()
			}
		}
	}
	return result, nil
}

// Lane is a synchronous backend.Backend. Tests replace its functions to inject failures.
type Lane struct {
	Append    func(*dcb.AppendRequest) (dcb.AppendResult, error)
	Check     func(*dcb.CheckRequest) (dcb.CheckResult, error)
	Read      func(*dcb.ReadRequest) (dcb.ReadPage, error)
	Count     func(*dcb.CountRequest) (dcb.CountResult, error)
	LookupKey func(*dcb.KeyRequest) (dcb.KeyStatus, error)
}

// NewLane returns a lane that executes calls on the store.
func (s *Store) NewLane() *Lane {
	return &Lane{Append: s.Append, Check: s.Check, Read: s.Read, Count: s.Count, LookupKey: s.LookupKey}
}

// SubmitAppends implements backend.Backend.
func (l *Lane) SubmitAppends(calls []backend.AppendCall) { executeCalls(calls, l.Append) }

// SubmitChecks implements backend.Backend.
func (l *Lane) SubmitChecks(calls []backend.CheckCall) { executeCalls(calls, l.Check) }

// SubmitReads implements backend.Backend.
func (l *Lane) SubmitReads(calls []backend.ReadCall) { executeCalls(calls, l.Read) }

// SubmitCounts implements backend.Backend.
func (l *Lane) SubmitCounts(calls []backend.CountCall) { executeCalls(calls, l.Count) }

// SubmitKeyLookups implements backend.Backend.
func (l *Lane) SubmitKeyLookups(calls []backend.KeyCall) { executeCalls(calls, l.LookupKey) }

// SubmitLocks implements backend.Backend. It grants every lock at once, and states nothing about its events.
func (l *Lane) SubmitLocks(calls []backend.LockCall) {
	for _, call := range calls {
		if call.Request != nil {
			call.Done(dcb.LockGrant{}, nil)
		}
	}
}

func executeCalls[Request, Result any](calls []backend.Call[Request, Result], execute func(Request) (Result, error)) {
	for _, call := range calls {
		call.Done(execute(call.Request))
	}
}
