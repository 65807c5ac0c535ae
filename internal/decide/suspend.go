package decide

import "github.com/wildgate/tagstore/dcb"

// Dependencies, handoffs and locks belong to one gateway. A move to another would cut every chain, and leave its
// locks held until they are revoked. Before a planned move, the executor therefore pauses for about one round trip.

var errAcquisitionCanceled = dcb.Errorf(dcb.CodeUnavailable, "the lock request was canceled before a move to another gateway")

// Suspend starts no further attempts and requests no lock until Resume, and gives up all locks and the requests for them.
func (e *Executor) Suspend() {
	e.scheduler.isSuspended = true
	for i := range e.chains {
		locker := e.chains[i].locker
		locker.isSuspended = true
		for _, l := range locker.listLocks() {
			if l.state == lockRequested {
				e.cancelAcquisition(l)
			}
		}
		locker.yieldLocks(dcb.LockName{})
	}
}

// Resume ends a Suspend.
func (e *Executor) Resume() {
	e.scheduler.isSuspended = false
	for i := range e.chains {
		locker := e.chains[i].locker
		locker.isSuspended = false
		for _, l := range locker.listLocks() {
			locker.markChanged(l)
		}
	}
}

// IsIdle reports whether the last Flush has left no request in flight and no decision that can advance.
func (e *Executor) IsIdle() bool {
	return e.requestCount+e.acquisitionCount == 0 && e.getFlushTime() > e.now
}

// cancelAcquisition also voids a grant that is already on its way.
func (e *Executor) cancelAcquisition(l *lock) {
	l.acquisition.isCanceled = true
	e.sendRequest(&Release{dcb.LockRelease{ChainID: l.chain.id, Name: l.name}})
}
