# A start waited 60 s for each partition that needed an unreadable record

**Found by** an independent tester (a model), review of the fixes of bad sectors.

**How it showed.** With one bad sector in a patch file, a node on two cores spent a minute on each pair of partitions, and was not ready meanwhile.

**Cause.** The records of the first replayed batches precede the replay's start, so each partition reads them itself. Each had its own timeout, and only one partition per core ran at a time.

**Fix.** The whole batch is repeated within one timeout, which starts again when a partition advances.

**Test.** `TestStartWaitsOnceForTheUnreadableRecordsOfOneBatch`.

**Cost.** None without a device error.
