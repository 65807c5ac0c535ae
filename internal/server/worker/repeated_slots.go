package worker

// A command can name one item twice. A worker that folds the new events into each slot of the step would
// then fold them twice into one state. Unless it has registered that it does not, each repetition gets a slot of its own.

import (
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

const (
	// maxRepeatedStateBytes bounds the separate slots of one command. The copy of a resident state counts as residentCopyCost.
	maxRepeatedStateBytes = 8 << 20
	residentCopyCost      = maxRepeatedStateBytes / 64
)

// findRepeatedSlot returns the index of the first step that names a slot twice, or len(steps).
func findRepeatedSlot(batch *decide.Batch, steps []step) int {
	lastStepNumbers := make([]int, len(batch.Slots))
	for index := range steps {
		for i := range steps[index].getSlotCount() {
			slotIndex := steps[index].getSlotIndex(i)
			if lastStepNumbers[slotIndex] == index+1 {
				return index
			}
			lastStepNumbers[slotIndex] = index + 1
		}
	}
	return len(steps)
}

// runStepWithRepeatedSlots sends step as a task of its own, since a separate slot must start from the current state.
func (s *session) runStepWithRepeatedSlots(batch *decide.Batch, step step) ([]jsonapi.StepReply, error) {
	inputs := step.run.Inputs
	firstIndexes := make([]int, len(inputs))
	step.repeatedStates = map[int]string{}
	byteCount := 0
	for i, input := range inputs {
		if firstIndexes[i] = slices.IndexFunc(inputs, func(other decide.Input) bool { return other.SlotIndex == input.SlotIndex }); firstIndexes[i] == i {
			continue
		}
		state := batch.Slots[input.SlotIndex].State
		step.repeatedStates[i] = formatState(state)
		if byteCount += len(step.repeatedStates[i]); isResident(state) {
			byteCount += residentCopyCost - len(step.repeatedStates[i])
		}
		if byteCount > maxRepeatedStateBytes {
			return []jsonapi.StepReply{{Err: fmt.Errorf("the command repeats items with over %d bytes of states, or over %d resident ones; register acceptsRepeatedSlots",
				maxRepeatedStateBytes, maxRepeatedStateBytes/residentCopyCost)}}, nil
		}
		if !isResident(state) {
			continue
		}
		reply, err := s.copyResidentState(batch, input.SlotIndex)
		if err != nil {
			return nil, err
		}
		if isLost := slices.Contains(reply.Lost, true); isLost || reply.Err != nil || reply.Error != nil {
			reply.Lost = append(make([]bool, i), isLost)
			return []jsonapi.StepReply{reply}, nil
		}
		step.repeatedStates[i] = *reply.States[0]
	}
	replies, err := s.runSingleStep(batch, step)
	if err == nil && len(replies[0].States) == len(inputs) {
		for i, firstIndex := range firstIndexes {
			replies[0].States[i] = replies[0].States[firstIndex]
		}
	}
	return replies, err
}

func (s *session) runSingleStep(batch *decide.Batch, only step) ([]jsonapi.StepReply, error) {
	return s.runTask(encodeSteps(batch, []step{only}))
}

// copyResidentState leaves the slot unchanged. An invalid reply has Err.
func (s *session) copyResidentState(batch *decide.Batch, slotIndex int) (jsonapi.StepReply, error) {
	copyStep := step{slotIndex: slotIndex}
	replies, err := s.runSingleStep(batch, copyStep)
	if err != nil {
		return jsonapi.StepReply{}, err
	}
	replies[0].Err = checkReply(batch, &copyStep, &replies[0])
	return replies[0], nil
}
