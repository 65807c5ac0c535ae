package dispatch

import (
	"unique"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// maxHeldHeartbeats is the age (about 2 s) at which a turn that another
	// session waits for is taken from its live holder. It must exceed the commit
	// latency under overload, since every expiry can cut a chain (journal/decide.md).
	maxHeldHeartbeats = 20
	// maxTurnsPerSession bounds the table. Further turns are granted without exclusion.
	maxTurnsPerSession = 1 << 16
	// maxStateBytes bounds the states that wait for a holder. Beyond it, random ones are dropped.
	maxStateBytes      = 32 << 20
	stateOverheadBytes = 128
)

type turnTable struct {
	// queues has the FIFO queue of each key that has a holder.
	queues map[uint64]*turnQueue
	// states has what the last holder of a key left for the next.
	states     map[uint64]turnState
	stateBytes int
}

type turnQueue struct {
	// sessions is never empty; the first is the holder.
	sessions       []*session
	heldHeartbeats int
}

type turnState struct {
	group   unique.Handle[groupName]
	payload []byte
}

func newTurnTable() turnTable {
	return turnTable{queues: map[uint64]*turnQueue{}, states: map[uint64]turnState{}}
}

func (t *turnTable) acquireTurn(key uint64, s *session) {
	if _, isQueued := s.turnKeys[key]; isQueued {
		return
	}
	if len(s.turnKeys) >= maxTurnsPerSession {
		t.grantTurn(key, s)
		return
	}
	s.turnKeys[key] = struct{}{}
	if queue := t.queues[key]; queue != nil {
		queue.sessions = append(queue.sessions, s)
		return
	}
	t.queues[key] = &turnQueue{sessions: []*session{s}}
	t.grantTurn(key, s)
}

func (t *turnTable) releaseTurn(key uint64, s *session) {
	if _, isQueued := s.turnKeys[key]; !isQueued {
		return
	}
	delete(s.turnKeys, key)
	queue := t.queues[key]
	wasHolder := queue.sessions[0] == s
	queue.sessions = removeFromList(queue.sessions, s)
	if len(queue.sessions) == 0 {
		delete(t.queues, key)
	} else if wasHolder {
		queue.heldHeartbeats = 0
		t.grantTurn(key, queue.sessions[0])
	}
}

// expireHolders runs once per heartbeat.
func (t *turnTable) expireHolders() {
	for key, queue := range t.queues {
		if queue.heldHeartbeats++; queue.heldHeartbeats > maxHeldHeartbeats && len(queue.sessions) > 1 {
			t.releaseTurn(key, queue.sessions[0])
		}
	}
}

// grantTurn removes the state, so that a holder never gets one that misses its predecessor's appends.
func (t *turnTable) grantTurn(key uint64, s *session) {
	response := s.editResponse()
	response.GrantedKeys = append(response.GrantedKeys, key)
	if state, exists := t.takeState(key); exists && state.group.Value() == s.group {
		response.TurnStates = append(response.TurnStates, &tagstorev1.TurnState{Key: key, Payload: state.payload})
	}
}

// storeState ignores a session that no longer holds the turn.
func (t *turnTable) storeState(state *tagstorev1.TurnState, s *session) {
	if queue := t.queues[state.Key]; queue == nil || queue.sessions[0] != s || len(state.Payload) > tagstorev1.MaxTurnStateBytes {
		return
	}
	t.takeState(state.Key)
	t.states[state.Key] = turnState{unique.Make(s.group), state.Payload}
	if t.stateBytes += len(state.Payload) + stateOverheadBytes; t.stateBytes <= maxStateBytes {
		return
	}
	for key := range t.states {
		if t.takeState(key); t.stateBytes <= maxStateBytes {
			return
		}
	}
}

func (t *turnTable) takeState(key uint64) (turnState, bool) {
	state, exists := t.states[key]
	if exists {
		delete(t.states, key)
		t.stateBytes -= len(state.payload) + stateOverheadBytes
	}
	return state, exists
}

func (t *turnTable) clearStates() { t.states, t.stateBytes = map[uint64]turnState{}, 0 }
