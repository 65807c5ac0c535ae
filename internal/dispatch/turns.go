package dispatch

const (
	// maxHeldHeartbeats is the age (about 2 s) at which a turn that another
	// session waits for is taken from its live holder. It must exceed the commit
	// latency under overload, since every expiry can cut a chain (journal/decide.md).
	maxHeldHeartbeats = 20
	// maxTurnsPerSession bounds the table. Further turns are granted without exclusion.
	maxTurnsPerSession = 1 << 16
)

// turnTable holds the FIFO queue of each key that has a holder.
type turnTable map[uint64]*turnQueue

type turnQueue struct {
	// sessions is never empty; the first is the holder.
	sessions       []*session
	heldHeartbeats int
}

func (t turnTable) acquire(key uint64, s *session) {
	if _, isQueued := s.turnKeys[key]; isQueued {
		return
	}
	if len(s.turnKeys) >= maxTurnsPerSession {
		grantTurn(key, s)
		return
	}
	s.turnKeys[key] = struct{}{}
	if queue := t[key]; queue != nil {
		queue.sessions = append(queue.sessions, s)
		return
	}
	t[key] = &turnQueue{sessions: []*session{s}}
	grantTurn(key, s)
}

func (t turnTable) release(key uint64, s *session) {
	if _, isQueued := s.turnKeys[key]; !isQueued {
		return
	}
	delete(s.turnKeys, key)
	queue := t[key]
	wasHolder := queue.sessions[0] == s
	queue.sessions = removeFromList(queue.sessions, s)
	if len(queue.sessions) == 0 {
		delete(t, key)
	} else if wasHolder {
		queue.heldHeartbeats = 0
		grantTurn(key, queue.sessions[0])
	}
}

// expireHolders runs once per heartbeat.
func (t turnTable) expireHolders() {
	for key, queue := range t {
		if queue.heldHeartbeats++; queue.heldHeartbeats > maxHeldHeartbeats && len(queue.sessions) > 1 {
			t.release(key, queue.sessions[0])
		}
	}
}

func grantTurn(key uint64, s *session) {
	response := s.editResponse()
	response.GrantedKeys = append(response.GrantedKeys, key)
}
