# A replay with a gap, or with a failing flush, exceeded the memory setting

**Found by** an independent tester (a model), reviewing [the fix for restarts](bug-restart-exceeds-memory.md).

**How it showed.** One node of three, with 256 MiB, started without its checkpoint and without the index of one partition, after an early segment had been compacted.
It peaked at 291 MiB with 1.5 million appends, and at 514 MiB with 3 million.

**Cause.** Compaction had removed the first applied batches, so that partition stayed at position 0. The replay dropped only records that all partitions had passed, so it dropped none.

**Fix.** Of the records that only some partitions have passed, the replay keeps the newest 131,072. It still keeps every record that no applied batch names.
Dropping forgets only a location: neither a fence nor a sweep discards a replayed record of a hosted partition, and the search of the log finds it by its attempt or by its applied batch.
Ignoring partitions with a gap was rejected, since it also drops the newest records, which peers are the likeliest to lack.

**A sibling,** suspected by the tester and confirmed only in a unit test. A failed flush paused all flushes of a replay, and after each pause the same partition came first. The memtables of
the later partitions then grew without a bound. The pause now applies only to partitions whose own flush has failed. Their memtables still grow until a flush succeeds.

**Tests.** `TestReplayKeepsFewRecordsForAPartitionWithAGap`, whose only node has the only copy of each dropped record, and `TestFailingFlushDoesNotPauseTheOtherFlushesOfAReplay`.
The reported case with 1.5 million appends peaks at 137 MiB instead of 287, in one run each.

**Cost.** If no peer has the older records, as on a single node, the partition waits for searches of the log instead of finding them at once. That time was not measured.
