# A worker's failed copy corrupted the committed state

**Found by** an independent tester (a model), reviewing the decision engine.

**How it showed.** A worker answered one `copies` step with an error, and ran the later steps of the task. That command failed and wrote nothing, but 14 of 10 seats were then sold.

**Cause.** The worker's slot still named the original, so it folded the later steps into that. The gateway kept the original as its committed copy, because it took every copy step as protecting it.

**Fix.** After a copy step without a valid new state, the gateway gives the original up, also if it discards that step after another's failure. The state is folded from the log again.

**Tests.** `TestFailedCopyGivesUpTheOriginal` and `TestFailedCopyAfterAnotherFailureGivesUpTheOriginal` in `internal/server/worker`.

**Cost.** One refold per failed copy; not measured.
