package worker

import (
	"cmp"
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/decide/evidence"
)

var errInitialState = errors.New("the initial state is not worth its evidence")

// foldSampler is the decide.Fold.Function of a worker's fold.
type foldSampler struct {
	*evidence.Sampler
	name string
}

func (s *session) newFoldSampler(name string) *foldSampler {
	return &foldSampler{name: name, Sampler: evidence.NewSampler(func(sequences [][]*dcb.Event) (uint64, error) {
		return s.hashStates(s.folds[name], sequences)
	})}
}

func getSampler(fold *decide.Fold) *foldSampler { return fold.Function.(*foldSampler) }

// recordSamples takes the events that a step has folded into slot: those from the log, or those of a decision.
func recordSamples(slot *decide.Slot, stored []*dcb.Event, decided []dcb.Event, isIgnored bool) {
	f := getSampler(slot.Item.Fold)
	for _, event := range stored {
		f.RecordEvent(event, isIgnored)
	}
	for i := range decided {
		if slot.Item.Matches(&decided[i]) {
			f.RecordEvent(&decided[i], isIgnored)
		}
	}
}

// EncodeState implements decide.StateCodec.
func (s *session) EncodeState(fold *decide.Fold, state any) ([]byte, error) {
	if state == fold.Initial {
		return nil, errInitialState
	}
	text, err := s.exportState(fold, state)
	if err != nil {
		return nil, err
	}
	return getSampler(fold).AttachEvidence([]byte(text))
}

// DecodeState implements decide.StateCodec.
func (s *session) DecodeState(fold *decide.Fold, data []byte) (any, error) {
	text, err := getSampler(fold).CheckEvidence(data)
	if err != nil {
		return nil, err
	}
	return s.parseState(nil, string(text)), nil
}

// hashStates is the evidence.HashFunction of fold.
func (s *session) hashStates(fold *decide.Fold, sequences [][]*dcb.Event) (hash uint64, err error) {
	var batch decide.Batch
	var steps []step
	exports := make([]decide.Input, len(sequences))
	for i, events := range sequences {
		batch.Slots = append(batch.Slots, decide.Slot{Item: decide.Item{Fold: fold}, State: fold.Initial})
		if len(events) > 0 {
			steps = append(steps, step{slotIndex: i, events: events, isEvidence: true})
		}
		if len(events) > 0 && s.registration.ResidentPrefix != "" {
			steps = append(steps, step{slotIndex: i, exportedInput: &exports[i], isEvidence: true})
		}
	}
	if err := s.runSteps(&batch, steps); err != nil {
		return 0, err
	}
	for i, slot := range batch.Slots {
		text, isEncoded := cmp.Or(exports[i].State, slot.State).(string)
		if slot.Err != nil {
			text = ""
		} else if !isEncoded {
			return 0, errUnexportableState
		}
		hash = 31*hash + xxhash.Sum64String(text)
	}
	return hash, nil
}
