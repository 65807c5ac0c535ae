# Queries on the columnar path

[Smaller blocks](block-bytes.md) and [group reads](group-reads.md) have since replaced the chunks and the group cache of this entry.

## Problem

The first slice refused totals without tags, visited every block for a read by type, and ran all index reads on the storage machine's loop. Its index
drifted by 7.7 µs per purchase over two on-sales. On 48 machines, four followers took a seventh of the storage time.

All times are from a 32-core machine with a load average of 60 to 180. Compared builds ran at the same time, once unless stated. The same row of `bench breadth` then
varied by up to 1.5 times between runs, so the processor times say more than the rates.

## Decisions

| Question | Choice | Rejected, by argument |
|---|---|---|
| Items without tags | One posting per event, under a reserved tag of its home. Totals, scans, caches, moves and rebuilds need no new code | Totals per span: a bound inside a span needs its blocks, and spans change with moves. A posting per batch and type: a new kind of run record |
| Cold lookups | The loop answers from memtables and cached pages. A `Reader` finishes on a snapshot of the files, and its results hold for the position of its start | Read the missing page and try again: three hops, with all computation still on the loop |
| The page cache | The loop is its only writer. Readers take a shared lock, and hand their pages over at their end | A pointer per page: 300,000 more objects for the collector |
| Long totals | A partial result, from which the lane continues in the long queue | Progress in the store's cache, which an eviction loses |
| The rare tag | A store declines a presumed one after 256 postings. The lane then counts all tags of the item | A hint in the answer: one epoch could first make the loop walk a hot tag a thousand times |
| Groups | A cache of decoded blocks with the slot of each event, dropped while an erasure is pending | Slots in the columns: the prefix is not known when the block is built |
| Merges | Under load, runs wait for four times the fan-in, and merges pause on few cores | |

## Drift

`BenchmarkOnSale -hosted 8`, in µs per purchase for the whole cluster. The first row is from [the index's entry](entry-index.md).

| | 36 million: writes | lookups | 360 million: writes | lookups | Drift |
|---|--:|--:|--:|--:|--:|
| 426 MiB | 2.6 | 1.7 | 5.5 | 6.6 | 7.7 |
| 810 MiB, deferred merges, postings of homes | 3.4 | 2.0 | 4.5 | 3.7 | 2.9 |

The memory alone had given 4.8. Of the rest, about 1.1 µs is the higher start, which includes the postings of homes and an unknown share of other load.
Merges of runs now cost 0.4 µs in the mean, and those of tables 0.8. The deferred merges are still due after the peak. The lookups grow because more purchases
have an earlier one to read. The benchmark is one thread, and omits the handover to a reader. On 3 nodes at 50,000/s, a purchase took 30.1 µs against the slice's 28.5.

## Breadth against 51206d2

3 nodes and 300,000 events. Rates are the ratio of new to old, with each run.

| Row | Rate | Server µs, old | new |
|---|---|--:|--:|
| **Read of a rare tag, 10 events** | 0.79, 0.80, 0.81 | 59 | 96 |
| **Read of 1,024 items** | 0.51, 0.53, 0.55 | 31,600 | 77,100 |
| Read of two common tags | 0.56, 0.88, 0.92 | 109,000 | 121,000 |
| Replay of a huge tag | 0.72, 1.16 | 427,000 | 386,000 |
| Replay of the log, Go client | 0.92 | 520,000 | 378,000 |
| Count of a type | 1.6, 2.1 | 139 | 52 |
| Repeated count of two common tags | 60, 90 | 48,400 | 379 |
| Condition on an absent type | 1.5 | 289 | 145 |
| Append of 24 tags | 1.8 | 304 | 109 |
| Append of 1,000 events | 1.0 | 9,310 | 5,190 |
| Append of 4 KiB | 0.47, 0.94 | 125 | 97 |
| Append of 64 KiB | 0.79, 0.85 | 1,360 | 1,200 |
| Append of 256 KiB | 1.0 | 4,530 | 3,670 |

**Scattered reads lose.** Each event costs the checksum and the decompression of its 4 KB chunk, about 4 µs, where the old log's tail was uncompressed. Smaller chunks do not close that:

| Chunk | Read of a rare tag, µs | Read of 1,024 items, ms | Replay, ms | On-sale: bytes on a disk, and sent |
|---|--:|--:|--:|---|
| **4,000 bytes** | 104 | 79 | 405 | 753, 592 |
| 1,000 bytes | 85 | 56 | 444 | 856, 662 |

They recover under half of the loss, for 14% more disk and 12% more network on the main job, so the size stays. Untried: a cache of decoded chunks, and a codec that can stop at an item.
The appends of 4 and 64 KiB take less processor time at a lower rate. That was not examined.

## Groups

Of 16 members, a further one takes a twentieth of the first one's time per block (`BenchmarkGroupMember`). That needs members at about the same position, as followers
on different gateways are. It was not measured on a cluster. **A replay gains little**, in server µs per event for the whole group:

| Members | 1 | 4 | 8 | 32 |
|---|--:|--:|--:|--:|
| 51206d2, with slots in its postings | 2.3 | 3.5 | 3.6 | 7.8 |
| The slice | 2.1 | 4.4 | 6.4 | 17.4 |
| With the cache | 2.9 | 4.7 | 5.4 | 15.9 |

The likely reason is that the members, with 12 ranges in flight each, spread over more than the cache holds.

## Overload after moves

On 7 nodes with two cores each, under mixed load and faults, catching-up subscribers stalled for over 60 s. Two defects were found and fixed, each with a test. **The stall remains.**

- A lane hedged a long read whenever the next replica answered *checks* quickly, and classed some reads of a group or of many sets as short. It sent 2 to 5 further copies within 1 s, although the replica answered all other requests. A long read now waits for 250 ms of silence, or 1 s.
- The pool served tasks by due time alone. Once small ones waited for 500 ms, every large one timed out. Tasks that are due now run in order of arrival.

Reads of the whole log by one of 64 members, after three nodes were dead in turn. One run each, and the moves differed, so only the trend within a row compares:

| | Processor ms per read, before and after the moves | Reads/s of 64 clients | Of 400 |
|---|---|--:|--:|
| Without the fixes | 8, 37 | 91 | 61 |
| With them | 9, 16 | 269 | 281 |

The mixed load still left 54 subscribers behind, against 56 without the fixes, with different random faults. Two further runs with the fixes, one of them shorter and only with dead nodes, left none. The cause is not proved.
The number of replica sets stayed 5. A read walks each chain of a node separately, and a profile after the moves had 44% in loading blocks for the group cache (16% before), whose misses were on two nodes, and 13% in reading spans. Reads of compressed segments were 23%.
In a run of the mixed load without the stall, walking spans took half of all processor time. Untried: one chain for the partitions that arrive together, a cache of spans, a small first page for a subscriber, and canceling the tasks of a read whose client has left.
The probe `lookup_abandoned` was a false lead: it counts checks whose replica has not applied their position within 1 s, and no reads.

## Wrong guesses

- A condition on an absent type was expected to be free, and ran at half the old rate. The lookup prefetched 128 links of each of 64 homes. Without that it takes 145 instead of 418 µs.
- Reusing the buffers of a read and parsing a chunk only up to the requested item took a rare tag from 111 to 96 µs. The allocations had looked larger in the profile.
- A handover per small read was expected to need batching. Scheduling had 4% of the profile, so it has none.
