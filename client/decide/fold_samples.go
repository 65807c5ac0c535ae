package decide

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide/evidence"
)

// addSampler makes f record the events that it folds, and sets its stateCodec, which sends and checks them as evidence.
func (f *foldFunctions) addSampler(initial any, hasExactEquality bool) *evidence.Sampler {
	applyEvent := f.applyEvent
	sampler := evidence.NewSampler(func(sequences [][]*dcb.Event) (hash uint64, _ error) {
		for _, events := range sequences {
			state := initial
			for _, event := range events {
				var err error
				if state, err = applyEvent(state, event); err != nil {
					state, hash = initial, hash+1
				}
				hash = combineHashes(hash, hashValue(state))
			}
		}
		return hash, nil
	})
	f.applyEvent = func(state any, event *dcb.Event) (any, error) {
		next, err := applyEvent(state, event)
		if err == nil {
			sampler.RecordEvent(event, hasExactEquality && next == state)
		}
		return next, err
	}
	f.stateCodec.Encode = func(state any) ([]byte, error) {
		data, err := f.writeState(new(valueWriter), state)
		if err != nil {
			return nil, err
		}
		return sampler.AttachEvidence(data)
	}
	f.stateCodec.Decode = func(data []byte) (any, error) {
		data, err := sampler.CheckEvidence(data)
		if err != nil {
			return nil, err
		}
		return f.readState(data)
	}
	return sampler
}
