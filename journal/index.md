# Index: sorted runs instead of Pebble

## Problem

On three nodes, each node indexes every purchase: 8.15 entries (a key, 2.1 tag postings, 2
home postings, 3.05 record listings), 300,000 times a second. The servers' whole budget is
50 µs per purchase. Totals must not scan, and most lookups are for something absent.

All figures come from `BenchmarkNode` at 10 million records on a shared machine (load average
6 to 82 on 32 cores). Variants ran at the same time or within minutes of each other.

## Pebble against sorted runs

Commit `9e62be0` holds the Pebble variant: the same entries in one database, no write-ahead
log, 256 MiB memtables, a 2 GiB cache, 14-bit prefix filters and one reused iterator. It has
no running totals, which would cost a seek per posting. Ranges of three runs:

| | Pebble | Sorted runs |
|---|--:|--:|
| CPU per record | 29.2 to 30.9 µs | 3.7 to 4.1 µs |
| Bytes per record, stored / written | 164 / 737 to 746 | 119 / 214 |
| Absent key | 21 to 40 µs | 0.74 to 0.90 µs |
| Absent tag | 19 to 29 µs | 0.94 to 1.01 µs |
| Present key | 43 to 64 µs | 4.7 to 5.4 µs |
| Total of a customer | 23 to 34 µs | 2.2 to 2.7 µs |
| Recent event of a show | 43 to 49 µs | 1.3 to 1.4 µs |
| Total of the hot show | 150 to 223 ms | 2.9 to 3.4 µs |
| Last event of the hot show, repeated | 0.06 to 0.07 µs | 0.85 to 0.96 µs |

Pebble's lookups began right after the load, with a cold block cache and possibly with
compactions running, so they are pessimistic. Its last row repeats one seek on an unchanged
iterator, which a server could not do. The write cost decides alone: 90 µs per purchase over
three nodes, against 12. Not compared: Pebble's restart, and stores beyond the page cache.

## Why runs are cheaper here

- Nothing is overwritten and positions only grow, so runs cover disjoint position ranges. A
  merge concatenates posting lists, a lookup with a recent `after` skips old runs, and file
  names replace a manifest.
- Sort keys are uniform hashes, so a flush sorts with one counting pass.
- One bit-packed block format serves all tables. Constant columns take no space.

## Changes, each by itself

| Change | Effect | Kept |
|---|---|---|
| Load all runs' filter lines before verifying any | absent key 1.39 to 0.59 µs (one pair of runs) | yes |
| Link memtable entries in batches, loading their hash slots first | 3.87 to 3.49 µs per record (the same pair) | yes |
| A signature of the other tags in each posting | log reads per `customer AND show` 0.25 to 0.0024; 8 more bytes per record | yes |
| `pread` for blocks instead of the mapping | mapped resident memory 782 to 110 MiB; present key 2.5 to 4.6 µs; show total 12 to 25 µs | yes |
| Read the memtable sequentially before a flush gathers from it | 3.68, 4.08, 4.11 against 3.69, 4.08, 4.10 µs per record | no |

Signatures and `pread` were measured in one run; each figure listed depends on only one of
them. `pread` is a trade: with the mapping (commit `daef495`) the resident set grows towards
the index size, 11 GB at 100 million records.

## What went wrong

- The first design read the log to test an item's second tag. At 100 million records a
  customer has 2.5 events, so every purchase would have made 2.5 random disk reads.
- Batched linking first left unlinked entries out of the memtable's size, so small memtables
  overshot their limit. The crash test noticed that it reached too few crash points.
- The direct and the detached scan each built their own scan state. When signatures moved the
  other tags into that state, the detached scan stopped testing them and returned events that
  did not match. They now share one constructor and one loop over candidates, and the model
  test compares both at every step.

## Format 2

`customer AND show` grew from 3 to 16 µs between 10 and 100 million records, because each run that held the customer
cost two block reads. In f816fb9 the term filter also holds the postings' signatures, a term holds its last position, and
memtable entries are 40% smaller. One concurrent pair of runs at 30 million records; the three were not measured apart,
but only the filter affects the first row:

| | Format 1 | Format 2 |
|---|--:|--:|
| Customer AND show | 8.7 µs | 2.5 µs |
| CPU per record | 4.7 µs | 3.7 µs |
| Bytes per record, stored / written | 119 / 251 | 123 / 235 |
| Present key | 7.4 µs | 8.8 µs |
| Total of a customer / of a show | 8.0 / 70 µs | 10.2 / 81 µs |
| Recent event of a show | 1.3 µs | 2.6 µs |

The last three rows got worse. The machine was shared, so some of that may be noise, but a memtable posting does now
need a second load for its position.

## Merges under load

From 13 s on, the on-sale p99 doubled. One bit-reversed number chose both a partition's fan-in and its flush time, and it
was the same on each replica. So 8 partitions on 3 nodes merged at once. One run of 26 s each, at 310,000/s:

| | Worst second, p99 | Worst 10 s, hot / other shows |
|---|--:|--:|
| Before | 162 ms | 159 / 114 ms |
| Independent offsets, one merge at a time (3d7c42b) | 86 ms | 90 / 60 ms |

Longer runs exhaust the disk's write bandwidth, and each level of merges writes 120 bytes per record again. A fixed,
larger fan-in would slow the lookups of every store, by about 0.1 µs per run for an absent tag and 7 µs for a present
one. The fan-in therefore follows the load (012cdd2). By calculation the second level then starts after 236 million
purchases instead of 26 million. The effect on a throttled disk was not measured.

Pausing merges for 2 ms per 256 KiB while the log is merely busy changed nothing in one pair of 60 s runs (worst 10 s p99,
hot / other shows: 94 / 67 ms with it, 98 / 57 ms without), and was not committed.

## A cache of last positions

Most on-sale checks ask whether a show has an event after its last one, and read the run that holds that event. A
direct-mapped cache of terms' last positions (2445de5) saved 0.9 µs of lookups per purchase and cost 0.4 µs of updates, in
one pair of profiles. That is 1% of the servers' CPU, for a new way to give a wrong answer, so it was removed.
