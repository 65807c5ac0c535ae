# A copy of an erased append acknowledges any data under its key

**Found by** an independent tester (a model). **Not fixed:** the fix was undone.

**Symptom.** After a restore, an import or a standby's copy of an erased append, a plain append under its key is a duplicate even if it differs in the erased data. Nothing of it is stored.

**Cause.** A backup has no digest of erased data, so the copy [cannot tell a retry from other data](bug-retry-confirms-erased-data.md#a-copy-has-a-and-c). It acknowledges both.

**Options.** To acknowledge neither, both need an error with the original positions. Each code was built, and answered the three clients of the sixth release on a restored node.

| Answer | Go | TypeScript and Python |
|---|---|---|
| `outcome_unknown` | Resends for 10 s | Resend for 10 s, and drop the positions |
| The same with a delay of one minute, as `Decide` has | Blocks for 60 s | End at once, and drop the positions |
| A new code | Ends at once | Resend for 10 s, and report `outcome_unknown` without positions |
| `idempotency_key_reused` | Ends at once | End at once, with the positions |

Each resend also commits a purge, and a program that obeys the manual repeats an unknown outcome for ever.

**The attempt** is commit e9ac49df: the last row, with a field `erasedCopy` in the error. On real processes, both releases' clients ended within a second on each kind of copy.

**Why it was undone.** A second tester showed that it moves the wrong answer to correct programs. A client of the sixth release does not know the field, so the true retry of a committed append learns that its key has "other events". A program may then report a failure, or sell again under a new key.
The bug needs a program that reuses a key with the same types, tags and quantities, so no total or condition is affected. The sixth release documents that comparison.

**Test.** `TestKnownBugRestoredErasedAppendAcknowledgesOtherData`.
