# A restart exceeded the memory setting

**Found by** an independent tester (a model), restarts.

**How it showed.** A node of 128 MiB reached 166 to 195 MiB in a plain restart. Without its checkpoint, one of 256 MiB with 9.6 million appends reached 1,481 MiB.

**Cause.** The copy of the last segment, the search for its frames and the replay each held a whole segment. The replay also put every record into the prepared table.

**Fix.** All three read in parts of at most 4 MiB, or one entry. A longer entry is verified in parts before it is allocated. The replay drops each record
that all partitions have passed.

**Tests.** `TestRecoveryHoldsNoWholeSegmentInMemory` and `TestReplayKeepsOnlyRecordsThatMayStillBeApplied`. The reported restart now peaks at 83 MiB. The case without a checkpoint, with 9.8 million appends, peaks at 122 to 124 MiB.

**A sibling,** found by the developers. If the indexes were deleted too, that node reached 4,462 MiB, because a replay flushed nothing. It now flushes and merges a partition whose
memtables are full, and peaks at 145 MiB. That start took 188 s instead of 100, in one run each on an overloaded machine. The test is `TestReplayOfTheWholeLogFlushesAndMergesItsIndexes`.
Without a checkpoint, a replay still keeps the location of every uncommitted record that compaction has not removed; that was not measured.

**Cost.** The time of an ordinary restart was not measured.
