# Record log

## Problem

At 300,000 purchases/s on three nodes, each node logs every record: about 330 bytes each, so
100 MB/s per node. On the development machine buffered sequential writes reach 201 MiB/s for the
whole machine and direct writes 1,080 MiB/s. One fsync takes 0.3 to 0.5 ms, but 64 at once take 3.8 ms.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Logs per node | One per partition; one | One. A purchase belongs to about three partitions and is written once, under one fsync. |
| Where payloads live | Copied into the index at commit; left in the log | In the log. A second copy would double the write bandwidth. |
| Write path | Buffered; `O_DIRECT` | Direct: three nodes need 300 MB/s. The page cache then holds nothing recent, so the log keeps its own tail. |
| Partial last block | Rewrite it with the next group; pad | Pad. A torn rewrite would damage acknowledged records. The cost is 4 KiB per lone record until compaction. |
| Torn tail or damage | Stop at the first bad entry; skip it | Skip. Recovery need not tell the two apart, see below. |
| Reclaiming space | Punch holes; move records; omit ranges | Omit ranges. Holes free only whole blocks, and padding and dropped records are smaller. Moving records changes addresses in every index. A compacted segment instead starts with a table of the omitted ranges, 12 bytes each. |
| Repairing a record | Rebuild its partitions; write it in place | In place. The bytes are a function of the record and its address, so the write changes no intact byte. A rebuild would copy three partitions for one bit. |

## Why replay may skip entries

An applied range says "these are all of the partition's records after the one that ends at position P,
up to Q". That is a fact about the cluster, so it never becomes wrong. Replay uses a range only if the
index has reached P. A torn entry, a damaged one, a lost index run and a rebuilt partition all show up as a
range that does not connect, and the partition then catches up from the feed or from a peer.

The first draft chained ranges by applied position instead. The index has no manifest, so a lost newest
run would have gone unnoticed: the checkpoint would have claimed positions that the index no longer held.

Events carry checksums without their address. If a lost last segment's addresses were reused, an old
posting could land exactly on a new, valid event. Each start therefore skips 16 segments' worth of addresses.

## Measurements

`go test -bench GroupWrite ./internal/storage/recordlog`, one run on a shared 32-core AMD EPYC, ext4:

| Entries of 330 bytes per group | Append, write and fsync | Throughput |
|--:|--:|--:|
| 1 | 0.29 ms | |
| 300 | 0.44 ms | 226 MB/s |
| 3,000 | 1.29 ms | 769 MB/s |

In an on-sale run at 80,000 arrivals/s, a node's log grew by 420 bytes per purchase, padding and applied batches included.

The log has since been compressed, which also replaced the repair in place: see [compressed-segments.md](compressed-segments.md).

## Real power loss

Killing a process keeps the page cache, and the simulated disk is a model. Does the log keep every acknowledged append when all machines really lose their unsynced writes at once? Six small machines answer that, with two replica sets.

At 6480cd03, `tagstore verify --endpoints` ran for 225 s through 13 power losses of all six machines and 11 of one. Its 308,848 operations had no violation.
The disks there drop unsynced writes, but tear no block of 4 KiB, and any sync saves all creations and renames.
