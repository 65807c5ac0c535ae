# One clock that was briefly ahead froze all later timestamps

**Found by** an independent tester (a model).

**Symptom.** The leader's clock was a year ahead for 2 s, in which a readiness probe committed an entry. Every later event had that one timestamp, status was healthy, and `import --keep-positions` refused the cluster's export.

**Cause.** Each entry carried the leader's clock, and the state keeps the maximum.

**Fix.** Each Raft message carries its sender's clock. The leader advances the latest reading of each voter by its monotonic clock, and takes the lower median with its own.
It uses its own clock if that is within 1 s, because readings are late by their time in transit. Votes are Raft messages, so a new leader has a reading for its first entry, and nothing waits.

| Option | Result |
|---|---|
| Limit the step between two entries | An idle or stopped cluster makes a large step legitimately |
| Followers reject an entry from the future | Commits would depend on clocks |
| Only an upper bound | A leader whose clock is behind would freeze timestamps although two good clocks are known |
| Keep advancing the reading of a voter that is down | It breaks the tie between two clocks, but one jump of both of the leader's clocks would then be a majority. Readings advance by at most 1 s |
| Lower median of the voters that answer (chosen) | Of two clocks the earlier wins. If that one is wrong, timestamps pause, and recover with it |

The first timestamp of a restore or recovery [grows with the distance to the clock](bug-timestamp-repeats-after-restore.md). With the lower median, a clock that is a year behind would put it 18 hours ahead, so that step uses the upper median.

**Status** does not use these readings: a follower cannot tell a leader that is behind from a message that was delayed. Each reply of a survey has its node's clock, which was read between the survey's start and the reply's arrival.
A node is named only if that whole range is over 1 s from the median's. This covers nodes that may become voters later.

**Import.** A single node still inherits its own jump, and its leader then reports the distance in the status. The bound of one hour now applies only to files that are no export.

**Tests.** `sequencer/timestamps_test.go`, `simulation/clocks_test.go` and `TestExportThatIsFarAheadOfTheClockImports`. The simulator never corrects a clock that it has shifted,
so its final check of the status now accepts a problem about a clock, if that clock really disagrees with at least half of the nodes.

**Cost.** 8 bytes and one reading of the clock per Raft message, and 149 to 166 ns per entry with five voters, without an allocation (`BenchmarkGetTimestamp`).
