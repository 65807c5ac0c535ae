# A repeated command got `idempotency_key_reused` from an owner that could not run it

**Found by** an independent tester (a model), in its check of the clients' record.

**Symptom.** With `trustsPeers`, 27 repetitions of committed TypeScript commands got that error. They differed from the first call only in a trace ID.

**Cause.** The owner replayed the command to compare its events. Its worker answered `isMismatch`, and a run without events counted as one with other events.
That was rare until commands with nested objects stayed in their process.

**Fix.** Such a replay returns the command to its origin.

**Test.** `TestMismatchedReplayDoesNotCountAsOtherEvents`.

**Cost.** Both processes read the item's history for it. Not measured.
