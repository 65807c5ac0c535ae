# Bounded lookups

[Long lookups](long-lookups.md) moved the reads of files off the storage state machine, but left the memtables on it, because only their owner
could read them. [One query could therefore stall all appends](bug-one-query-stalls-all-appends.md), for the product of its items, its types and
the postings of its tags.

## Options

| Option | Why not, or result |
|---|---|
| Faster searches on the state machine | Items with two hot tags need every posting of one, so 1,024 of them stay at seconds. |
| Slices of work between the machine's steps | Each slice delays every acknowledgment, and one core does all of it. |
| A lock around each memtable | A search of 10 ms would block `Apply`. |
| A message that cancels a request | It needs a cluster version. With bounded requests, a lane cancels by sending no further one. |
| **Snapshots of chains, searched in the pool** | Chosen. Only this one was built. |

Entries never change once they are linked. The address of a tag's newest entry and two slice headers are therefore a snapshot. The chunks of a
flushed memtable are reused once the readers from before the flush have ended. Only the tag lists of wide events need the hash table, which a
reader locks for one search.

## The bounds

| Stage | Bound |
|---|---|
| State machine | Linear in the request, plus 4,096 links and 8 per total. No file, and no scan. |
| Queue of checks, or short queue | 32,768 postings for totals or 2,048 for scans, and 512 per lookup. One total with a tag may exceed that, so the first purchase on a hot tag needs no second request. |
| Long queue, on half of the cores | About 65,536 postings per total or scan, and the listing of a chain that no lookup has listed. |
| Lane | One short and four long requests per query and replica set. An item without tags is divided into requests of 4,096 types × homes. |

A total with a tag that exceeds the second stage is declined, which lanes of every version continue as a long check. One without tags is never
declined: a lane of 0b4a788c would repeat it in every replica set, and count twice. It moves to the long queue within the node. No message has
changed.

The lists of a tag hold addresses, with a running total for every 32, at about 12 bytes per posting. The earlier lists took 40 bytes per match
and per query.

## Measurements

Three nodes on one machine with 23 cores, which other work kept at a load average of 55 to 120, so all figures are noisy. The store has 530,000
unflushed events, of 1,000 types. One client repeats a count, a read or an append of 1,024 items, in six shapes: a hot tag with 2 or 100 types, two
hot tags of narrow or wide events, and no tag with 100 or 256 types. Two others send conditional appends, one of them to the same gateway.

| Nodes | Calm p99 | p99 beside the request, other gateway | Same gateway | Slowest request |
|---|---|---|---|---|
| Default, all 18 cases | 15 to 19 ms | 9 to 30 ms | 9 to 36 ms | 4.5 s |
| 2 cores and 256 MiB, counts and appends | 8 to 16 ms | 9 to 23 ms | 11 to 44 ms | 18 s |
| The same, reads with the budget of totals | 9 to 11 ms | 7 to 16 ms | 11 to 62 ms | 1.0 s |
| The same, reads with the budget of 2,048 | 9 to 13 ms | 8 to 16 ms | 10 to 30 ms | 1.9 s |

No request failed. Before, the cheapest of these shapes delayed appends for 0.9 to 2.3 s. One read has up to 32 scans running in the short
queue, which fill two cores. That is why scans have the smaller budget. On such a node, the gateway of the request still exceeds twice its calm p99.

| Cost | Before | After |
|---|---|---|
| `bench onsale`, `totals` at 60,000/s, server µs per purchase | 73, 63, 61, 73, 59, 50 | 64, 77, 65, 70, 73, 47 |
| The same, `decide` at 10,000/s | 274, 408, 346 | 484, 372, 351 |
| `BenchmarkOnSale`, ns of totals per purchase | 523, 781, 674 | 524, 682, 663 |
| The same, ns of `Apply` | 222, 241, 344 | 242, 259, 310 |

The spread of the runs exceeds the differences.
