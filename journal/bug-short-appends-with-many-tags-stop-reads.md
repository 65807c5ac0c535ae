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

## The weight of 1 KiB was too low

**Found by** another independent tester (a model): with 2,000 writers of 180 tags, 1 to 4 of about 10 counts in 20 s were still `unavailable`.

**Cause.** The bound admitted 8,192 such records. It assumes one parse per record, but each of about 60 partitions hashes all tags of a short one.

**Fix.** A short record with T tags counts as T × min(T, 64) bytes, which estimates those hashes. That is still 1 KiB at 32 tags.

**Tests.** The same test has a case with 1,025 records of 128 tags. The tester's load, on one node with `GOMAXPROCS=4`, at a load average of 67 to 172 on 32 cores:

| Weight | Runs | Failed counts | Answered counts | Slowest count | Appends |
|---|--:|---|---|---|---|
| 1 KiB | 4 | 3, 3, 4, 0 | 7 to 9 | 3.1 to 3.3 s | 41,653 to 52,694 |
| 16 KiB; not kept, since it would also refuse cheap records of 32 tags early | 2 | 0 | 33 and 36 | 1.3 s | 39,678 and 44,001 |
| T × min(T, 64) | 3 | 0 | 29 to 42 | 1.0 to 1.4 s | 38,984 to 57,068 |

**Cost.** A burst of such appends is refused as overloaded sooner: from 729 unindexed records of 180 tags.
