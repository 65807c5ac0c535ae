package worker

import (
	"errors"
	"strings"

	"github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

// A state is a string in the worker's encoding, which is immutable, or a *residentState.

var errUnexportableState = errors.New("the worker cannot encode the state")

// residentState names a state that stays in the worker, which folds events into it in place.
type residentState struct {
	name string
	// isUnexportable saves later round trips, once the worker has refused to encode the state.
	isUnexportable bool
}

func isResident(state any) bool {
	_, ok := state.(*residentState)
	return ok
}

func formatState(state any) string {
	if resident, ok := state.(*residentState); ok {
		return resident.name
	}
	return state.(string)
}

func (s *session) isResidentName(text string) bool {
	return s.registration.ResidentPrefix != "" && strings.HasPrefix(text, s.registration.ResidentPrefix)
}

// parseState returns the state that follows previous, from its text in a reply.
func (s *session) parseState(previous any, text string) any {
	if resident, ok := previous.(*residentState); ok && resident.name == text {
		return previous
	} else if s.isResidentName(text) {
		return &residentState{name: text}
	}
	s.states.addState(s, text)
	return text
}

func getFoldName(fold *decide.Fold) string { return fold.Function.(string) }

// EncodeState implements decide.StateCodec.
func (s *session) EncodeState(fold *decide.Fold, state any) ([]byte, error) {
	text, err := s.exportState(fold, state)
	return []byte(text), err
}

// DecodeState implements decide.StateCodec.
func (s *session) DecodeState(_ *decide.Fold, data []byte) (any, error) {
	return s.parseState(nil, string(data)), nil
}

// exportState returns the worker's encoding of state.
func (s *session) exportState(fold *decide.Fold, state any) (string, error) {
	if text, ok := state.(string); ok {
		return text, nil
	}
	if resident, ok := state.(*residentState); ok && !resident.isUnexportable {
		fields := jsonapi.AppendSlot([]byte(`"steps":[{"slots":[0],"exports":true}],"slots":[`), getFoldName(fold), nil, resident.name)
		replies, err := s.runTask(append(fields, ']'), 1)
		if err != nil {
			return "", err
		}
		if states := replies[0].States; len(states) == 1 && states[0] != nil && *states[0] != "" && !s.isResidentName(*states[0]) {
			return *states[0], nil
		}
		resident.isUnexportable = true
	}
	return "", errUnexportableState
}
