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
| Queue of checks, or short queue | 32,768 postings, and 512 per lookup. One total with a tag may exceed that, so the first purchase on a hot tag needs no second request. |
| Long queue, on half of the cores | About 65,536 postings per total or scan, and the listing of a chain that no lookup has listed. |
| Lane | One short and four long requests per query and replica set. An item without tags is divided into requests of 4,096 types × homes. |

A total with a tag that exceeds the second stage is declined, which lanes of every version continue as a long check. One without tags is never
declined: a lane of 0b4a788c would repeat it in every replica set, and count twice. It moves to the long queue within the node. No message has
changed.

The lists of a tag hold addresses, with a running total for every 32, at about 12 bytes per posting. The earlier lists took 40 bytes per match
and per query.
