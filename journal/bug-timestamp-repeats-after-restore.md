# Position and timestamp repeated across a restore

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

**What that left.** Equal readings of the clocks: two restores of one backup that end in the same millisecond. Two backups whose last timestamps differ, and are both ahead, likewise collide for one particular interval between the restores, to the millisecond.

An independent tester (a model) showed that correct clocks suffice, if two histories commit one position within the same 2 µs. A source and its restored copy took appends in lockstep, and 26 and 32 of 8,000 positions
had different events with one timestamp. With appends in turn, none of 4,684 had. Before the fix it was 17 of 8,000 (one run): the coarser resolution should double the rate.

No function of the clock excludes these cases. Two clusters that do not communicate can differ only in their IDs, and a timestamp has no room for those 64 bits. A finer resolution or a hash of the ID only makes a collision rarer.

**Cost.** Timestamps have a resolution of 2 µs. Those that are ahead move further ahead by 0.2% per restore: 7 s for an hour, 18 hours for a year.

## The exact key: history and position

Each event now has a `historyId`, and the manual recommends that with the position. The gateway derives it from the cluster's list of histories: the oldest recorded one whose fork is at or beyond the position, and otherwise the current one.
A history has one event at each position, and a fork bounds only events that it really has, so equal keys mean equal events. No clock is involved, and nothing is stored per event.

| Option | Result |
|---|---|
| The current cluster ID | Unique, but a restore changes the key of every event, so a handler that resumes from an older checkpoint repeats effects |
| Send the list, and let clients derive the ID | Three implementations, and a cached list is wrong once a restore is extended |
| The ID in each gRPC event | 18 bytes and an allocation per event. It is therefore sent only where it changes within a message. JSON has it in each event, 31 bytes, since server-sent events stand alone |
| An empty ID for a history that an earlier release did not record | Unrelated clusters would share those keys. Such events take the oldest recorded ID |

The step of the timestamp at a fork stays. The fifth release recommended position and timestamp as the key, and without the step such a program would collide after every restore of a backup that is ahead of the clock.

**Tests.** `TestHistoryIDSurvivesRestoresAndDiffersBetweenCopies`, `TestEventsKeepTheirHistoryIDThroughAForcedRecovery` and `TestFindHistoryID`. They replace two expected failures about equal timestamps.
The step has `TestTwoRestoresOfOneBackupAheadOfTheClockRepeatNoTimestamp` and `TestSuccessiveForksShareNoTimestamp`.
