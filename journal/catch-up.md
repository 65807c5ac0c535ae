# Catching up under load

## Problem

A replica that fell behind at peak tripled the traffic between nodes and stayed behind. There were four causes.

| Cause | Change |
|---|---|
| All 64 partitions asked at once. Their replies queued for longer than the fixed timeout of 100 ms, and were requested again. | At most 8 MiB is outstanding, the partition that is furthest behind goes first, and the timeout grows with the outstanding bytes. |
| A record was sent once for each of its three partitions. | A copy omits the bytes of a record whose home partition is being copied too. A fetch skips records that another partition has asked for. |
| A hot partition got 256 KiB, or 780 records, per round trip. At 50,000 commits/s that needs round trips under 15 ms. | Replies hold up to 1 MiB. |
| A feed frame gave each partition an equal share of 2,048 commits, and a parallel phase applied as many. Cycles over 40 ms put the hot partition behind in the first place. | The frame's limit is a total, and a phase applies 8,192. |

The last two causes were calculated, not isolated by measurement.

## Rejected without building

- **Copy only the positions, and fetch all bytes.** The peer would not have to read its log for a copy. But
  the attempt ID is in the log, and without it the receiver cannot keep a record that it acknowledged from its fence.
- **A timeout from measured round trips.** Resent requests give no valid samples, and in a storm all are resent.
- **Always relying on another partition's fetch.** After a peer's loss a partition could wait for two timeouts
  in a row. It does so only with more than 256 pending commits.

## Measurements

One of three nodes is paused for 4 s under `bench unique --rate 150000 --duration 16s`, which leaves it about
550,000 positions behind. The machine was shared (load average about 40), and the builds differ in other changes too.

| | Before (45f4b91) | After (01140b0) |
|---|---|---|
| Time to catch up, in samples at least 0.5 s apart | 7, 9 | 3, 5, 4 |
| Transfer timeouts | 651, 1,455 | 0, 0 |
| Bytes between nodes per event, whole run | 1,022, 1,124 | 890, 751 |
| p99 in the second in which the node resumes | 610, 236 ms | 403, 37 ms |
| p99 in the next second | 501, 109 ms | 56, 15 ms |

The first run after the change was cut short by the script's timeout, and gave only its catch-up time. In one
on-sale pair, traffic fell from 2,284 to 999 bytes per event, against 750 without a fault; both runs missed the latency limits.

## Rebuilding without load

One of three nodes is wiped, with 5.2 million purchases (2.4 GB uncompressed). One run each.

| Change | Setting | Before | After |
|---|---|--:|--:|
| Peers read extents, not single records | cold page cache | 9.9 s, 25 s of CPU per peer | 8.7 s, 17 s |
| 24 MiB outstanding while the cluster is idle | cold page cache | 8.7 s | 9.1 s: **no gain** |
| | warm, 16 ms round trips | 14.7 s | 9.0 s |
| Prefetch the transfer cache's slots | warm; other commits lay between | 6.4 s | 5.1 s |

[Compression](compressed-segments.md) then made it 7.1 s. Each partition's copy decompresses its own blocks.

## Rebalancing under load

`bench onsale --rate 100000` for 30 to 42 s on one machine, while a fourth node joins and a voter is then drained.

| Change | Worst p99 of any class in a 10 s window |
|---|--:|
| None; 5 million earlier events, which the later rows lack | 2,900 ms |
| Copies gain only 32 MiB/s on the head; 64 learners per node in place of 8 | 158 ms |
| Segment reads hold no lock that the machine needs; other commits lay between | 99 ms |
| A sweep reads without read-ahead; compressed log | 103, 65, 143, 105 ms |
| A sweep allocates with `make`, not `slices.Grow` (`36e33d1`) | 89, 48, 48 ms |

Unpaced copies saturated the disk. With 8 learners the new node's log reached 6.9 GB for 2.7 GB of records, since each
group received shared records again. Pacing adds the partitions' own growth to its rate, so that a move always ends.
The last row's cause is inferred: clearing 64 MiB cannot be preempted, and so prolongs a collection's pause.

## Left

The paused node was also a gateway, so the pause itself costs about 500 ms at p99. The resumed node first works
through the prepares in its sockets. Catch-up at 300,000/s was not measured: one machine has no CPU left for it.
A peer still reads a record once per partition, and sends records that the receiver retained from its own prepares.
