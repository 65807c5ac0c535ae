# A restart exceeded the memory setting

**Found by** an independent tester (a model), restarts.

**How it showed.** A node of 128 MiB reached 166 to 195 MiB in a plain restart. Without its checkpoint, one of 256 MiB with 9.6 million appends reached 1,481 MiB.

**Cause.** The copy of the last segment, the search for its frames and the replay each held a whole segment. The replay also put every record into the prepared table.

**Fix.** All three read in parts of at most 4 MiB, or one entry. A longer entry is verified in parts before it is allocated. The replay drops each record
that all partitions have passed.

**Tests.** `TestRecoveryHoldsNoWholeSegmentInMemory` and `TestReplayKeepsOnlyRecordsThatMayStillBeApplied`. The reported restart now peaks at 83 MiB. The case without a checkpoint was not run again at its size.

**Cost.** The time of a restart was not measured.
