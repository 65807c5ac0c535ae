package history

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/wildgate/tagstore/dcb"
)

// modelLog is the sequential specification. It scans, and uses the matcher of package dcb.
type modelLog []dcb.SequencedEvent

// runRequest returns the next state and a dcb.AppendResult, *dcb.Error or dcb.ReadPage.
func (log modelLog) runRequest(input any) (modelLog, any) {
	if request, isRead := input.(*dcb.ReadRequest); isRead {
		return log, dcb.ReadPage{Events: log.selectEvents(request.Query, request.After), Head: uint64(len(log)), Position: uint64(len(log))}
	}
	request := input.(*dcb.AppendRequest)
	if matches := log.selectEvents(request.Condition.FailIfEventsMatch, request.Condition.After); len(matches) > 0 {
		return log, new(newConflict(matches[0].Position))
	}
	next := slices.Clone(log)
	for _, event := range request.Events {
		next = append(next, dcb.SequencedEvent{Event: event, Position: uint64(len(next)) + 1})
	}
	limit := request.Limits[0]
	if count := len(next.selectEvents(dcb.Query{Items: []dcb.QueryItem{limit.Item}}, 0)); uint64(count) > *limit.MaxCount {
		return log, new(newLimitRefusal(uint64(count), int64(count)))
	}
	if request.Condition.After > uint64(len(log)) {
		return log, &dcb.Error{Code: dcb.CodeInvalidArgument}
	}
	return next, dcb.AppendResult{FirstPosition: uint64(len(log)) + 1, LastPosition: uint64(len(next))}
}

func (log modelLog) selectEvents(query dcb.Query, after uint64) (events []dcb.SequencedEvent) {
	for _, event := range log {
		if event.Position > after && query.Matches(&event.Event) {
			events = append(events, event)
		}
	}
	return events
}

var porcupineModel = porcupine.Model{
	Init: func() any { return modelLog(nil) },
	Step: func(state, input, output any) (bool, any) {
		// If a condition and a limit both fail, the API allows either refusal.
		if refusal, _ := output.(*dcb.Error); refusal != nil && refusal.Code == dcb.CodeLimitExceeded {
			request := *input.(*dcb.AppendRequest)
			request.Condition = &dcb.AppendCondition{After: uint64(len(state.(modelLog)))}
			input = &request
		}
		next, expected := state.(modelLog).runRequest(input)
		return output == nil || reflect.DeepEqual(output, expected), next // nil is an unknown outcome.
	},
	Equal: reflect.DeepEqual,
}

func generateNames(random *rand.Rand, count int) (names []string) {
	for range count {
		names = append(names, fmt.Sprint(random.IntN(3)))
	}
	return names
}

func generateItem(random *rand.Rand) dcb.QueryItem {
	tagCount := random.IntN(4)
	return dcb.QueryItem{Tags: generateNames(random, tagCount), Types: generateNames(random, max(1-tagCount, random.IntN(3)))}
}

func generateRequest(random *rand.Rand, head int) any {
	var query dcb.Query
	for range random.IntN(3) {
		query.Items = append(query.Items, generateItem(random))
	}
	if random.IntN(3) == 0 {
		return &dcb.ReadRequest{Query: query, After: uint64(random.IntN(head + 1))}
	}
	request := &dcb.AppendRequest{
		Condition: &dcb.AppendCondition{FailIfEventsMatch: query, After: uint64(max(0, head-random.IntN(3)))},
		Limits:    []dcb.Limit{{Item: generateItem(random), MaxCount: new(random.Uint64N(12))}},
	}
	for range 1 + random.IntN(3) {
		request.Events = append(request.Events, dcb.Event{
			Type: generateNames(random, 1)[0], Tags: generateNames(random, random.IntN(5)), Data: fmt.Append(nil, random.Uint64()),
		})
	}
	return request
}

// generateOperations runs requests in sequence and surrounds each with a random
// interval. It then moves some intervals, which may break linearizability.
func generateOperations(random *rand.Rand) (log modelLog, operations []porcupine.Operation) {
	for moment := int64(100); moment < 400; moment += 10 {
		operation := porcupine.Operation{Input: generateRequest(random, len(log)), Call: moment - random.Int64N(25), Return: moment + random.Int64N(25)}
		if log, operation.Output = log.runRequest(operation.Input); random.IntN(15) == 0 {
			operation.Output, operation.Return = nil, math.MaxInt32
		}
		if random.IntN(10) == 0 {
			shift := random.Int64N(160) - 80
			operation.Call, operation.Return = operation.Call+shift, operation.Return+shift
		}
		operations = append(operations, operation)
	}
	_, page := log.runRequest(&dcb.ReadRequest{})
	return log, append(operations, porcupine.Operation{Input: &dcb.ReadRequest{}, Output: page, Call: 1000, Return: 1001})
}

func recordOperation(h *History, operation porcupine.Operation) {
	start, end := time.Duration(operation.Call), time.Duration(operation.Return)
	request, isAppend := operation.Input.(*dcb.AppendRequest)
	switch output := operation.Output.(type) {
	case dcb.ReadPage:
		h.RecordRead(start, end, operation.Input.(*dcb.ReadRequest), &output)
	case dcb.AppendResult:
		h.BeginAppend(start, request)(end, output, nil)
	case *dcb.Error:
		h.BeginAppend(start, request)(end, dcb.AppendResult{}, output)
	default:
		if isAppend {
			h.BeginAppend(start, request)
		}
	}
}

func TestCheckerAgreesWithPorcupine(t *testing.T) {
	const historyCount = 2000
	verdictCounts := map[bool]int{}
	for seed := range uint64(historyCount) {
		log, operations := generateOperations(rand.New(rand.NewPCG(seed, 0)))
		var h History
		for _, operation := range operations {
			recordOperation(&h, operation)
		}
		h.RecordLog(log)
		isLinearizable := porcupine.CheckOperations(porcupineModel, operations)
		if err := h.Check(nil).Err(); isLinearizable != (err == nil) {
			t.Errorf("seed %d: Porcupine reports linearizable = %t, but the checker returned %v", seed, isLinearizable, err)
		}
		verdictCounts[isLinearizable]++
	}
	if min(verdictCounts[true], verdictCounts[false]) < historyCount/5 {
		t.Errorf("the verdict counts are %v; expected at least a fifth of each", verdictCounts)
	}
}
