# Position and timestamp repeated across a restore (partly open)

**Found by** an independent tester (a model), core.

**Symptom.** A leader's clock was an hour ahead, and was corrected. After a restore within that hour, 20 new events had the positions and timestamps of 20 lost ones.
The manual recommends that pair as the key of an effect outside the store.

**Cause.** Timestamps never decrease, so they stay constant until the clock has caught up. The restored cluster inherited that constant.

**Fix.** A recovery, or a restore that forks the history, advances the timestamp by 1 µs. A plain import must not, or its events get the timestamp of a later restore.

**Still open.** Two restores of one backup within that hour both get the next microsecond. Both start from the same bytes, and neither knows what the other has chosen.
A random step would only make the repetition rarer, and would move the timestamps further ahead.

**Tests.** `TestRestoredClusterRepeatsNoTimestampOfALostImport`, `TestRestoredClusterRepeatsNoTimestampThatIsAheadOfItsClock`, and `TestTwoRestoresOfOneBackupAheadOfTheClockRepeatNoTimestamp` as an expected failure. The recovery has no test.

**Cost.** None.
