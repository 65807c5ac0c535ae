# The load generator's cost, and checking long runs

Figures are from one virtual machine with 32 AMD EPYC cores, 3 nodes and the clients. Builds and tests ran beside them at
idle priority, so CPU per purchase is more reliable than latency. Each value is one run.

## Checking ten minutes

Ten minutes at 310,000/s are 186 million answers. The guess was that memory would be the limit. It was the network: the
events take 54 GB, and the merging machine receives about 110 MB/s, so reading them back would take eight minutes.

| Option | Verdict |
|---|---|
| Check the events that the follower received | No second read, but an event that is lost after its delivery goes unnoticed |
| Compress the read | About half of an event is random, so four minutes would remain |
| **Each load machine reads every Nth range** | Chosen. It compares all bytes and sends 13 per event. The merging process reads the ranges of a lost machine itself |

With 186 million synthetic answers and log entries and 8 threads, the merging process peaked at 13.6 GiB (78 bytes per answer)
and checked them in 66 s. That excludes the reads. Encoding, decoding and merging a record take 0.51 µs together
(`BenchmarkMergeRecords`), and streams are decoded in parallel, so the record path was left as it is.

One run reported 280,932 overtakes at a hot p99.9 of 1.04 s. A single buyer who waits 6.6 s causes that many, so the report
now also counts the buyers. The review found one error: an unanswered buyer whose event is in the log counted as waiting for ever.

## Where a client's CPU time goes

Sixteen clients used 9.2 cores at 200,000 purchases/s and 9.7 at 310,000/s, so most of the cost is per wake-up and not per
purchase. `perf` shows 24% in the kernel, mostly context switches, and most of the rest on first accesses to objects, not in
computation. For example, the binary search in the Zipf table took 2%; rejection sampling needs no table.

| Setting of the client processes | Offered/s | Client CPU µs per purchase | Verdict |
|---|--:|--:|---|
| 3 threads | 200,000 | 46.6 | |
| 1 thread | 200,000 | 38.7 | |
| 1 thread, pinned to a core | 200,000 | 34.1 | No: p99 1.5 s |
| The same with huge pages | 200,000 | 36.1 | No gain |
| 3 threads | 310,000 | 33.0 | Hot p50 78 ms |
| 2 threads | 310,000 | 30.8 | Hot p50 107 ms |
| 1 thread | 310,000 | 29.4 | No: the hot show's owner saturates, p50 481 ms |
| 2 threads, 160 MiB of ballast in place of 48, huge pages | 310,000 | 35.2 | No: the run fell behind |

## The first second

A new process takes about 22,000 page faults while its heap grows, and that falls into the first latency window.
Workers now write to those pages before the start. The CPU time for it still counts. Three alternating runs of 3 s at 250,000/s:

| | Hot p99 ms | p99 of the second second, ms | Client CPU µs |
|---|---|---|---|
| 48 MiB of ballast | 475; 285; 220 | 222; 125; 82 | 37–39 |
| **96 MiB of ballast, 96 MiB mapped** | 207; 189; 247 | 68; 69; 102 | 38–40 |
| The same with huge pages | 208; 160; 169 | 133; 91; 88 | 47–51 |

The ballast, the mapped heap and the adaptive thread count were later deleted with the tuned client; see [ordinary-client.md](ordinary-client.md).
