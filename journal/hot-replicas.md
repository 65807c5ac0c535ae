# Replicas that fall behind

## Problem

At ead39c6, ten-minute runs at 310,000 purchases/s on 48 machines of 2 cores collapsed once the hot partition's replicas were behind, because that state cost more:
each flush of the machine rescanned all waiting lookups, records were parsed twice after their summaries had been evicted, and slow log writes, which a busy
processor also causes, deferred merges until a partition had 64 to 120 runs.

Unless stated, figures are single runs in the `limit` style at that rate, with TLS. Shares are of the CPU profiles of all 24 storage nodes.

## Where a storage machine's time goes

The disk is not the limit. On an idle machine a direct write of 28 KiB with `fdatasync` takes 0.20 to 0.34 ms, and about 0.12 ms of CPU time. Under load the same
calls, with compression, take 1 ms at the median and about 8 ms at p99, because they wait for a core. The median machine has 1.25 to 1.36 busy cores and saturates near 1.5.
Of those, 0.35 to 0.4 are outside the process. Inside it no function dominates: log writes 22%, applying 12 to 15%, lookups 13 to 15%, receiving 11%, sending 8%, flushes 6 to 11%.

## Changes

| Change | Alone |
|---|---|
| Lookups wait in a heap by position, and then in a FIFO queue | A lookup is visited at most five times. Not timed, since it matters only in a backlog |
| No summaries on a node with few partitions, or in a backlog | **Worse** at first: applying went from 12.5% to 18.4%, all of it cache misses in the log's tail. Total CPU time was equal (175.8 and 176.3 s) |
| Prefetch the log entries and the prepared slots of 32 commits | Reading entries fell from 6.5% to 2.4% (`decide`, 250,000/s), plus 1.6% of prefetching |
| Reuse background goroutines | `newstack` had 1.8 to 3.7%; not measured alone |
| Tasks leave one core free; jobs pause after 64 KiB instead of 256 | The check stage did not move: 17 ms before, 19 after |
| One budget, in which a backlog halves the pauses; memtables of 16 MiB; a fixed fan-in | By calculation 8 to 15 unmerged runs instead of 24 to 120. The 8 partitions of a node also had one fan-in, since their numbers are equal modulo 8 |

From a frame's arrival at the machine to its acknowledgment, the median is now 3 ms and p99 about 16 ms (200,000 frames, buckets of powers of two). That excludes the network, so it
does not compare with the gateway's figures.

## Tried or considered, and not kept

| Idea | Result |
|---|---|
| Refuse prepares before summaries are evicted | Not built: the node would have to fetch each refused record, which costs it and its peers more |
| Run tasks of up to 0.4 ms on the machine | Check stage 15 against 19 ms, equal CPU time; within the noise. A disk read would block the prepares |
| `O_DSYNC`, or `fallocate` with the final size | No change in latency on four idle machines |
| Overwrite zeroed segments | 0.12 to 0.22 ms per write, but twice the bytes written |
| Spread replicas as a Latin square, so that two nodes share at most one partition | Short runs: check stage 14 against 15 to 19 ms. Runs of 50 s with a restart: median 67 against 62 ms, 3% more network bytes, the same catch-up time. The hot machines receive as much as before. 192 instead of 24 pairs of machines would stop a partition |
| 27 storage machines of 48 | Not run. Storage and gateways are equally busy (1.25 and 1.2 cores), and each further storage machine adds a frame to every epoch |

The slow first seconds of a cold cluster do not come from storage: on the hot node, acknowledgments were faster then than later.

Writing a run costs about 10 ms per MB in `write`, 4.8% of the time. The likely cause is the first touch of page cache memory in a virtual machine.

## A longer run

In the `decide` style at 250,000/s for 170 s, the cluster committed 41.9 million events, and no replica abandoned a lookup. The final check of the answers was not collected.
Ten minutes at the peak, and an index beyond memory, were not measured.

| From second | Check stage, ms | Busy cores, median storage machine | `findSegments` | Merges |
|--:|--:|--:|--:|--:|
| 20 | 8 | 1.15 | 1.7% | none |
| 155 | 9.5 | 1.23 | 2.0% | 11.5% |

The disks then held 1,828 bytes per event. The goal of 1,300 still needs one of the format changes in [key-entries.md](key-entries.md).

## Catching up

A node that was killed for 12 s needed 2 s for its replay, and was then 5.6 million positions behind. It was current 18 s later, at twice the head's speed. All purchases were
answered, at a p99 per second of 115 to 307 ms. It and both peers were saturated, so a gap of 60 s should take somewhat over 60 s.

## Memory

With `--memory 512MiB`, resident memory reached 570 MiB at 16 million events. The heap was constant; mapped index pages grew to 117 MiB, since a fault also maps
cached blocks around each filter. Lowering the budget alone gave 544 MiB at 11 million. Mapping only the end of each run as well gave 490 MiB at 18 million.
With 256 MiB the live heap was 171 of 195 MiB, including 26 MiB of sequencer log, and the collector took 38% of the CPU time. The shares now exclude a fixed 128 MiB.
That setting then stays near 200 MiB under appends, but still peaks at 280 to 380 MiB, apparently in the benchmark's final read of the log. Bounding the bytes of the replica's running scans did not remove the peak.

## Rebuilds

Partitions found one lost segment at different times, and each then copied the records that it shares with the others. The first damage now starts an immediate scrub of
all partitions at that position, and the rebuilds wait for it. Letting a rebuild reuse the records of other partitions would need a search of every index per record.
