# After a rebuild, the scrub skipped idle partitions for good

**Found by** an independent tester (a model), storage.

**How it showed.** A flipped bit in an old record was not found in 60 s, although a pass takes 16 s.

**Cause.** An inspection moves each partition's cursor to the damaged position. The cursor returned to the start only if a record followed it.

**Fix.** An empty listing also ends the pass. The cursor of the index scrub always names a run.

**Tests.** `TestScrubOfIdlePartitionContinuesAfterAnInspection`.

**Cost.** None.
