# The client shed the appends of the test of their order

**Found by** a model, which repeated the client's tests with the race detector and `GOMAXPROCS=1`.

**Symptom.** `TestAsyncAppendsKeepSubmissionOrder` got `overloaded`.

**Cause.** The test. It submits 50,000 appends faster than they are answered. If that takes over `credit.OverloadDuration`, which is 2 s, the client refuses calls, as it should.

**Fix.** Each callback resets the client's overload detector, and the session has no timeouts, since resends keep no order. Every append must still commit, in order. `window_test.go` covers shedding on a simulated clock.

**Rejected.** Holding the answers until all are submitted, or accepting refusals, would check less. Follow-ups are never shed, but overtake the queue.

**Test.** Of 10 copies at once on two busy cores, 8 failed before and none afterwards.

**Cost.** None.
