# Roofline of one purchase

Processor time is the limit of every role. A purchase has about 3.1 index entries, two or three totals and one key to look up, and three copies.

## Unit costs

| Operation | Cost | Source |
|---|--:|---|
| A byte through TLS and a socket, at one end | 0.5 ns | assumed |
| A frame or a gRPC message, at one end, with its wakeup | 15 µs | assumed; a round trip on loopback takes 21 to 24 ([transport.md](transport.md)) |
| A byte written to a file | 0.23 ns | [entry-index.md](entry-index.md) |
| A cache miss: dependent; overlapped | 150 ns; 12 ns | the same |
| Starting, parking and waking a goroutine | 0.5 µs | assumed |

## The roles

In µs per purchase, summed over the role's machines. The run is `bench onsale --style totals` with TLS at 0b4a788c: 302,000/s on 48 servers of 2 cores and 16 client
machines, all with busy hosts. Totals are the processes' own times, without the network's tunnel. A component is its share of the role's profiles, of 5 s each.
The client's shares come from two processes on one machine after 3a1749d1, since the cluster had no client profile. Bytes and frames are those of the median machine.

| Role | Floor, and what it counts | Measured, by component | Distance |
|---|---|---|--:|
| Client | **3.3**: the application builds its command and event 1.2; hash, validate and encode 1.0 (assumed); a goroutine 0.5; 500 bytes 0.3; two messages per 100 purchases 0.3 | **40**: messages 11.6; the application and its load generator 8.0; `Decide` 7.2; `Append` 5.6; scheduler 4.8; collector 2.6 | 12 times |
| Gateway | **4.3**: 2,600 bytes 1.3; 0.083 frames 1.2; decode and validate 0.7; compress 0.6; hash 0.5 ([columnar-lane.md](columnar-lane.md)) | **21**: peer transport 5.2; decode, validate and hash 3.1; gRPC 2.7; scheduler 2.6; blocks and checks 2.4; replies, commits and verdicts 2.0; compress 1.7; the subscribers' pages 0.8; rest 0.7 | 5 times |
| Leader | **0.35**: 3 probes and 3 inserts with their decoding 0.15 (assumed); 0.008 frames 0.12; 140 bytes 0.07 | **1.7**: transport 0.55; deciding 0.52; scheduler 0.24; Raft 0.20; log 0.13; rest 0.07 | 5 times |
| Raft follower, each of 4 | **0.09**: listing 3 commits 0.05 (assumed); 0.002 frames 0.03; 20 bytes 0.01 | **0.9**: transport 0.25; log 0.20; scheduler 0.18; feed 0.13; Raft 0.09; rest 0.05 | 10 times |
| Storage | **3.5**: 0.065 frames 1.0; three times apply and flush 0.7; 1,270 bytes received 0.6; decoding three blocks and serving the subscriber 0.6 (assumed); 1,430 bytes written 0.3; lookups 0.3 | **33**: transport 6.4; index flushes and merges 5.4; log 5.3; lookups 4.5; scheduler 3.4; apply 2.8; the subscribers' reads 2.2; scrub 0.7; rest 2.3 | 9 times |
| **Servers** | **8.5** | **59** | 7 times |

Three nodes on one machine take 22 µs near saturation, which is 2.6 times that floor. The collector has 1% or less of each server role.

**What stands in the way** is the cost of a wakeup and of cold memory on these virtual machines, and no computation. A frame costs a gateway about 90 µs with the scheduler, and a storage node
about 150, where the floor counts 15. Transport, gRPC, logs and the scheduler are half of the servers' time. They shrink only with larger batches, which cost latency.
Apply, flushes and lookups take 13 µs against 1.0.

## Larger batches on one machine

`scripts/measure.py tls onsale --rate 310000 --duration 6s` on a quiet machine with 32 AMD EPYC cores, in three alternating rounds per group of rows. Every answer was checked.
At 0b4a788c the servers took 9.3 cores at 310,000/s and 10.6 at 450,000/s, so most of their time did not depend on the rate. Such a node started an epoch as soon as the previous one was prepared.

| Variant | Servers, µs | Clients, µs | p50; p99, ms |
|---|--:|--:|---|
| 0b4a788c | 30.6–31.1 | 33.5–34.0 | 16–17; 33 |
| [Fewer cache misses in the client](client-cpu.md#totals-cache-misses-and-messages) | 30.5–30.7 | 28.9–30.2 | 16–17; 31–40 |
| And an epoch's interval is 20 µs per row, up to 6 ms and 1.5 times the age of the oldest unanswered epoch | 28.8–28.9 | 28.6–29.4 | 17; 35–38 |
| **And a client with 128 appends in flight pauses for half their latency (5fce5f23)** | **24.3–25.7** | **23.6–25.2** | 17–18; 31–46 |
| The same without the bound by age | 23.4–24.7 | 22.7–24.3 | 17–18; 28–34 |
| Earlier rounds: a client that yields before it sends | 29.3–30.6 | 27.5–29.5 | 14–15; 26–27 |
| And 40 µs per row up to 3 ms | 28.7–29.4 | 26.7–29.0 | 14–16; 26–34 |
| The same with 10 threads per node | 27.9–29.2 | 26.0–28.5 | 13–16; 23–27 |
| The same with 32 threads and profile-guided optimization | 28.7–29.4 | 27.0–29.6 | 14–17; 28–29 |

Profile-guided optimization gained nothing again. The bound by age stays, because it leaves an idle lane and synchronized callers alone.
The client's pause was not measured without the longer epochs.

| Offered | 0b4a788c | Both changes |
|---|---|---|
| `totals`, 500,000/s | 436,000 to 486,000/s; p99 114 to 1,352 ms; 22–23 + 29–35 µs | 489,000/s; p99 65 to 79 ms; 22 + 26 µs |
| `decide --trust-peers`, 250,000/s; the left is 3a1749d1 | p99 60 to 86 ms; 37 + 50–52 µs | p99 64 to 73 ms; 34 + 50–51 µs |

600,000/s would need 29 of the 32 cores at those costs, and 2 more for the benchmark's subscribers and records. It was tried only before the pause, and reached at most 451,000/s:
a client with a backlog scans the stacks of all waiting calls at each collection, and then takes 32 to 60 µs.

**The price** falls on callers that wait for their answers, in `bench unique --concurrency`. The main job has open arrivals, and the processor time decides its latency, so both changes stay.

| Callers × processes | Neither, per second | Longer epochs | Both |
|---|--:|--:|--:|
| 256 × 1, as in `bench breadth` | 54,000–58,000 | 52,000–63,000 | 50,000–56,000 |
| 1,024 × 1 | 135,000–141,000 | **116,000–117,000** | **105,000–120,000** |
| 128 × 16 | 249,000–262,000 | 256,000–266,000 | 255,000–263,000 |
| 256 × 16 | 397,000–399,000 | 367,000–385,000 | 360,000–378,000 |

## Light load

Three nodes at 1,000/s, on the same quiet machine, three runs each. The target is 1.5 cores, and is missed.

| Variant | Cores | p50, ms |
|---|--:|--:|
| **As it is** | **3.2–3.3** | 3.7–3.9 |
| 8 threads per node | 2.8–3.1 | 4.0–4.4 |
| 2 threads per node | 2.4–2.5 | 4.7–4.9 |
| At least 8 ms between the epochs of a lane, even an idle one | 1.7–1.8 | 9.2–17 |

A purchase is then nearly one epoch, with 12 frames and up to 6 syncs. On a busy machine the profile has the state machines at 23%, the peer transport at 22%, the two logs at 21%,
the scheduler at 19% and the API at 9%. The checks that the active segment is still linked and not truncated take 5%. Even a wait that more than doubles the latency misses the target,
and it would slow a lone caller. So nothing was changed.

## Drift of the index

`BenchmarkOnSale -hosted 8 -purchases 240000000 -memory 810`, one run on a busy machine, scaled to the cluster: keys take 0.9 µs, totals 3.3, and the merges of tables 0.5.
Lookups read 0.11 pages and 0.19 blocks per purchase, and half of their time is in the background readers. By calculation, over half of those blocks must be read: of the hot show's buyers alone, a sixth of all,
63% have bought before by then. The drift is therefore mostly work that the rule demands, and nothing was changed. Only a cached total per customer and show would avoid it, for 25 million hot pairs.

## History: the path of one object per append

Three nodes hold all 64 partitions and share a 32-core virtual machine with the clients. At
300,000 purchases/s that leaves 107 µs of CPU per purchase for everything. Queues stay short only
below about 70% utilization, so the real budget is 75 µs.

The first profile was taken before this page was written. The floors are estimates; the measured
column is from that profile (on-sale, 150,000 arrivals/s, shared machine), in rounded shares
of the total, with the remainder in the last server row.

### Unit costs

| Operation | Cost | Source |
|---|--:|---|
| Cache miss to memory or to another core | 0.1 µs | assumed |
| Copy or CRC-32C of a cached 330-byte record | 0.03 µs | assumed |
| Parsing a record and hashing its key, tags and payload | 0.5 µs | measured |
| One frame over loopback, both sides, with the wakeup | 15 µs | assumed |
| Direct write and fsync of 300 records | 0.44 ms elapsed | [record-log.md](record-log.md) |
| First touch of a 4 KiB page | 2.5 µs; 14 µs in a huge page | measured |

### Work per purchase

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

### Conclusions

- CPU is the limit. The disk has a factor of two left, less once merges run.
- The servers run at 3.5 times their floor. Most of the gap is memory, not instructions: they allocate
  13 KB per purchase, and each record is read by several cores.
- A node that starts to work touches its whole heap within two seconds. For three heaps of 2 GiB that
  is 4 to 22 CPU-seconds, in the part of a run where the clients' caches are cold too.

[storage-performance.md](storage-performance.md) records what was done about it.

### The disk estimate was wrong

Once 10 s runs met the latency limits, all six runs of 60 and 81 s still had episodes of seconds. CPU was flat at 66%. The nodes wrote 500 to
630 MB/s; the virtual disk gave that for 30 to 60 s, and then only 370 to 450 MB/s, with 25% I/O wait. The 1,080 MiB/s above is a burst rate.
Compressing the log and widening merges (`a2c0c65`) brought writes to 340 MB/s, and at most 510 with merges. Two of three 81 s runs then met the limits.

### Runtime settings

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
