# A node was ready between its two checks of a truncated segment

**Found by** an independent tester (a model), storage.

**How it showed.** Prepared records were truncated while the voters were paused, and committed afterwards. The node was ready for 1.0 to 1.3 s before it found them damaged (3 of 3 runs).
Readiness permits the next disk fault. No loss was shown.

**Cause.** [The first check](bug-hidden-truncation-is-healthy.md) covers applied records, and the second starts once the others are applied or dropped. Readiness ignored the interval between them.

**Fix.** After a loss the node also reads its unapplied records. Unless all are intact on disk, it is not ready and reports a problem until the second check has ended.

**Failed attempt.** Always waiting for the second check let an intact prepare without a fence keep the node unready, which failed three cases of `TestNodeIsNotReadyAfterAWriteHasHiddenATruncation`.

**Test.** `TestTruncatedRecordIsFoundIfItCommitsAfterTheCheck`. On real nodes the first case passed 5 of 5 runs.
If the unapplied records are intact, the node is ready between the checks, and unready again during the second.

**Cost.** After a loss, one more read of the unapplied records of that segment. If one is lost or not written yet, readiness waits for the fences of all records that were prepared then, which can take the expiry of a dead gateway's lease.
