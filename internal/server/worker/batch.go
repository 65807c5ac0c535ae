package worker

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

// maxRunCount exceeds the Go client's, since a batch also costs a round trip to the worker.
const maxRunCount = 1024

// step folds the events of a slot if run is nil.
type step struct {
	slotIndex int
	run       *decide.Run
}

// evaluateBatch does the work of decide.Batch.Evaluate through the worker. It blocks the driver, as a
// Go decider does, so an unresponsive worker loses its items. The worker keeps nothing between tasks.
func (s *session) evaluateBatch(batch *decide.Batch) error {
	steps := make([]step, 0, len(batch.Runs))
	for i := range batch.Slots {
		if len(batch.Slots[i].Events) > 0 {
			steps = append(steps, step{slotIndex: i})
		}
	}
	for i := range batch.Runs {
		steps = append(steps, step{run: &batch.Runs[i]})
	}
	for maxCount := maxStepCount; len(steps) > 0; {
		replies, err := s.runTask(encodeSteps(batch, steps[:min(maxCount, len(steps), maxStepCount)]))
		if err != nil {
			return err
		}
		count := s.applyReplies(batch, steps, replies)
		// Steps that were sent in vain are at most twice those that advanced.
		steps, maxCount = steps[count:], 2*count
	}
	return nil
}

// encodeSteps returns the fields of a task with the first stepCount steps and their slots.
func encodeSteps(batch *decide.Batch, steps []step) (fields []byte, stepCount int) {
	slots := slotEncoder{batch: batch, numbers: make([]int, len(batch.Slots))}
	fields = append(make([]byte, 0, 256*len(steps)), `"steps":[`...)
	for ; stepCount < len(steps) && len(fields)+len(slots.encoded) < fullTaskBytes; stepCount++ {
		fields = append(jsonapi.AppendSeparator(fields), `{"slots":[`...)
		if run := steps[stepCount].run; run != nil {
			for _, input := range run.Inputs {
				fields = slots.appendIndex(fields, input.SlotIndex)
			}
			fields = append(run.Command.(*command).AppendFields(append(fields, "],"...)), '}')
			continue
		}
		slotIndex := steps[stepCount].slotIndex
		fields = append(slots.appendIndex(fields, slotIndex), `],"events":[`...)
		for _, event := range batch.Slots[slotIndex].Events {
			fields = append(jsonapi.AppendEventFields(append(jsonapi.AppendSeparator(fields), '{'), event), '}')
		}
		fields = append(fields, "]}"...)
	}
	return append(append(append(fields, `],"slots":[`...), slots.encoded...), ']'), stepCount
}

// slotEncoder collects the slots of one task.
type slotEncoder struct {
	batch *decide.Batch
	// numbers has, for each slot of the batch, its index in the task plus 1, or 0.
	numbers []int
	count   int
	encoded []byte
}

// appendIndex appends to fields the index in the task of a slot of the batch.
func (e *slotEncoder) appendIndex(fields []byte, slotIndex int) []byte {
	if e.numbers[slotIndex] == 0 {
		e.count++
		e.numbers[slotIndex] = e.count
		slot := &e.batch.Slots[slotIndex]
		e.encoded = jsonapi.AppendSlot(jsonapi.AppendSeparator(e.encoded), slot.Item.Fold.Function.(string), slot.Item.Tags, slot.State.(string))
	}
	return strconv.AppendInt(jsonapi.AppendSeparator(fields), int64(e.numbers[slotIndex]-1), 10)
}

// applyReplies returns the number of steps that are done. It stops after an invalid reply,
// since the worker has evaluated the later steps on states that include its events.
func (s *session) applyReplies(batch *decide.Batch, steps []step, replies []jsonapi.StepReply) int {
	for i := range replies {
		reply, run := &replies[i], steps[i].run
		err := checkReply(batch, run, reply)
		if err != nil {
			*reply = jsonapi.StepReply{Error: new(dcb.ConvertError(err).Message)}
		}
		switch slot := &batch.Slots[steps[i].slotIndex]; {
		case run != nil:
			s.applyRun(batch, run, reply)
		case reply.Error != nil:
			slot.Err = newDeciderError(*reply.Error)
		default:
			s.setState(slot, *reply.States[0])
		}
		if err != nil {
			return i + 1
		}
	}
	return len(replies)
}

// checkReply verifies that reply has a new state for exactly the slots that its step changes. run is nil for a fold.
func checkReply(batch *decide.Batch, run *decide.Run, reply *jsonapi.StepReply) error {
	if reply.Err != nil || reply.Error != nil {
		return reply.Err
	}
	expectedCount := 1
	if run != nil {
		expectedCount = len(run.Inputs)
	}
	if len(reply.States) != expectedCount {
		return fmt.Errorf("the reply has %d states; expected %d", len(reply.States), expectedCount)
	}
	for i, state := range reply.States {
		isChanged := run == nil || slices.ContainsFunc(reply.Append.Events, func(event dcb.Event) bool {
			return batch.Slots[run.Inputs[i].SlotIndex].Item.Matches(&event)
		})
		if isChanged != (state != nil) {
			return fmt.Errorf("states[%d] must be a string if an event matches its item, and else null", i)
		}
		if isChanged && (len(*state) == 0 || len(*state) > maxStateBytes) {
			return fmt.Errorf("states[%d] has %d bytes; expected 1 to %d", i, len(*state), maxStateBytes)
		}
	}
	return nil
}

// applyRun makes an error of the decider a result, which the router can return from another gateway.
// A mismatch is an Err instead, for which the router returns a forwarded command to its origin.
func (s *session) applyRun(batch *decide.Batch, run *decide.Run, reply *jsonapi.StepReply) {
	switch {
	case reply.Error != nil && reply.IsMismatch:
		run.Err = newDeciderError(*reply.Error)
	case reply.Error != nil:
		run.Result = result(string(errorMarker) + *reply.Error)
	default:
		run.Events, run.Limits, run.EncodedResult = reply.Append.Events, reply.Append.Limits, append([]byte{}, reply.Append.Receipt.Result...)
		run.Result = result(run.EncodedResult)
	}
	for i := range run.Inputs {
		slot := &batch.Slots[run.Inputs[i].SlotIndex]
		if reply.Error == nil && reply.States[i] != nil {
			s.setState(slot, *reply.States[i])
		}
		run.Inputs[i].State = slot.State
	}
}

func (s *session) setState(slot *decide.Slot, state string) {
	slot.State = state
	s.states.addState(s, state)
}
