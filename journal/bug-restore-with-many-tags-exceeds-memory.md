# A restore or import of events with many tags exceeds `memory`

**Found by** an independent tester (a model), operator's tools.

**How it showed.** 30,000 appends with 64 distinct tags each took three nodes of 256 MiB with 1,024 partitions to over 400 MiB.
The developers then found that a longer restore also exceeded 512 MiB with 256 partitions, and that counts failed for up to 57 s after it.

**Causes,** from heap profiles.

1. A commit is acknowledged before it is indexed, and a restore has no condition that waits for an index. So its commits queued in each partition of their tags, 204 MB in all. The bounds on those queues are per partition.
2. A memtable has at least 64 KiB. Two for each of 1,024 partitions may take 128 MiB, although their share of a node of 256 MiB is 21 MiB. The profile showed 90 MB.

**Fix of the first.** After each 131,072 tags, the command reads at the head, which waits for a replica of every partition. A batch also has at most 4,096 tags.
A replica that is slower than its peers may still fall behind, up to its own bounds.

Peaks of the three nodes in MiB, until 4 s after a count of all events. Each has `GOMAXPROCS` 3 or 4, at a load average of 100 to 270 on 32 cores, so the times are rough:

| Command, appends, tags, partitions, `memory` | Before | After | Time before | After |
|---|---|---|---|---|
| Restore, 300,000, 24, 256, 512 MiB | 511, 716, 823 | 451, 461, 461 | 39 s, and 17 s until a count | 52 s, and 0 s |
| The same again | 803, 940, 836 | 408, 472, 391 | 37 s, and 57 s | 45 s, and 0 s |
| Restore, 30,000, 64, 1,024, 256 MiB | 363, 421, 348 | 264, 290, 298 | 9 s, and 26 s | 41 s, and 1 s |
| Import of those | 301, 338, 381 | 278, 265, 261 | 25 s, and 3 s | 38 s, and 0 s |

**Cost.** The command now includes the time of indexing. With 64 partitions, in three alternating runs of a prototype, 30,000 appends of 64 tags took 9.1 to 10.5 s instead of 7.2 to 9.5 s,
and 500,000 of 3 tags 6.1 to 7.9 s instead of 5.8 to 7.4 s. A long `import --online` now also needs every partition to answer reads.

**Attempts that were undone,** on the restore at 256 MiB, one run each:

| Attempt | Peaks |
|---|---|
| Smaller batches alone (without the count) | 328, 280, 276 |
| Smaller batches, and a replica refuses large records from 131,072 pending commits in all. That does not cover short records with fewer than 32 tags | 301, 311, 346 |
| A wait after each 65,536 tags, and memtables from 16 KiB | 205, 207, 205 at the end of the restore, but 282, 271, 205 after the count |

The last one would also make such a node flush four times as often under every load.

**The second cause** ended with the [entry index](entry-index.md), whose memtables share one budget. The peaks of the processes were not measured again.

**Tests.** `TestWriteBoundsTheBacklogOfTheIndexes`, `TestBatchHasFewerAppendsIfTheyHaveManyTags` and `TestMemtablesOfManyPartitionsStayWithinTheirShareOfMemory`. None measures a process's memory.
