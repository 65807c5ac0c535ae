# TypeScript calls that needed a partition without a quorum stopped the others

**Found by:** an independent tester (a model), clients.

**Symptom.** With 2 of 5 nodes down, about 40% of the keys lacked a quorum. At 1,000 commands/s, 9,724 of 15,004 were `overloaded`, and successes took a median
of 9,972 ms. At 3,000 appends/s, it was 34,662 of 44,988 and 9,985 ms.

**Cause.** A call kept its permit through all resends. A gateway also retried up to 4,096 such commands of a worker for 15 s, and a handle sends only 2,048.

**Fix.** A call that the cluster refuses as `unavailable` moves to a second semaphore. A gateway retries at most 1,024 such commands of a worker.
Both loads then had no `overloaded`, and a median of 26 ms.
Two alternatives were rejected without a trial. Releasing the permit between sends leaves the rate of resends unbounded.
Ending the resends while others wait would fail a burst during an ordinary election.

**Tests.** `clients/typescript/test/unavailable.test.ts`, and `TestCommandsWithoutAQuorumLeaveHalfOfAWorkersPermits` in `internal/decide`.

**Cost.** Up to twice as many calls run during and just after an outage. A call that is refused only once waits behind those that lack a quorum.
A worker's commands get `unavailable` at once beyond 1,024 waiting ones, instead of 4,096.
