# Concurrent reads of large appends exceeded a small node's memory

**Found by:** an independent tester (a model).

**Symptom.** Hundreds of reads of appends of several MB took nodes of 256 MiB or less to 1.8 times `memory`, and few of them completed.

**Cause.** A reply could exceed its share by one append unless the query had more than four items. So a page that had reserved 16 KiB received up to 8 MiB for each item, and only then found that it lacked the memory.
It dropped the replies, and fetched them again at each larger size.

**Fix.** The requests of a page with a reservation are strict: a reply stops before the event that would exceed its share, and names its size. The lane reserves a source's next reply before it requests that.
A read without tags keeps the fast walk of the log, which now stops before a large append. At a block above 1 MiB the replica uses the index instead, and so reads single chunks. No message has changed.

300 clients each read one append of 7 MB, and repeat refusals for 60 s. The machine was busy, and three nodes shared four cores with the clients.

| `memory` | Query | Highest peak before, MiB | After | Completed before | After |
|--:|---|--:|--:|---|---|
| 256 | Four tags | 381 | 174 | 92 in 67 s | 300 in 30 s |
| 128 | Four tags | 221 | 125, 125, 130 | 300 in 47 s | 300 in 37 to 45 s |
| 128 | One tag | 139 | 126, 123 | 300 in 16 s | 300 in 12 and 10 s |
| 128 | No tags | 163 | 121, 119, 122 | 300 in 19 s | 300 in 15 to 19 s |

**Wrong guesses.** A strict walk alone left 136 MiB, because the replica still loaded the whole block to measure its append. Avoiding that only for small pages left 132 and 143.

**Tests.** `TestSmallPageFetchesNoAppendBeyondItsReservation`, `TestFullPageReservesALargeAppendBeforeItIsFetched` and `TestSmallPageMakesNoReplicaLoadALargeBlock`.

**Cost.** One reader's replay without tags took 0.60 and 0.61 s for small events (before: 0.61 and 0.69), 0.25 and 0.28 s for appends of 300 KB (0.22 and 0.23), and 0.73 and 0.80 s for appends of 7 MB (0.67 twice).
A replica of the sixth release answers strict reads from its index, so replays are slower during a rolling upgrade; that was not measured.

**What remains.** A full page of one item with tags may still receive one append beyond its 3 MiB; the node's window bounds the number of such pages. A node of 128 MiB has no margin: it exceeded its setting by 2% in one of eight runs, and closes some new connections under this load.
