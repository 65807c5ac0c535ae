# An invalid append answered a command without a check

**Found by** an independent tester (a model), decision engine.

**How it showed.** A decider returned 5,000 events, over the limit of 4,096. A key that had committed earlier was then answered with `invalid_argument` and without `Committed`.
After another writer had reduced the state, the command still failed, in 20 of 20 calls.

**Cause.** The client validates an append before it sends it, and the executor passed that error on. Only the sequencer tests the key and the condition, so neither was tested, and the cached state never became stale.

**Fix.** `Batch.evaluateRun` validates the events and limits of each run, and treats a failure as the decider's error. That becomes a check with the key, as every refusal does. Workers' replies were already validated there.

**Tests.** `TestRepeatedKeyIgnoresInvalidAppendOnCurrentState` and `TestInvalidAppendFromStaleStateIsNoAnswer` in `client/decide`.

**Cost.** Each append is validated twice; not measured. Status counts such a command as refused, not as failed.
