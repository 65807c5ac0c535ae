# A crash while a node abandoned a cluster left its sequencer log inconsistent

**Found by** a developer (a model), in 1 of 12,000 new simulation seeds (3005366 at 50b3fa0). It was not run on real processes.

**How it showed.** Two `init` calls overlapped, and a voter abandoned the cluster that could not form. It lost power during that write. After the restart it reported
a damaged log on an intact disk, and such a node accepts no `init`. A unit test then showed a second form: if the voter had already joined the other cluster,
it restarted with that cluster's snapshot and the abandoned cluster's entries.

**Cause.** A write replaces the snapshot first, and then the log file. That is right for a compaction, whose snapshot continues the log. After a reset the two are unrelated,
and all first snapshots have the same term and index.

**Fix.** A reset first empties the log file. A crash then leaves the old snapshot without a term, as a crash during the first write of a cluster does.

**Test.** `raftlog.TestCrashDuringAResetLeavesNoDamageAndNoEntryOfTheOldSnapshot` crashes before each file operation.

**Cost.** One more file replacement for each abandoned cluster.
