package dispatch

const (
	// maxHeldHeartbeats is the age (about 2 s) at which a turn that another
	// session waits for is taken from its live holder. It must exceed the commit
	// latency under overload, since every expiry can cut a chain (journal/decide.md).
	maxHeldHeartbeats = 20
	// maxTurnsPerSession bounds the table. Further turns are granted without exclusion.
	maxTurnsPerSession = 1 << 16
)

type turnTable struct {
	// queues has the FIFO queue of each key that has a holder.
	queues map[uint64]*turnQueue
}

type turnQueue struct {
	// sessions is never empty; the first is the holder.
	sessions       []*session
	heldHeartbeats int
}

func newTurnTable() turnTable {
	return turnTable{queues: map[uint64]*turnQueue{}}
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

func (t *turnTable) grantTurn(key uint64, s *session) {
	response := s.editResponse()
	response.GrantedKeys = append(response.GrantedKeys, key)
}
