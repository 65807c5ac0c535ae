# A restore under faults ended with `invalid_argument`

**Found by** an independent tester (a model), in 5 of 30 restores with kills and pauses. Repeating the command completed it.

**Cause.** A restored key is checked at the position before its own, and the sequencer tests keys before dependencies. If the predecessor had to be retried, its follower was therefore beyond the head, which is final.

**Fix.** The lane takes that verdict for a failed dependency unless the predecessor has committed. The tester's script then passed 30 of 30 runs.

**Test.** `TestRestoredAppendIsBeyondTheHeadOnlyAfterItsPredecessorHasCommitted`.
