# Appends below 1 KiB with many tags escaped the bound on the backlog

**Found by** an independent tester (a model), reviewing [the fix for medium appends](bug-medium-appends-stop-reads.md).

**How it showed.** Reads timed out under a load of records just under 1 KiB with 180 tags. The developers reproduced it only weakly, on one node with `GOMAXPROCS=4` on a loaded machine:
in 6 runs with 2,000 to 8,000 clients, one count was `unavailable`, and in another run 44 appends were.

**Cause.** A record below 1 KiB neither counted towards the backlog nor passed through the parse cache, so about 60 partitions each hashed all its tags.

**Fix.** A record with 32 tags is large at any length, and counts as at least 1 KiB in the backlog.

The first version also let its partitions share one parse. Its reviewer (a model) showed that a node which copies such records then delays ordinary appends for 8 to 11 s instead of 3, and that
restores took 55% longer. That part is removed; the figures below were measured with it.

**Tests.** `TestBacklogOfSmallRecordsIsBoundedIfTheyHaveManyTags`. No call failed in 4 runs with the fix, which alternated with 4 of those above:

| Load | Appends before | After | Slowest count before | After |
|---|--:|--:|--:|--:|
| 2,000 clients for 20 s, 512 MiB | 81,259 and 95,467 | 93,969 and 101,278 | 3.1 and 2.9 s | 2.1 and 1.6 s |
| 6,000 clients for 15 s, 1 GiB | 79,603 and 84,962 | 127,932 and 139,375 | 0.4 and 0.4 s | 0.3 and 0.3 s |

**Cost.** Such appends can now be refused as overloaded, and travel in other prepare batches than small ones. The gateway and the replicas read the tag counts of every record,
and a location in memory has 32 bytes instead of 24. The effect on other loads was not measured.
