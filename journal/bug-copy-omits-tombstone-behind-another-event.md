# A replica that caught up skipped a tombstone behind another event

**Found by** an independent tester (a model). The sixth release has it too.

**Symptom.** An import had appends with an ordinary event and then a tombstone, which `erase` never writes. A node that was down meanwhile then served some erased events and results for good.

**Cause.** A lane sends an append to all partitions if any event is a tombstone. A peer that selects the rows of a copy tested only the first event, and so did the leader for the notes of its locks.

**Fix.** Both test all events. Refusing such appends was rejected, because stores and their backups may already have them.

**Tests.** `TestReplicaThatCatchesUpAppliesATombstoneBehindAnOrdinaryEvent`, `TestTombstoneBehindAnOrdinaryEventOutdatesTheLocks`. The tester's script passed 2 of 2 runs, and failed 2 of 2 without the fix.

**Affected stores.** The node lacks the tombstone, so repeating its erasures does not help. After the upgrade and the deletion of its `replica/` directory, it served no erased data in 2 of 2 runs.

**Cost.** A loop over the events of each commit in the leader, and of each row in a copy. Not timed.
