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

## Long runs

A ten-minute `limit` run held 305,000/s for three minutes, and then two replicas saturated for good. They were first taken for the hot set. They were an ordinary
set, with two slow machines and a lost third one.

These costs grow with the data. Shares are of the storage processes' time, at 20 and at 312 s of one run:

| Work | Early | Late | Why |
|---|--:|--:|---|
| Reading old events | 0.6% | 8.1% | More buyers have already bought that show. Their events are beyond the tail: about 1,750 disk reads per second and node after ten minutes, by calculation |
| Filters | 2.9% | 5.3% | More runs |
| Index blocks | 1.7% | 3.6% | The same buyers, and false positives |
| Merges | 0 | 4.4% | |

| Change | Alone |
|---|---|
| Each flush adds its memtable to the prefix sums | A repeated total reads no run. Loading the sums falls from 3.4% at 20 s to 1.2%. No gain within the first 12 million appends of `BenchmarkNode` |
| Dense pages in the prepared table | 6% less time per prepare in `BenchmarkNode`. The search for sparse pages had taken 8% of the hot set during resends |
| The log uses the page cache only for an eighth of the memory | By calculation it had switched to buffered writes after 150 s, which cost [0.07 cores and 1.2 ms](group-commit.md) and displace the index |
| `readahead` for all scattered reads of a batch, then the reads | In a microbenchmark with batches of 5: 20 to 28 µs of CPU per read, instead of 75. `O_DIRECT` took 44 to 72 µs. On the cluster only 8.1% to 6.7% |
| A late reply doubles its wait after each part | Replicas that were behind had sent up to 2,100 frames a second instead of 1,200, each for about 0.15 ms |
| A short scan shares the acknowledgment's frame | Not measured alone |
| A feed frame is applied in slices | Lookup p99 8.8 instead of 10.7 ms at equal CPU time, rotating within one run |
| Homes avoid hot, slow and incomplete replica sets | Not measured alone |
| No hedge to a replica that is as late as the first | The budget is a sixteenth of all lookups, which is half of one set's. Not measured alone |
| The scrub yields to a busy log | Disk reads 6 to 1 MB/s |
| No second checksum of an entry that never left memory; a table in `hashStructure` | 2% of the profile; 2.3 to 1.9 µs per block |

Starting the task before the write, so that the write gets the loop's core, changed nothing. Four threads lowered the acknowledgment's p99 by 1.3 ms, for 0.04 more busy cores.

Two runs of 325 s in the `limit` style, on different machines, with one storage node down from second 190 to 250. The answers were not checked.
The first had neither groups, `readahead` nor the doubling wait, and lost a further machine near its end. The second lacked only the rule for hedges.

| Check stage, ms (median busy cores) | Second 20 | 175 | 270 | 312 | The node was current |
|---|--:|--:|--:|--:|---|
| First | 9 (1.21) | 17 (1.28) | 40 (1.43) | 62 (1.46) | Never; the lag stayed at 20 million |
| Second | 10 (1.12) | 13 (1.25) | 18 (1.33) | 42 (1.34) | After about 80 s, as the load ended |

A third run, in the `decide` style with all changes, had a check stage of 12, 9 and 10 ms at seconds 20, 175 and 225, and 1.10 to 1.20 busy cores. Its profiles show no reads of old events.
The returning node, one of the slowest machines, was itself saturated, and current after 72 s. Another machine was lost meanwhile; copying its partitions raised the median machine to 1.43 busy cores
and the check stage to 21 ms. **The hot set has no slack:** it stayed near 1.45 busy cores, and after a stall of the whole cluster at second 152 its lookups were late for 8 s.

In a checked `limit` run of 30 s, a storage node was frozen from second 15 on. No request failed. The p99 of that second was 162 ms, against 80 to 137 ms before it and 78 to 115 ms after.

Not built: exact fingerprints of an event's other tags in each posting. They would spare a total its disk reads, for 8 bytes or more per posting and a new run format.
Moving partitions off the hot machines would copy gigabytes during the peak.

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
