# A deleted active segment was repaired into the same unlinked file

**Found by** an independent tester (a model), storage.

**How it showed.** A running node whose newest segment was deleted rebuilt its partitions about 990 times in 15 s, while it was ready and reported no problem.
After the same fault on each node in turn, a restart left 0 of 300 events. With all data directories deleted, one more append was acknowledged.

**Cause.** The writer kept its descriptor until the segment was full, and writes and syncs of an unlinked file succeed. Readiness ignored queued repairs.

**Fix.** After each sync the writer checks that the segment's path still names its file. Otherwise it copies the open file there before the write counts as durable,
which also saves the records of a one-node cluster. If the store's directory is gone, the node stops and acknowledges nothing.
A node is not ready while any damage that it has found is unrepaired. Every other file of a replica gets its name by a rename after its sync.

**Tests.** `TestDeletedActiveSegmentIsRestoredBeforeTheNextAcknowledgment`, `TestDeletedActiveSegmentIsRebuiltOnce`, `TestNodeWithoutItsDataDirectoryAcknowledgesNothing` and
`TestNodeIsNotReadyWhileNoPeerSuppliesADamagedRecord`. `TestNodeRepairsEachMissingTruncatedOrOldFile` and `TestSingleNodeWithAMissingTruncatedOrOldFileIsCompleteOrReportsIt`
apply each fault to each file of a running and of a stopped node.

**Cost.** Two `stat` calls per group write; not measured. A node fails `/readyz` during a repair, and a one-node cluster does so for as long as a record is damaged.
