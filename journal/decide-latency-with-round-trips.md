# The latency of routed decisions with round trips

## Questions

On [48 machines](columnar-on-48-machines.md), the `decide` style has a p99 of 300 to 460 ms where `totals` has 80, and the first second of a run is slower in both. Nothing was changed for either.

## Method

Twelve nodes with two threads each ran on one machine, behind proxies that delayed peers by 1 ms per round trip, and clients by 1.5 ms. Timers lengthen both to about 2 ms.
A temporary build recorded each buyer's latency. Each row is one run at 60,000/s without TLS, on a busy machine, from the fourth second on.

| Run | p50 and p99 in ms: hot show | With a promo code | Other shows | With a promo code |
|---|---|---|---|---|
| `totals` | 25, 44 | 25, 44 | 25, 43 | 25, 43 |
| `decide`, 8 processes | 43, 69 | 67, 121 | 45, 97 | 69, 116 |
| `decide`, 16 processes, and 900 codes, so that the most popular have their rate at 310,000/s | 44, 76 | 60, 254 | 47, 101 | 65, 278 |

## Findings

- Forwarding adds about 19 ms to the median: four paced frames, and their round trips.
- A promo code adds 16 to 24 ms more, for its lock.
- The tail is that of the popular codes, of which the first gets 160 buyers a second. Its lock passes through the owners in sequence, and each append must be decided before the next is submitted.
  A pass thus takes up to 16 commit batches. The cluster's epochs are about twice as long, which would explain its p99. That is an inference.
- A rule that compares the code's uses as a total takes no lock. For the plain condition, the leader would have to accept an append together with the one that it follows. That was not built.
- **The slow start did not reproduce.** The first 200 ms of `totals` had a p99 of 59 ms on a new cluster, and 36 ms with 19,000/s per new process.
  TLS, the handshakes of peers, and memory that a virtual machine touches for the first time were missing here.
