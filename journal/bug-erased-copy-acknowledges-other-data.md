# A copy of an erased append acknowledged any data under its key

**Found by** an independent tester (a model).

**Symptom.** After a restore, an import or a standby's copy of an erased append, a plain append under its key was a duplicate even if it differed in the erased data. Nothing of it was stored.

**Cause.** A backup has no digest of erased data, so the copy [cannot tell a retry from other data](bug-retry-confirms-erased-data.md#a-copy-lacks-a-or-b). It acknowledged both.

**Options.** Neither may be acknowledged, so both need an error with the original positions. Each code was built, and answered the three clients of the sixth release on a restored node.

| Answer | Go | TypeScript and Python |
|---|---|---|
| `outcome_unknown` | Resends for 10 s | Resend for 10 s, and drop the positions |
| The same with a delay of one minute, as `Decide` has | Blocks for 60 s | End at once, and drop the positions |
| A new code | Ends at once | Resend for 10 s, and report `outcome_unknown` without positions |
| `idempotency_key_reused` | Ends at once | End at once, with the positions |

Each resend also commits a purge, and a program that obeys the manual repeats an unknown outcome for ever.

**Fix.** The last row. The error has `erasedCopy`, and its message says that the events may be the original ones. A difference in anything that the erasure has left gives the ordinary error.
The code is true: the key has committed, and this call has not. The commit was on another cluster, and no client lists both.
`Decide` turns `erasedCopy` into `outcome_unknown`, as before. An import and a standby have their own comparison, and projections use no keys.
The original cluster, and a standby that copied the append before its erasure, have the digest, and still answer a retry as a duplicate.

**Tests.** `TestRestoredErasedAppendAcknowledgesNoOtherData`, `restore.test.ts` and `test_erasure.py`. On real processes, both releases' clients ended within a second on each kind of copy.

**Cost.** On a copy, the true retry of an erased append is no longer a duplicate. A program that answers `idempotency_key_reused` with a new key would append it again.
`TestNextBackupErasesAndRestoreKeepsTheErasure` and `TestRetryOfAnErasedAppendLeavesNoDataOnDisk` expected the duplicate, and now expect the error. The error has one more field.
