# Position and timestamp repeated across a restore (partly open)

**Found by** an independent tester (a model), core.

**Symptom.** A leader's clock was an hour ahead, and was corrected. After a restore within that hour, 20 new events had the positions and timestamps of 20 lost ones.
The manual recommends that pair as the key of an effect outside the store.

**Cause.** Timestamps never decrease, so they stay constant until the clock has caught up. The restored cluster inherited that constant.

**First fix.** A recovery or a restore advanced the timestamp by 1 µs. Two restores of one backup within that hour then both got the same microsecond.

**Fix.** The step is now 2 µs for each millisecond by which the last timestamp is ahead, so it differs between restores at different times. The result is odd, and a leader rounds its clock to an even
microsecond. Otherwise the later restore, which has the lower constant, would pass through the earlier one's when its clock catches up. A restore with `--complete` takes the step too.

| Rejected without a prototype | Reason |
|---|---|
| Wait for the clock, or refuse | A clock that was once years ahead would prevent every restore, and a flag that overrides it brings the bug back |
| A random step | It only makes the repetition rarer |
| A step for each microsecond | It triples the time for which timestamps are constant |

**Still open.** Equal readings of the clocks: two restores of one backup that end in the same millisecond. Two backups whose last timestamps differ, and are both ahead, likewise collide for one particular interval between the restores, to the millisecond.

An independent tester (a model) showed that correct clocks suffice, if two histories commit one position within the same 2 µs. A source and its restored copy took appends in lockstep, and 26 and 32 of 8,000 positions
had different events with one timestamp. With appends in turn, none of 4,684 had. Before the fix it was 17 of 8,000 (one run): the coarser resolution should double the rate.

No function of the clock excludes these cases. Two clusters that do not communicate can differ only in their IDs, and a timestamp has no room for those 64 bits. A finer resolution or a hash of the ID only makes a collision rarer.
An exact key needs the ID of the committing history on each event, which is a new feature.

**Tests.** `TestTwoRestoresOfOneBackupAheadOfTheClockRepeatNoTimestamp` and the others in `backup/timestamps_test.go`, `TestSuccessiveForksShareNoTimestamp` and `TestForcedRecoveriesAheadOfTheClockShareNoTimestamp`.
`TestForksInOneMillisecondShareNoTimestamp` and `TestSimultaneousCommitsOfTwoHistoriesShareNoTimestamp` are expected failures.

**Cost.** Timestamps have a resolution of 2 µs. Those that are ahead move further ahead by 0.2% per restore: 7 s for an hour, 18 hours for a year.
