package worker

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

const (
	// maxRunCount exceeds the Go client's, since a batch also costs a round trip to the worker.
	maxRunCount = 1024
	// maxStepEventCount lets a worker with a slow fold stop early, and so reply within taskTimeout.
	maxStepEventCount = 64
)

var errRepeatedSlot = errors.New(`the command names an item twice; fold its events once into a slot that a step repeats, and register "acceptsRepeatedSlots": true`)

// step is a run, or else folds events into a slot, or else copies the slot's resident state.
type step struct {
	run       *decide.Run
	slotIndex int
	events    []decide.FoldEvent
}

func (s *step) isCopy() bool { return s.run == nil && s.events == nil }

func (s *step) getSlotCount() int {
	if s.run == nil {
		return 1
	}
	return len(s.run.Inputs)
}

func (s *step) getSlotIndex(index int) int {
	if s.run == nil {
		return s.slotIndex
	}
	return s.run.Inputs[index].SlotIndex
}

func (s *step) repeatsSlot() bool {
	for i := 1; i < s.getSlotCount(); i++ {
		if slices.ContainsFunc(s.run.Inputs[:i], func(input decide.Input) bool { return input.SlotIndex == s.getSlotIndex(i) }) {
			return true
		}
	}
	return false
}

// evaluateBatch does the work of decide.Batch.Evaluate through the worker. It
// blocks the driver, as a Go decider does, so an unresponsive worker loses its items.
func (s *session) evaluateBatch(batch *decide.Batch) error {
	for steps, maxCount, startedAt := listSteps(batch), maxStepCount, time.Now(); ; {
		if steps = dropImpossibleSteps(batch, steps); len(steps) == 0 {
			return nil
		}
		replies, err := s.runTask(encodeSteps(batch, steps[:min(maxCount, len(steps), maxStepCount)]))
		if err != nil {
			return err
		}
		count := s.applyReplies(batch, steps, replies)
		if last := steps[count-1]; last.run != nil && time.Since(startedAt) > decide.MaxBatchDuration {
			// Only runs follow a run.
			for _, remaining := range steps[count:] {
				remaining.run.IsSkipped = true
			}
			return nil
		}
		// Steps that were sent in vain are at most twice those that advanced.
		steps, maxCount = steps[count:], 2*count
	}
}

func listSteps(batch *decide.Batch) []step {
	steps := make([]step, 0, len(batch.Runs))
	for i := range batch.Slots {
		if batch.Slots[i].PreservesState {
			steps = append(steps, step{slotIndex: i})
		}
		for events := range slices.Chunk(batch.Slots[i].Events, maxStepEventCount) {
			steps = append(steps, step{slotIndex: i, events: events})
		}
	}
	for i := range batch.Runs {
		steps = append(steps, step{run: &batch.Runs[i]})
	}
	return steps
}

// dropImpossibleSteps removes the steps that need a slot without a state.
func dropImpossibleSteps(batch *decide.Batch, steps []step) []step {
	return slices.DeleteFunc(steps, func(s step) bool {
		for i := range s.getSlotCount() {
			if slot := &batch.Slots[s.getSlotIndex(i)]; slot.Err != nil || slot.State == decide.NoState {
				if s.run != nil {
					s.run.IsSkipped = true
				}
				return true
			}
		}
		return false
	})
}

// encodeSteps returns the fields of a task with the first stepCount steps and their slots.
func encodeSteps(batch *decide.Batch, steps []step) (fields []byte, stepCount int) {
	slots := slotEncoder{batch: batch, numbers: make([]int, len(batch.Slots))}
	fields = append(make([]byte, 0, 256*len(steps)), `"steps":[`...)
	for ; stepCount < len(steps) && len(fields)+len(slots.encoded) < fullTaskBytes; stepCount++ {
		step := &steps[stepCount]
		fields = append(jsonapi.AppendSeparator(fields), `{"slots":[`...)
		for i := range step.getSlotCount() {
			fields = slots.appendIndex(fields, step.getSlotIndex(i))
		}
		switch {
		case step.run != nil:
			fields = step.run.Command.(*command).AppendFields(append(fields, "],"...))
		case step.isCopy():
			fields = append(fields, `],"copies":true`...)
		default:
			fields = append(fields, `],"events":[`...)
			for _, event := range step.events {
				fields = jsonapi.AppendFoldedEvent(jsonapi.AppendSeparator(fields), event.Event)
			}
			fields = append(fields, ']')
		}
		fields = append(fields, '}')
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
		slot := &e.batch.Slots[slotIndex]
		e.encoded = jsonapi.AppendSlot(jsonapi.AppendSeparator(e.encoded), getFoldName(slot.Item.Fold), slot.Item.Tags, formatState(slot.State))
		e.count++
		e.numbers[slotIndex] = e.count
	}
	return strconv.AppendInt(jsonapi.AppendSeparator(fields), int64(e.numbers[slotIndex]-1), 10)
}

// applyReplies returns the number of steps that are done. It stops after an invalid reply or
// a failed fold, since the worker has evaluated the later steps on states that do not count.
func (s *session) applyReplies(batch *decide.Batch, steps []step, replies []jsonapi.StepReply) int {
	for i := range replies {
		step, reply := &steps[i], &replies[i]
		if !s.registration.AcceptsRepeatedSlots && step.repeatsSlot() {
			reply.Err = errRepeatedSlot
		}
		if err := checkReply(batch, step, reply); err != nil {
			discardSteps(batch, steps[i:], replies[i:])
			s.applyReply(batch, step, &jsonapi.StepReply{Error: new(dcb.ConvertError(err).Message)})
			return i + 1
		}
		if s.applyReply(batch, step, reply); step.run == nil && reply.Error != nil {
			discardSteps(batch, steps[i+1:], replies[i+1:])
			return i + 1
		}
	}
	return len(replies)
}

// discardSteps gives up the resident states that the worker may have changed in the steps that have replies.
func discardSteps(batch *decide.Batch, steps []step, replies []jsonapi.StepReply) {
	// The steps after a discarded copy have changed only that copy, unless it has failed.
	isIntact := make([]bool, len(batch.Slots))
	for stepIndex := range replies {
		step, reply := &steps[stepIndex], &replies[stepIndex]
		for i := range step.getSlotCount() {
			index := step.getSlotIndex(i)
			slot := &batch.Slots[index]
			if step.isCopy() {
				isIntact[index] = checkReply(batch, step, reply) == nil && isStepDone(reply) && reply.States[0] != nil
				slot.PreservesState = isIntact[index]
			}
			if !isIntact[index] && isResident(slot.State) {
				slot.State = decide.NoState
			}
		}
	}
}

func isStepDone(reply *jsonapi.StepReply) bool {
	return reply.Error == nil && !slices.Contains(reply.Lost, true)
}

// checkReply verifies that reply has a new state for exactly the slots that its step changes.
func checkReply(batch *decide.Batch, step *step, reply *jsonapi.StepReply) error {
	for i, isLost := range reply.Lost {
		if i >= step.getSlotCount() {
			return fmt.Errorf("lost has %d elements; expected %d", len(reply.Lost), step.getSlotCount())
		} else if _, isEncoded := batch.Slots[step.getSlotIndex(i)].State.(string); isLost && isEncoded {
			return fmt.Errorf("lost[%d] is true for a state that is not resident", i)
		}
	}
	if reply.Err != nil || reply.Error != nil || slices.Contains(reply.Lost, true) {
		return reply.Err
	}
	if len(reply.Items) > 0 || step.run == nil && len(reply.Append.Events)+len(reply.Append.Limits) > 0 {
		return errors.New("the reply has items, events or limits, which its step does not take")
	}
	if len(reply.States) != step.getSlotCount() {
		return fmt.Errorf("the reply has %d states; expected %d", len(reply.States), step.getSlotCount())
	}
	for i, state := range reply.States {
		slot := &batch.Slots[step.getSlotIndex(i)]
		isChanged := step.run == nil || slices.ContainsFunc(reply.Append.Events, func(event dcb.Event) bool { return slot.Item.Matches(&event) })
		switch {
		case step.isCopy() && state == nil:
		case isChanged != (state != nil):
			return fmt.Errorf("states[%d] must be a string if an event matches its item, and else null", i)
		case isChanged && (len(*state) == 0 || len(*state) > maxStateBytes):
			return fmt.Errorf("states[%d] has %d bytes; expected 1 to %d", i, len(*state), maxStateBytes)
		case step.isCopy() && slot.State != decide.NoState && *state == formatState(slot.State):
			return errors.New("the copy has the name of its original; expected another")
		}
	}
	return nil
}

func (s *session) applyReply(batch *decide.Batch, step *step, reply *jsonapi.StepReply) {
	isDone := isStepDone(reply)
	for i := range step.getSlotCount() {
		slot := &batch.Slots[step.getSlotIndex(i)]
		if isDone && reply.States[i] != nil {
			slot.State = s.parseState(slot.State, *reply.States[i])
		} else if isDone && step.isCopy() {
			// The worker has no exact copy, so the later steps modify the original.
			slot.PreservesState = false
		} else if step.isCopy() {
			// The worker's slot may still name the original, into which it has then folded the later steps.
			slot.State, slot.PreservesState = decide.NoState, false
		} else if i < len(reply.Lost) && reply.Lost[i] {
			slot.State = decide.NoState
		}
		if step.run != nil {
			step.run.Inputs[i].State = slot.State
		} else if reply.Error != nil {
			slot.Err = newDeciderError(*reply.Error)
		}
	}
	switch run := step.run; {
	case run == nil:
	case isDone:
		run.Events, run.Limits, run.EncodedResult = reply.Append.Events, reply.Append.Limits, append([]byte{}, reply.Append.Receipt.Result...)
		run.Result = result(run.EncodedResult)
	case reply.Error == nil:
		run.IsSkipped = true
	case reply.IsMismatch:
		// The router returns a forwarded command with Err to its origin.
		run.Err, run.IsMismatch = newDeciderError(*reply.Error), true
	default:
		// As a result, the error is also the answer at another gateway.
		run.Result = result(string(errorMarker) + *reply.Error)
	}
}
