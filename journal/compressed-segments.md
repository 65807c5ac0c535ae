# Payloads in the log, or compressed segments in position order

## Problem

A node's log took 338 bytes per purchase and its index 120. Ten minutes at 300,000/s are 61 GB of log for each
copy. The question was whether payloads should stay in the log behind pointers, or move to compressed segments
in position order.

## Designs

All four keep an entry's address, so the index is the same. Each passed the simulation.

| | Design | Commit |
|---|---|---|
| A | Payloads stay in the uncompressed log | `bdd385a` |
| B | A sealed segment is rewritten with its records in position order, in S2 blocks. A table with one row per record maps addresses | `3286c9e` |
| C | The same in log order, which needs only one row per block | `e0e2647` |
| **D** | **Payloads stay in the log, which is compressed as it is written** | `a2c0c65` |

Segments per partition were not built: three nodes would each store a purchase three times.

## Measurements

Three nodes on one shared 32-core AMD EPYC virtual machine, with 5.2 million purchases from `tagstore bench onsale`.
A, B and C used the same directories; A was C's build with compression disabled. D had its own run and a later build.
Replay is `ReadPages` of the Go client over the whole log, of which at most a fifth is in the tail.
Warm replays of A to C ran twice, and **everything else once**.

| | A | B | C | D |
|---|--:|--:|--:|--:|
| Log bytes per purchase and node | 339 | 191 | 187 | 213 |
| Log bytes written, calculated from those | 339 | 530 | 526 | 213 |
| CPU to compress, per record and node | 0 | 2.7 µs | 1.3 µs | 0.43 µs |
| Replay from the page cache, million events/s | 2.8, 3.2 | 2.6, 2.7 | 2.9, 3.0 | 2.6 |
| Server CPU per replayed event | 2.6–3.0 µs | 4.4–4.5 | 3.7–3.9 | 4.2 |
| Replay after dropping the page cache, million events/s | 0.54 | 1.32 | 1.04 | 1.04 |
| Server CPU per event when reading random shows | 30 µs | 37 | 31 | 38 |
| Rebuilding a wiped node | 6.1 s | 7.5 | 7.5 | 7.1 |
| CPU of each peer for that | 14 s | 34 | 30 | 29 |
| Hot purchases at 250,000/s, p50 / p99 | 27 / 61 ms | not measured | not measured | 24 / 54 ms |

The cold replay is noisy: with earlier builds, A gave 0.29 and 0.40.

## Choice

Position order costs twice the CPU of log order and is no smaller, because the log is within milliseconds of that
order already. Only its cold replay was faster. C was therefore chosen first, to run off-peak or when space got short.

That was wrong. Runs of 80 s then showed that the disk's sustained write bandwidth limits the on-sale, and both rewrites
add 55% to the log's writes. One 60 s run at 310,000/s in which C started had spikes of 100 to 700 ms. D writes 37% less
than A. Its price is 14% more space than C (applied batches and padding stay), and decompression in reads beyond the tail.

## Codec and block size

198,078 records of one segment, 315 bytes each, on one core:

| Codec | Block | Bytes per record | Compress, per record | Decompress, per block |
|---|--:|--:|--:|--:|
| **S2** | **4 KiB** | 186 | 0.48 µs | 2.2 µs |
| S2 | 16 KiB | 176 | 0.34 µs | 6.4 µs |
| S2 | 64 KiB | 171 | 0.36 µs | 28 µs |
| S2, better | 4 KiB | 182 | 0.76 µs | 1.9 µs |
| zstd, fastest | 4 KiB | 145 | 2.0 µs | 7.9 µs |
| zstd, fastest | 64 KiB | 124 | 1.5 µs | 60 µs |

Reading one old event decompresses one block. zstd would also take 60% of the single writer's time at 300,000/s.

## Consequences

- A record can no longer be repaired in place, since its block also holds records that no peer has. It goes into a patch file.
- 2 of 3,000 seeds found that an open file's cached table hid damage from the scrub. The scrub now reopens such files.
- Blocks first had no checksum, since entries and events do. But an event's checksum does not depend on its address, and one flipped
  bit in a copy's offset produced another intact event of the same block. A checksum of the whole block would make every flip damage
  all its records, so the hash covers only the instructions. Per block, compression went from 3.7 to 4.8 µs, and decompression from 1.7 to 3.0 µs.
- The first version of D left spare capacity in a replayed chunk, and the next append used it. A process test found the panic.

## Reclaiming moved partitions

The sweep decides from each record's key and tags. Marking from the indexes would also find duplicates, but needs
a bitmap for the whole log or many passes, and an index bug would lose data. A drained node went from at least 725 MB to 206
within 13 s.

## Wrong guess: buffered writes

Long runs stalled, and the first suspect was the first touch of page cache memory. Three writers at 105 MB/s each had a p99
of 1.9 ms with direct writes, 4.3 ms buffered, 4.3 ms with the cache touched in advance, and 5.6 ms when sealed files were read
back. None stalled. The 128 KiB prefetch of [storage-performance.md](storage-performance.md) was removed instead: the on-sale now
made about 300 such reads per second, which it turned into 40 MB/s. That removal was not timed by itself.
