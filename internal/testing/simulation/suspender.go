package simulation

// suspender is a process or a network path. It runs work in order.
type suspender struct {
	hasEnded bool
	// suspendedWork accumulates while pauseCount is positive.
	pauseCount    int
	suspendedWork []func()
}

func (s *suspender) isRunning() bool { return !s.hasEnded && s.pauseCount == 0 }

// runUnlessSuspended defers work while s is paused, and drops it once s has ended.
func (s *suspender) runUnlessSuspended(work func()) {
	switch {
	case s.hasEnded:
	case s.pauseCount > 0:
		s.suspendedWork = append(s.suspendedWork, work)
	default:
		work()
	}
}

// pauseProcess suspends s until the returned function is called.
func (s *suspender) pauseProcess() (resume func()) {
	s.pauseCount++
	return func() {
		s.pauseCount--
		suspended := s.suspendedWork
		s.suspendedWork = nil
		for _, work := range suspended {
			s.runUnlessSuspended(work)
		}
	}
}
