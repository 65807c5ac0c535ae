# A backup with a repeated key could not be restored

**Found by** an independent tester (a model), operator tools.

**Symptom.** The third release committed a key twice if a resend had a higher `key_created_after`. `backup` and `check-backup` accepted that history.
`restore` stopped at the second use with `idempotency_key_reused`, at every attempt, and left the target offline.

**Cause.** A restored append ran the ordinary key check over the whole history, although its position already decides whether it may commit.

**Fix.** For an append with a position of its own, the gateway's lookup and the sequencer's window count only a use of the key at or after that position
(`RestoredAppend.KeyAfter`). A resend is therefore still a duplicate.

An index run answers with one use per key. If a stream fails right after a repeated key, and the leader changes too, the resend can find the earlier use and get a
conflict. The command then fails, and its repetition continues from the head.

**Test.** `TestRepeatedKeysAreRestored` has the earlier use in the window, and only in the index. `TestResendOfARestoredAppendIsADuplicate` guards the resend.
`TestDecreasingTimestampsAreRestored` settles a related suspicion: such a history restored exactly before the change too.

**Cost.** One varint per restored append in a commit batch (peer wire version 10), and one store per request in the sequencer. Not measured.
