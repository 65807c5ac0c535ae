# Roofline of one purchase

Three nodes hold all 64 partitions and share a 32-core virtual machine with the clients. At
300,000 purchases/s that leaves 107 µs of CPU per purchase for everything. Queues stay short only
below about 70% utilization, so the real budget is 75 µs.

The first profile was taken before this page was written. The floors are estimates; the measured
column is from that profile (on-sale, 150,000 arrivals/s, shared machine), in rounded shares
of the total, with the remainder in the last server row.

## Unit costs

| Operation | Cost | Source |
|---|--:|---|
| Cache miss to memory or to another core | 0.1 µs | assumed |
| Copy or CRC-32C of a cached 330-byte record | 0.03 µs | assumed |
| Parsing a record and hashing its key, tags and payload | 0.5 µs | measured |
| One frame over loopback, both sides, with the wakeup | 15 µs | assumed |
| Direct write and fsync of 300 records | 0.44 ms elapsed | [record-log.md](record-log.md) |
| First touch of a 4 KiB page | 2.5 µs; 14 µs in a huge page | measured |

## Work per purchase

A purchase is one record of about 330 bytes in three partitions (key, show, customer). Each node
indexes 8 entries for it. Its two guards need at most two lookups, each on one replica.

| Role | Unavoidable work | CPU floor | Measured |
|---|---|--:|--:|
| Client | decide, encode, decode; one hop to the owner for the hot show | 4 µs | 35 µs |
| API and gateway | decode, validate, hash 6 names, encode the record, track 3 acknowledgments, serve the follower | 3 µs | 15 µs |
| Sequencer | 3 window probes, 3 inserts; 3 voters each decode and list 3 commits | 2 µs | 3 µs |
| Storage, log | 3 × (copy, checksum, share of an fsync) | 1 µs | 2 µs |
| Storage, apply | 3 × (one parse, 8 entries with about 5 cache misses) | 3.5 µs | 11 µs |
| Storage, lookups | 2 × 10 filter lines, some block reads, one event for the follower | 2 µs | 8 µs |
| Storage, runs | 3 × 10 rows sorted and packed, twice with merges | 2 µs | 4 µs |
| Transport, scheduler, collector | 0.1 frames, 750 bytes copied twice | 2.5 µs | 13 µs |
| **Servers** | | **16 µs** | **56 µs** |

| Resource | Floor per purchase | At 300,000/s | Measured | Limit |
|---|---|--:|--:|--:|
| Message entries | client 2, prepares 3, lookups 4, commit 2, Raft 2, feed 9; acknowledgments are per batch | | | |
| Bytes between nodes | 2 × 330 records + 60 commit + 100 Raft and feed | 250 MB/s | 750 B | loopback |
| Client bytes | 450 request + 20 reply + 330 to the follower | 240 MB/s | not measured | loopback |
| Disk bytes | 3 × (355 log + 25 applied + 120 index) | 450 MB/s | 1,510 B | 1,080 MiB/s |
| fsyncs | 2 in series, each shared by a batch: about 1,000/s per log, 6 logs | 0.02 each | not measured | 0.3 ms each |

## Conclusions

- CPU is the limit. The disk has a factor of two left, less once merges run.
- The servers run at 3.5 times their floor. Most of the gap is memory, not instructions: they allocate
  13 KB per purchase, and each record is read by several cores.
- A node that starts to work touches its whole heap within two seconds. For three heaps of 2 GiB that
  is 4 to 22 CPU-seconds, in the part of a run where the clients' caches are cold too.

[storage-performance.md](storage-performance.md) records what was done about it.

## The disk estimate was wrong

Once 10 s runs met the latency limits, all six runs of 60 and 81 s still had episodes of seconds. CPU was flat at 66%. The nodes wrote 500 to
630 MB/s; the virtual disk gave that for 30 to 60 s, and then only 370 to 450 MB/s, with 25% I/O wait. The 1,080 MiB/s above is a burst rate.
Compressing the log and widening merges (`a2c0c65`) brought writes to 340 MB/s, and at most 510 with merges. Two of three 81 s runs then met the limits.

## Runtime settings

Three alternating rounds of 10 s at 310,000/s, at `54a95fc`:

| Change | Server CPU µs | p99 of the first second, ms | Other shows' p99 ms | |
|---|--:|--:|--:|---|
| None | 44.0–44.8 | 124–260 | 82–132 | |
| Profile-guided optimization | 43.7–45.3 | 131–206 | 73–122 | dropped |
| 8 threads per node | 41.4–42.7 | 134–159 | 79–94 | dropped; see [transport.md](transport.md) |
| Heap mapped at start | 44.0–44.9 | 67–82 | 54–64 | |
| The same in huge pages | 42.8–44.2 | 54–62 | 50–86 | kept |

At `a10e477` a purchase costs 46 µs on the servers and 21 µs in the clients, against floors of 16 and 4. Confined to 16 cores and saturated, the servers
take 32 to 36 µs, so about a quarter is the price of small batches.
