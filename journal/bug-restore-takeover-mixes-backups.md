# A restore that took over a running one kept the other backup's events

**Found by** an independent tester (a model), operator's tools.

**How it showed.** While one backup was being restored, the operator started the restore of [an edited copy](bug-backup-continues-edited-history.md). It failed, and its repetition succeeded. The cluster then served three events from before the edit (4 of 4 runs).

**Cause.** The second run compared the store through the head that it had read at its start. The first wrote on until the second recorded its source ID, and that ID told the repetition to compare only the last append.

**Fix.** A takeover first records an ID under which no run writes. If the head has moved, it compares again. Only then does it record its own ID, so an interruption at any point leads to a full comparison.
A fence under the first run's ID would not do: a repetition of that run could write behind it.

**Test.** `TestRestoreComparesWhatAnotherRunWritesBeforeTheTakeover`.

**Cost.** One more log entry per takeover, and a second comparison if the other run was still writing. A second restore of an earlier release's backup now stops the first.
