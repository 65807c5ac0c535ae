# Reads of groups, and reads after moves

## Groups

With twelve members, storage spent 5.7 µs per purchase on reads, against 0.4 for one subscriber. The members asked different replicas, so each decoded every block, and each member then walked all rows.
The cache held payloads, and so only about 100,000 events.

| Option | Verdict |
|---|---|
| All members ask one replica of each set, by rendezvous hashing of the prefix | Chosen. An avoided replica is skipped. Beyond 24 storage nodes, that replica need not be the lane's router |
| Cache a slot and a locator per event and run; a member reads its items like matches of the index | Chosen. It takes 16 bytes per event and about 400 per run, and no erasure affects it |
| Keep the payloads in the cache | Not built. It saves one decoding while members keep up, and nothing once they drift apart |
| Slots in the block | The prefix is not known when a lane builds it |

Storage time in reads, from profiles of 24 local nodes at 128,000/s, one run each:

| µs per purchase | One subscriber | Twelve members |
|---|--:|--:|
| Before | 0.4 | 5.7 |
| After | 0.3 | 2.6 |

**That is not the cost of one reader**, whose chunks are shipped undecoded. About 1.5 µs are finding the slots and decoding each event for its member, whatever their number.
The rest is mostly per member and run or request, so it should follow the number of epochs and not the rate. That was not measured at a higher rate.

## After moves

The guess had been that the number of chains was the cause. It was the blocks that a copy builds: one per lease, of up to 1,024 rows.

- Their runs alternate, and a reader kept one block. It loaded and decoded a block, and shipped its chunks, again for each run. It now keeps the unfinished ones.
- A block of a few partitions spanned tens of thousands of positions, so each page of a long read loaded it again. It now ends after 1,024 positions, once it has 32 rows.
- Each chain was read up to the whole limit of the reply. It now gets the share of its partitions.

Three storage nodes with 300,000 events from six lanes were drained to three new ones. Processor ms of the storage nodes per read, with their background work; the builds ran at the same time, once.

| | Old: before the moves | after | New: before | after |
|---|--:|--:|--:|--:|
| The whole log | 311 | 1,330 | 232 | 313 |
| One of 64 members, repeated | 240 | 439 | 40 | 127 |
| 100 events | 3.0 | 4.3 | 2.0 | 3.1 |

After such moves, 300 clients overloaded the nodes with reads of groups that share nothing. Four subscribers then caught up by 0 to 16,000 events in 11 s, and now by 20,000 to 131,000.
Most of the overloading reads fail in both builds. The [mixed load with faults](columnar-reads.md#overload-after-moves) that stalled subscribers for 60 s was not repeated.
