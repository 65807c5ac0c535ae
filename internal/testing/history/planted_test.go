package history

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// script writes a history by hand. Its calls are sequential unless isConcurrent is set.
type script struct {
	History
	now          time.Duration
	isConcurrent bool
	stored       []dcb.SequencedEvent
	eventCount   int
}

func (s *script) advanceTime() time.Duration {
	if !s.isConcurrent {
		s.now++
	}
	return s.now
}

// newAppend returns a request with one event per tag.
func (s *script) newAppend(tags ...string) *dcb.AppendRequest {
	request := &dcb.AppendRequest{IdempotencyKey: fmt.Sprint("key", s.eventCount)}
	for _, tag := range tags {
		s.eventCount++
		request.Events = append(request.Events, dcb.Event{Type: "T", Tags: []string{tag}, Data: fmt.Append(nil, s.eventCount)})
	}
	return request
}

func (s *script) newConditionalAppend(after uint64, queryTags ...string) *dcb.AppendRequest {
	request := s.newAppend("a")
	request.Condition = &dcb.AppendCondition{FailIfEventsMatch: newQuery(queryTags...), After: after}
	return request
}

func (s *script) newChainMember(index, seenCount uint64, dependsOn ...uint64) *dcb.AppendRequest {
	request := s.newConditionalAppend(0, "a")
	request.Condition.Chain = &dcb.ChainLink{ID: 1, Index: index, SeenCounts: []uint64{seenCount}, DependsOn: dependsOn}
	return request
}

func (s *script) newLimitedAppend(limit dcb.Limit) *dcb.AppendRequest {
	request := s.newAppend("a")
	limit.Item.Tags = []string{"a"}
	request.Limits = []dcb.Limit{limit}
	return request
}

func newQuery(tags ...string) (query dcb.Query) {
	for _, tag := range tags {
		query.Items = append(query.Items, dcb.QueryItem{Tags: []string{tag}})
	}
	return query
}

func (s *script) storeEvents(events []dcb.Event) dcb.AppendResult {
	first := uint64(len(s.stored)) + 1
	for _, event := range events {
		s.stored = append(s.stored, dcb.SequencedEvent{Event: event, Position: uint64(len(s.stored)) + 1})
	}
	return dcb.AppendResult{FirstPosition: first, LastPosition: uint64(len(s.stored))}
}

func (s *script) acknowledgeAppend(request *dcb.AppendRequest, result dcb.AppendResult) {
	s.BeginAppend(s.advanceTime(), request)(s.advanceTime(), result, nil)
}

func (s *script) commitAppend(request *dcb.AppendRequest) *dcb.AppendRequest {
	s.acknowledgeAppend(request, s.storeEvents(request.Events))
	return request
}

func (s *script) refuseAppend(request *dcb.AppendRequest, refusal dcb.Error) *dcb.AppendRequest {
	s.BeginAppend(s.advanceTime(), request)(s.advanceTime(), dcb.AppendResult{}, &refusal)
	return request
}

func (s *script) selectEvents(positions []uint64) (events []dcb.SequencedEvent) {
	for _, position := range positions {
		events = append(events, s.stored[position-1])
	}
	return events
}

func (s *script) answerRead(request dcb.ReadRequest, page dcb.ReadPage, positions ...uint64) {
	page.Events = append(page.Events, s.selectEvents(positions)...)
	s.RecordRead(s.advanceTime(), s.advanceTime(), &request, &page)
}

func (s *script) answerHead(head uint64) {
	s.RecordCount(s.advanceTime(), s.advanceTime(), &dcb.CountRequest{}, dcb.CountResult{Position: head})
}

func (s *script) deliverUpdates(request dcb.SubscribeRequest, updates ...dcb.Update) {
	recordUpdate := s.BeginSubscription(s.advanceTime(), &request)
	for _, delivered := range updates {
		recordUpdate(s.advanceTime(), &delivered)
	}
}

// capacityRule accepts a command, which is its own key, while tag "a" has fewer than 4 events.
type capacityRule struct{}

func (capacityRule) ListItems(string) []dcb.QueryItem { return newQuery("a").Items }

func (capacityRule) Decide(command string, states []State) ([]dcb.Event, string) {
	if states[0].Count >= 4 {
		return nil, "full"
	}
	data := fmt.Append(nil, states[0].Count)
	return []dcb.Event{{Type: "T", Tags: []string{"a"}, Data: data, Metadata: map[string]string{CommandKeyField: command}}}, "accepted"
}

func (s *script) storeDecision(key string, seenCount uint64) Outcome {
	events, result := capacityRule{}.Decide(key, []State{{Total: dcb.Total{Count: seenCount}}})
	position := s.storeEvents(events).FirstPosition
	return Outcome{Result: result, Committed: true, FirstPosition: position, LastPosition: position, DecidedAt: position - 1}
}

func (s *script) answerDecision(key string, outcome Outcome) {
	s.BeginDecision(s.advanceTime(), key, key)(s.advanceTime(), outcome, nil)
}

func chooseValue[T any](isFaulty bool, correct, faulty T) T {
	if isFaulty {
		return faulty
	}
	return correct
}

// plantedCase continues a history whose log has tag "a" at position 1, and one
// append with tags "b" and "a" at positions 2 and 3.
type plantedCase struct {
	name     string
	expected Kind
	write    func(s *script, isFaulty bool)
}

func (c plantedCase) buildHistory(isFaulty bool) *History {
	s := &script{}
	s.commitAppend(s.newAppend("a"))
	s.commitAppend(s.newAppend("b", "a"))
	c.write(s, isFaulty)
	s.RecordLog(s.stored)
	return &s.History
}

// Each case is accepted without its fault, so the fault is what the checker rejects.
func TestPlantedViolationsAreDetected(t *testing.T) {
	for _, planted := range slices.Concat(commitCases, guardCases, checkCases, readCases, decisionCases) {
		t.Run(planted.name, func(t *testing.T) {
			if err := planted.buildHistory(false).Check(capacityRule{}).Err(); err != nil {
				t.Errorf("the correct history was rejected: %v", err)
			}
			faulty := planted.buildHistory(true)
			report := faulty.Check(capacityRule{})
			if !slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Kind == planted.expected }) {
				t.Errorf("expected a violation of kind %s; got %v", planted.expected, report.Err())
			}

			var file bytes.Buffer
			if err := faulty.Encode(&file); err != nil {
				t.Fatal(err)
			}
			decoded, err := Decode(&file)
			if err != nil {
				t.Fatal(err)
			}
			if actual := decoded.Check(capacityRule{}); !reflect.DeepEqual(actual, report) {
				t.Errorf("the report after decoding is %+v; expected %+v", actual, report)
			}
		})
	}
}

func TestDecodeNamesInvalidLine(t *testing.T) {
	for _, invalid := range []string{`{}`, `{"Other":1}`, `{"Read":`} {
		if _, err := Decode(strings.NewReader(`{"Count":{}}` + "\n" + invalid)); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("Decode of %s returned %v; expected an error for line 2", invalid, err)
		}
	}
}
