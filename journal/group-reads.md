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
The rest is mostly per member and run or request, so it should follow the number of epochs and not the rate.

That guess was wrong. A following member divided what it lacked into ranges of 4,096 positions, whatever its share of them, and each range costs a request to every replica set.
With a member per 100,000 events/s, the requests grew with the square of the rate: 120,000 a second at 1,000,000/s on 45 sets. A member's range is now as many times longer as the group has members, up to 16.

450,000 purchases on 48 local storage nodes, most in blocks of one lane at 23,000/s, were read with both lengths. Three runs each, at a load average of 100:

| µs per event | Ranges of 4,096: storage | gateways | Longer ranges: storage | gateways |
|---|--:|--:|--:|--:|
| One reader | 1.7, 1.9, 2.8 | 1.5 to 2.3 | | |
| 4 members | 4.6, 6.1, 6.2 | 2.4 to 3.1 | 3.4, 3.5, 3.6 | 1.8 to 2.0 |
| 11 members | 5.9, 6.5, 14.3 | 3.3 to 3.5 | 2.9, 4.2, 11.4 | 1.8 to 1.9 |

The cause of the two high values was not examined. Each member still walks all runs of its range.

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
Most of the overloading reads fail in both builds.

## The stall

[The overload after moves](columnar-reads.md#overload-after-moves) was repeated on 7 nodes with two cores and 512 MiB each, after three had been dead in turn.
For 70 s, 400 clients read the whole log as members of a group of 64. Two reads completed and 40,226 failed, and none of 64 subscribers received an event.

Processor ms of all nodes per sequential read of one member, with their background work. One run each, at a load average above 100:

| | 30,000 events | 118,000 events |
|---|--:|--:|
| 512 MiB, no moves | 18 | 217 |
| 512 MiB, moves before the second column | 16, 20 | 1,118, 1,080 |
| 3 GiB, the same moves | | 266, then 186 |

The guess was that the moves alone had raised the cost per event 16 times. It triples without them, and memory removes most of the rest.
At 2,000 appends/s on seven lanes a run has few events, and takes over 256 bytes of a cache of 8 MiB. A scan that exceeds the cache evicts each run before the next member needs it.
Each miss decompresses a block of a segment, which was 30% of the profile. Compaction after the moves was 21%.

From the code, and not proved: one request then walks the whole log, a replica drops it after 1 s in its queue, and a page needs a reply from every set.
Under overload each set serves other pages, so none completes.

| Change | Reason |
|---|---|
| A member's request visits about 1,024 runs | Its cost no longer follows the length of the log |
| After a request of 1 s, a lane queues long pages without tags. A slow page is replaced by none, and a fast one by two | The sets serve the same pages. A fixed limit would also bind followers without overload. In the lane's test, 8, 64 and 256 clients complete 593, 539 and 512 of 600 possible pages |
| Only the first page of a read is refused for lack of credit | The guess was that the first two suffice. With only those, over 700 reads in 30 s failed after a page, and none completed |

The same load, with 64 subscribers that repeat their catch-up, one run each. The script had resumed subscribers with a bare position, which a group refuses; these runs pass the cursor.

| In 70 s | Before | After |
|---|--:|--:|
| Longest wait of a subscriber for an event: median, maximum | 67 s, 67 s | 11 s, 17 s |
| Reads, and subscriptions, that were `unavailable` before an event | 7,480, 621 | 10, 2 |
| Reads that were `overloaded` | 14,864 | 6,599 |
| **Completed reads**, and catch-ups | 24, 12 | **5**, 17 |

**Fewer reads completed.** The admitted ones take turns, so most were probably unfinished at the end; no longer run has checked that. With 32 readers for 20 s, 8 reads and 30 catch-ups completed and none failed.
A sequential read took 1,350 processor ms with the first two changes, so its cost remains. The first two were not measured separately.
A replica that is slow for another reason also shrinks the window, and the shared tail of subscriptions waits in it once it is 1,024 positions behind.
Without moves, three such nodes completed 437 reads of 111,000 events for 400 readers in 30 s, and the slowest took 28 s. Starting the page with the least remaining range first completed 268,
and failed 140 against 6, in one simultaneous run. Untried: an eviction that resists scans.

## A starved replica

On 96 machines, the chosen replica of a set lost half of its time to its host, and the followers' p99 lag was 6.3 s at 1,000,000/s. A lane left it only while it was silent or had lost to a hedge, alone, and for under a second.
Reads were 30% of that node's profile. They already ran outside its loop and on half of its cores, and a starved node without them had a loop as busy (54% against 60%). So only moving them can spare its acknowledgments.

| Option | Verdict |
|---|---|
| Each replica measures the share of time by which its flushes are late, and reports it in twentieths in its replies. Lanes choose the lowest level, and then by hash | Chosen. All lanes compare the same numbers. A level rises within 0.5 s and halves in about 2.5 s |
| Each lane compares the latencies of acknowledgments | Not built. Lanes disagree, one without appends has no samples, and an acknowledgment after the end of its epoch is not timed |
| A flag above a fixed threshold | Not built. It cannot choose among three loaded replicas |

With 3 storage nodes, 4 gateways and 8 members at 40,000/s, the chosen replica was stopped for half of 10 s, in pauses of 50 ms on average. Both builds ran at the same time, three times.
It served 19, 10 and 17% of the long reads before the change, and 3, 3 and 2% after it. The lag was below 320 ms in all six runs, so this does not reproduce that of the 96 machines.

The level misses stalls shorter than a tick of 10 ms, and a slow disk or network. A lane without appends forgets a level after 5 s, and then sends that replica reads until one is answered.
