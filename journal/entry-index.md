# The entry index: routing tables over rarely merged runs

## Problem

In a ten-minute on-sale, lookups grew from 8.8 to 16.1 µs per purchase, and flushes and merges from 5.4 to 11.4. The [first index](index.md)
probes one filter per run, reads the log for an item with two tags, and makes 8.15 entries per purchase, of which 3.1 are keys or tags.
Writes count three times, once per replica, and a lookup once. `internal/storage/entryindex` is the index of the columnar write path.

## Design

| Need | Mechanism | Cost |
|---|---|---|
| Absent key or tag | At most three *routing tables* per partition map 36 bits of a name to its runs | Three probes in a store of any size |
| Customer AND show | A route also has 8 bits of one other tag. A posting has its event's other tags, at 96 bits | No read unless the pair exists; never the log |
| Events with more than 4 tags | The tags are stored once per node, and the postings hold a signature | Linear bytes; one more read per candidate |
| Total of one tag | Each record of a long term has the total from there on. Totals are cached, advanced by each flush, and saved in a run once they would take 4 reads | No read when cached; about 4 after an eviction or a restart |
| Memory | Verified 2 KiB pages in one cache per node. No mapping | One `pread` per lookup once the largest tables do not fit |
| Cheap merges | Routes are a tenth of the bytes, and only they are merged often. Runs are merged 16 to 31 at a time | 267 bytes written per purchase at 100 million, against 414 |

The source files describe their formats. Each partition has its own directory, so it can be dropped, rebuilt and caught up alone.

## Results

    go test -run '^$' -bench OnSale -benchtime 1x ./internal/storage/entryindex -purchases 10000000 -memory 426
    go test -run '^$' -bench Node ./internal/storage/index -records 10000000

One core indexes all 64 partitions, with its files in the kernel's page cache. 426 MiB is the index's share of a default node; the old index had 768 MiB.
The machine is a 32-core Xeon virtual machine with a load average of 30 to 80, on which one binary varied by up to 50%. The ranges are three
pairs of concurrent runs. The columns of 100 million are one run each, at different times. The old figures include parsing records and the postings
of homes and records, which the columnar path does without, so not all of that difference is this index's gain.

| µs, unless stated | 1 million: old | new | 10 million: old | new | 100 million: old | new | new, 2 GiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| **Writing one purchase** | 2.9–3.7 | **0.41–0.50** | 3.9–4.8 | **0.77–0.88** | 4.0 | **1.41** | **1.15** |
| of which apply | | 0.20–0.26 | | 0.18–0.21 | | 0.20 | 0.18 |
| flushes | | 0.21–0.25 | | 0.47–0.55 | | 0.55 | 0.50 |
| merges | | 0 | | 0.10–0.11 | | 0.67 | 0.47 |
| **All lookups of one purchase**, last tenth | | **0.9–1.1** | | **1.6–2.1** | | **5.3** | **2.7** |
| Bytes stored per purchase | 116 | half in memory | 164 | 114 | 163 | 114 | 113 |
| Bytes written per purchase | 116 | | 289 | 132 | 414 | 267 | 231 |
| Absent key | 0.34–0.40 | 0.16–0.19 | 0.47–1.02 | 0.38–0.49 | 4.4 | 2.1 | 0.70 |
| Absent tag | 0.40–0.56 | 0.17–0.32 | 0.75–1.58 | 0.40–0.61 | 1.3 | **2.7** | 1.1 |
| Present key | 1.9–2.0 | 0.8–1.1 | 2.9–4.7 | 2.9–3.9 | 9.1 | 8.7 | 5.6 |
| Customer AND show; old without its log reads | 0.37–0.48 | 0.22–0.30 | 0.78–1.42 | 0.47–0.66 | 2.1 | **3.2** | 1.6 |
| Total of a show | 1.1–1.5 | 0.23–0.31 | 6.9–17.4 | 0.32–0.44 | 15.8 | 0.19 | 0.22 |
| Total of a customer | 0.47–0.63 | 0.21–0.31 | 1.9–3.2 | 1.2–1.6 | 14.5 | 13.4 | 9.7 |
| First event of a show in the last 30,000 | 1.0–1.4 | **1.2–1.5** | 1.6–3.2 | 1.1–1.5 | 1.2 | **1.5** | 1.7 |

**Lookups are not flat across the memory boundary.** They take one step there, of about 1.5 µs for the `pread` of a page, and are flat
beyond it: 1.1 pages per absent key with tables of 7 times the cache, and 0.84 on 4 partitions at 4 times. The bold losses are that step. The old index gave its mappings to tag filters first, and paid on keys.
The other growth is the workload's: a run holds an earlier purchase of the customer and show for 1% of the purchases at 10 million, and for 9% at 100 million.

One of 24 storage nodes (`-hosted 8`), one run each, in µs per purchase for the whole cluster. The rows are the second minute of the peak, and the end of two on-sales:

| Purchases | Memory | Three writes | Lookups | Pages read | Blocks read |
|--:|--:|--:|--:|--:|--:|
| 36 million | 426 MiB | 2.6 | 1.7 | 0.05 | 0.03 |
| 360 million | 426 MiB | 5.5 | 6.6 | 1.24 | 0.26 |
| 360 million | 810 MiB | 5.2 | 3.9 | 0.16 | 0.26 |

**So the index still drifts**: by 7.7 µs, or by 4.8 if it also gets the memory that a node reserves for mappings. The first row has no merge of runs yet,
and merges add 2.1 µs. Some of the rest is other load, since apply, which does not grow, was 18 to 26% slower in the later rows.

With 85 MiB, the share of a 512 MiB node, 10 million purchases cost 1.6 µs to write and 5.0 to look up. A fifth of a flush is then the creation of its two files.
In whole clusters of such nodes, the index took 31% of the processor time of 3 nodes, and 12% of that of 24 storage nodes.

`BenchmarkTagsPerEvent`, one run:

| Tags per event | 2 | 4 | 5 | 24 | 64 |
|---|--:|--:|--:|--:|--:|
| µs per tag, with flushes and merges | 0.16 | 0.21 | 0.31 | 0.27 | 0.30 |
| Bytes per tag | 28 | 53 | 42 | 44 | 49 |

## Roofline

On this machine a dependent cache miss takes 130 to 175 ns, and an overlapped one 10 to 14. A `pread` of 2 KiB takes 0.86 µs, and a write 0.23 ns per byte.

| ns per purchase, 10 million | Estimated floor | Best run | What the floor counts |
|---|--:|--:|---|
| Apply | 90 | 140 | 3.1 entries, each with two misses and 60 instructions |
| Flush | 130 | 330 | 215 bytes read twice, three sorting passes, encoding, 114 bytes written |
| Key lookup | 80 | 360 | one slot, and in each of three tables a fence and 1.3 lines |
| Totals | 210 | 930 | 15 misses, 0.07 blocks |

The profiles are now flat: outside system calls, no line has a tenth of a flush or of the lookups. The floors assume a core of one's own, and
metadata of 64 partitions that stays in its cache between batches.

## Changes, each by itself

In ns per purchase, from one concurrent pair at 10 million each. Differences under 5% are noise.

| Change | Effect | Kept |
|---|---|---|
| No implicit nil check on chunks and pages, which loaded their first line | keys 680 to 620, totals 2,480 to 2,380 | yes |
| The total cache in a slot table, not a Go map; slots at most half full | totals 2,380 to 1,670, keys 620 to 535, apply 385 to 420 | yes |
| Follow the chains of a batch in lockstep | totals 1,670 to 1,450 | yes |
| The prefetch instruction, not loads in a loop of their own | apply 410 to 300, flush 480 to 430, lookups the same | yes |
| A second interpolation within a page | keys 550 to 540 | no |
| The octiles of a page in its reference | keys 615 to 535, totals 1,570 to 1,490 | yes |
| Huge pages, as a node has by default | apply 310 to 205, keys 555 to 415, totals 1,550 to 1,160 | in the benchmark |
| Prefetch while a flush advances the totals | flush 345 to 330 | yes |
| Size a memtable's table by its predecessor | apply 168 to 140, table merges 54 to 60 | yes |
| Pending links of 16 bytes, not 40 | none: apply 204 to 192, and so did all else | yes |
| Interpolation in a run's directory | present key 3,740 to 3,700 | no |
| A backward scan tries the first links of a chain | last event of a show 4,880 to 915 | yes |
| At 85 MiB: more memory for memtables and totals, one directory sync per flush | flush 850 to 760, totals 5,490 to 4,600, keys 2,140 to 2,700 | yes |
| At 85 MiB: tables that do not fit bypass the cache | keys 2,260 to 1,740, totals 3,790 to 3,230 | yes |
| Each batch touches only the hosted shards | `StartJob` had 1.2% of 24 storage nodes' profile, and then under 0.9% | yes |

The number of routing tables, for 100 million purchases on 4 partitions with 64 MiB, scaled to 64 partitions:

| Tables | 1 | 2 | **3** | 5 | One per flush |
|---|--:|--:|--:|--:|--:|
| Table merges per replica, µs | 2.22 | 0.47 | 0.33 | 0.22 | 0 |
| Lookups, µs | 4.4 | 4.4 | 4.9 | 4.9 | 192 |
| Three replicas and one lookup, µs | 11.0 | 5.8 | 5.9 | 5.6 | 192 |
| Pages read per absent key | 0.88 | 0.85 | 0.84 | 0.86 | 71 |

So literally one filter per partition is the worst of the bounded choices: the small tables are in memory anyway. Blocks of 1, 2 and 4 KiB
were within 5% of each other per purchase. A fan-in of 4, 8 and 16 cost 0.54, 0.35 and 0.30 µs of run merges, and made no lookup faster.

## Options that were only calculated

- **One mutable Bloom filter per partition.** It does not say which run to read, so the 9 to 14% of purchases with a match would still probe
  every run. It must be rebuilt when it grows and at each start, and has no form beyond memory.
- **Leveled runs**, or at most eight runs. Entries would be written 5 to 12 times, and one merge would rewrite a whole partition.
- **Running totals over all history in each run.** A flush would read the past of every customer, for a total that nobody asks for.
- **An entry per pair of tags**, or all other tags in each posting: 8.8 KB for an event of 24 tags. A partition that answers alone must know
  the other tags, so linear bytes need a store that partitions share. The tag lists are one more shard of the same code.

## Wrong guesses and bugs

- Interpolation within a page was expected to miss by 10 routes. The clusters of frequent tags made it a third of a key lookup.
- Loads in a loop were expected to equal a prefetch. They do for lookups, but cannot overlap the store misses of 64 arenas.
- The random differential test passed at its first run, and 19 of 30 mutants written by a model survived the first suite. The simulated power loss never keeps an
  unsynced removal, so it hid every missing directory sync after a merge. Directed tests now kill all but three, which cannot change an answer.
- One of those tests found a real fault: a first flush that was repeated after a failed sync counted as durable while the index's own directory was not.

## Limits

[Reads](columnar-reads.md) has the later changes: postings of homes, background readers, and less drift.

- The first total of a tag reads each run that has it. The first total of several tags visits the postings of the first.
- Files beyond the kernel's page cache were not measured; a batch would then need its reads in parallel.
- About 0.2 bytes per purchase of file metadata stay in memory. They displace the page cache, and exceed the setting from about 1.3 million purchases per MiB.
- The tag lists of dropped partitions stay until all partitions are dropped, and damage in them needs a rebuild of all.
- A dictionary of frequent other tags could save 10 of the 114 bytes. A Bloom filter in front of an oversized table would move the memory boundary by a factor of three.

## The index of one storage node

    go test -run '^$' -bench OnSale/Purchases -benchtime 1x ./internal/storage/entryindex -hosted 8 -memory 810 -purchases 360000000

This is the index of one of 24 storage nodes, on one core of a shared 32-core Xeon virtual machine, with its files in the page cache. Each column is one run.

| Per on-sale purchase | After 36 million | After 360 million |
|---|--:|--:|
| Writes on three replicas, mean of the run, µs | 3.4 | 4.5 |
| Lookups on one, last tenth of the run, µs | 2.0 | 3.7 |
| Pages and blocks read | 0.07 and 0.03 | 0.11 and 0.27 |
| Bytes stored and written by a replica | 113 and 127 | 113 and 201 |

## The cost of a restart

After an outage of all nodes, a busy machine committed nothing for 8 to 17 s. A node refuses lookups until its index has caught up with its log.

Method: six storage nodes with two threads each took 6.1 million purchases in 60 s, were killed, and started again from a copy without load. Each had 724 MiB of log and 32 partitions.
The oldest memtable began 3.1 million positions before the end. That distance does not grow with the store: a memtable is flushed at 16 MiB, and the replay has at most 512 MiB of log.

| | Ready after | Processor time per node until then |
|---|--:|--:|
| Before | 5.2–5.5 s | 4.2–4.8 s |
| Steps on each core, with reused buffers (83fe5a0d), and no purge meanwhile (0d48f099) | 3.6–3.8 s | 3.2–3.4 s |

These are the six nodes of one run each, at a load average of 50 to 80, and the two changes were not timed apart. In the first profile the purge took 1.0 s, growing buffers 0.5 s, reading the log 2.2 s and applying it 0.3 s.

The reading is what remains. Two thirds of it derives the tags, which the log omits [to save 200 bytes per purchase](block-bytes.md).
By calculation, each of 24 storage nodes holds about a third as much of those 3.1 million purchases, so it needs about 1.2 s of processor time. That was not measured, nor was a restart with a cold page cache.
Smaller memtables would shorten the replay, but add runs and merges to every purchase. They were [adopted later](restart.md).

In one run afterwards, three nodes at 80,000 purchases/s were down for 3 s, at a load average of 50 to 60. Commits resumed about 6 s after their start, and reached 90% of the rate after about 12 s. The target is 10 s.
