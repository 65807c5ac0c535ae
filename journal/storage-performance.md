# Storage performance

Goal: 300,000 purchases/s on one 32-core machine at p99 100 ms, for under 50 µs of server CPU each.
[roofline.md](roofline.md) has the floors.

"Dedicated" runs used a 32-core AMD EPYC virtual machine that ran nothing else, with old and new
alternating. Its host had other tenants, which took up to 19% of the CPU time, so only figures within one
row compare. "Shared" runs used the development machine at a load average of 40 to 110. The command is
`tagstore bench onsale --rate 300000`; 2% of its purchases are refused, so the full rate is 294,000 commits/s.

## Result

At 01140b0 the rate and the CPU cost are within reach, and **the latency limit is missed**. Four dedicated runs of 15 s:

| Commits/s | p99, other shows | p99, hot show | Server CPU |
|--:|--:|--:|--:|
| 293,626 | 132 ms | 165 ms | 47.9 µs |
| 293,638 | 160 ms | 203 ms | 48.3 µs |
| 289,266 | 803 ms | 1,098 ms | 49.5 µs |
| 267,514 | unanswered | unanswered | 50.5 µs |

In the last two only the hot show fell behind: the median of the other shows stayed near 50 ms. The clients
take another 33 µs, so the machine is about 80% busy. `bench unique --rate 300000` (db4a49a, three runs of 6 s)
had a p99 of 68, 76 and 116 ms, all from the first second; later seconds had 15 to 25 ms.

## Changes

Values marked * come from the first run on a new virtual machine, which is always slow (see below).

| Change | Commit | Before | After | Method |
|---|---|---|---|---|
| Reserve memtable arrays, touch tail chunks in the background, wake cores in proportion to the work | ac93c76 | 158*, 264, 263 k/s | 245, 260, 261 k/s | dedicated; **no gain**; other commits lay between |
| Parse a small record once into a 128-byte summary | bd31516 | 18% of server CPU | 9 to 11% | shared profiles |
| | | 3.2 µs per record | 2.8 µs | `BenchmarkStoreAndApply`, one core, one run |
| Keep less garbage and map the heap ahead | dff3c22 | 135*, 203, 191 k/s | 225, 241, 211 k/s | dedicated |
| Let a hot partition fill a feed frame; decode an append with 2 allocations | de286a5, db4a49a | 52.4, 51.6, 52.2 µs | 49.8, 49.8, 49.2 µs | dedicated, both together |
| Use the page cache while recent segments are read; read merge inputs in 32 KiB units | 7e63b96, c6cf037 | 217*, 255, 283 k/s | 268, 271, 289 k/s | dedicated, both together, 24 s |
| Summarize in the partitions' parallel phase | 01140b0 | 264*, 294, 265, 294 k/s | 268, 294, 294, 289 k/s | dedicated; **within the noise** |

The last change stays because the separate phase took a fifth of the loop's time on the shared machine.
The first summaries also gave wrong answers in the simulator: a pooled parser kept a type's fingerprint
from another cluster of the same process.

## Page faults

A first touch costs 2.5 µs per 4 KiB page. `MADV_HUGEPAGE` was six times worse, 14 µs with stalls of 8 ms, so
it was not built in. The likely reason is that a huge page comes from memory that the host has not backed yet. The
same cost probably explains why the first run on a new virtual machine commits only 12,000 to 41,000 purchases in
its first second. That remains unsolved.

p99 of the other shows in the first 3 s at 120,000/s, shared, three rounds:

| | p99 in ms | Peak memory |
|---|---|--:|
| Garbage up to the memory limit | 4,456, 1,008, 2,114 | 1,520 MiB |
| Garbage at 30% of the live heap and the ballast | 668, 647, 247 | 950 MiB |
| `MADV_POPULATE_WRITE` 96 MiB ahead of the heap | 1,327, 502, 416 | 1,590 MiB |
| Both (chosen) | 430, 305, 253 | 1,050 MiB |

The price is marking: 3% of the CPU instead of 1%. Touching the heap at start was rejected, because an idle
node takes 30 MiB. Recycling tail chunks was rejected, because replies alias them without a reference count.

## Reads against fsyncs

Latency began to grow after 4 s, when the log outgrew its tail. Direct writes leave nothing in the page cache, so
each older event cost a disk read. The disk saturated at 11,000 reads/s, and its flushes fell from
4,500/s to 1,100/s. One shared run each, 14 s at 200,000/s:

| | Disk reads | p99 in the last seconds |
|---|--:|--:|
| Direct writes | 119,216 | 305 to 373 ms |
| Direct writes, reads of 128 KiB | 12,990 | 94 to 287 ms |
| Buffered writes | 79 | 66 to 75 ms |

Buffered writes need new pages at the rate of the log, and had measured 201 MiB/s ([record-log.md](record-log.md)).
Now `dd` gave 820 MB/s either way, so that figure was probably the first-touch cost too. A workload without
such reads should not pay it. The log therefore buffers a segment only if recent segments were read
1,024 times during the previous one, and reads recent segments in 128 KiB units.

## The parallel phase

At 01140b0 prepares waited for the parallel phase. It averaged 1 to 3 ms, but reached 80 to 200 ms when the host took a
fifth of the CPU time. Capping it at 4 cores, or the process at 6 or 10, changed nothing measurable in one shared run
each. [replica.md](replica.md) records its removal.

## Huge pages after all

Mapping the heap slightly ahead of its growth left the first two seconds slow. Huge pages had been rejected for their
first-touch cost, which does not matter before the node serves. p99 in ms at 310,000/s, one run each:

| Heap | First second | Later seconds |
|---|--:|--:|
| Mapped ahead of its growth | 489 | 135 to 823 |
| Not mapped | 733 | 107 to 770 |
| Mapped at start, 4 KiB pages | 403 | 127 to 199 |
| Mapped at start, huge pages (a prototype, then 204778a twice) | 58, 76, 100 | 45 to 58, 66 to 79, 80 to 126 |

This was the largest gain in latency. The price is 1.5 GiB per idle node, so it applies only where six times the node's
memory is available.

## Memory on a large store

Mapped filters grew with the store, and a node reached 2,205 of 2,048 MiB. They now have a fifth of the memory (f816fb9,
5667812). One node with 100 million small events against an empty one, offered 520,000 purchases/s for 6 s, alternately:

| | Purchases/s, thousands | Server CPU, µs | Peak MiB | Start to ready, s |
|---|--:|--:|--:|--:|
| Empty | 497, 464, 389 | 23.4, 24.6, 26.6 | 1,613 to 1,618 | 0.6 |
| Filled | 389, 463, 421 | 32.9, 27.1, 30.4 | 1,931 to 1,987 | 1.0 to 1.2 |

The machine was shared, and its disk had no room for three filled nodes. An empty store does not merge within 6 s.

## What is left

With merges running, storage takes 18 µs per purchase over three nodes: lookups 4.0, the loop 3.3, flushes 3.1, apply 2.4,
summaries 1.7, merges 1.5 and log writes 1.1. No single function exceeds 1.5 µs. A `sync.Pool` lost most memtables, so a
node allocated 170 MB/s for flushes; the gain of the bounded lists (c437058) was not measured by itself. Sending the
digest with each prepare would save 0.5 µs, but adds 8 incompressible bytes per copy, and was not built.
