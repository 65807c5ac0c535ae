package worker

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/decide/router"
	"github.com/wildgate/tagstore/internal/decide/witness"
)

// trialInterval exceeds maxRunCount, because a trial is a task of its own that interrupts the batches of a hot item.
const trialInterval = 4 * maxRunCount

// textCodec is the decide.StateCodec of the states that are already in the worker's encoding.
type textCodec struct{}

// EncodeState implements decide.StateCodec.
func (textCodec) EncodeState(_ *decide.Fold, state any) ([]byte, error) {
	if text, isEncoded := state.(string); isEncoded {
		return []byte(text), nil
	}
	return nil, errUnexportableState
}

// DecodeState implements decide.StateCodec.
func (textCodec) DecodeState(_ *decide.Fold, data []byte) (any, error) { return string(data), nil }

// hashOutcome returns 0 for a run without a result.
func hashOutcome(run *decide.Run) uint64 {
	if encoded, exists := run.Result.(result); exists {
		return witness.HashOutcome(run, xxhash.Sum64(encoded))
	}
	return 0
}

// runChecks is the router's Config.RunChecks. Each run has slots of its own.
func (s *session) runChecks(checks []router.Check) error {
	batch := decide.Batch{Runs: make([]decide.Run, len(checks))}
	steps := make([]step, 0, len(checks))
	for i, check := range checks {
		states, err := s.witnesses.DecodeStates(nil, check.Command.Items, check.States)
		if err != nil {
			continue
		}
		run := &batch.Runs[i]
		run.Command, steps = check.Command.Value, append(steps, step{run: run, isTrial: len(check.States) == 0})
		for j, item := range check.Command.Items {
			run.Inputs = append(run.Inputs, decide.Input{SlotIndex: len(batch.Slots), Fold: item.Fold})
			batch.Slots = append(batch.Slots, decide.Slot{Item: item, State: states[j]})
		}
	}
	err := s.runSteps(&batch, steps, math.MaxInt64)
	for i := range checks {
		// An exception is a result, so a run without one is a mismatch, or has lost a state.
		checks[i].OutcomeHash = hashOutcome(&batch.Runs[i])
		checks[i].IsSkipped = checks[i].OutcomeHash == 0
	}
	return err
}
