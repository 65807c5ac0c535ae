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

## Stages in virtual time

The machine had a load average of 60 to 150, and a median of 155 ms at 15,000/s. So these figures are from the simulator, one seed each: 16 processes and gateways, a round trip of 3 ms, epochs of 10 ms,
and 15,500 purchases/s. A twentieth of the promo codes was used, each at its rate of the peak. Processor time is free there.

| Purchase | Share | p50, p90 in ms | Stage |
|---|--:|--:|---|
| A cached show | 80% | 33, 38 | Transit 10, and the append |
| With a rare promo code | 9% | 41, 47 | Its lock takes 8; 14 if the leader is too busy for frequent frames |
| With one of the 200 most popular codes | 1% | 46, 60 | Its queue. The p99 is about 100 |
| A show that its owner has not read, before | 8% | 58, 67 | The read waited for an epoch, a head, another epoch, and the feed |
| The same, now | | 43, 50 | One epoch |

**The cold show was the wrong guess of the first section**, which left out the first seconds. With real processes, 15 to 35% of the commands of the first 12 s needed that read, at 13,000/s.
By the workload's distribution it is 3% of a run of 25 s at the peak, so it lies within the p99. The first use of a promo code needs the same read after its grant.

A read takes a fresh head because [a later erasure](erasure.md) may concern its events. An empty page has none. So a decider's first read of an item now starts as a probe for one event at the head that it names.

| Variant | Cold show: p50, p90 | Frames/s of the leader | Kept |
|---|--:|--:|---|
| No probe | 58, 67 | Not counted; the same head requests as in the next row | |
| The probe and the head request at once | 43, 49 | 5,650 | No |
| The head only after a probe with events, and no probe after a read with events | 46, 62 | 5,020 | No: a read with events misled the next one |
| **The head request leaves with the next commit batch** | 43, 50 | 4,940 | Yes |

With real processes at 30,000/s and a load average of 50 to 105, the noise exceeded the gain. The median of other shows was 104, 117, 139 and 84 ms before, and 128, 101, 88 and 86 after.

**Cost.** An item with a history gains nothing, and needs a further lookup of one event, once per owner. A lane without appends then also needs a further round trip.

Not built: a first run on the initial state without any read. It would save the last 10 ms, but each item with a history would cost a conflict, and cut its chain.

## What stands in the way

- The p99 of all purchases is about the p90 of those with a promo code. On 48 machines that is the append of `totals`, plus about 18 ms of transit and 14 for the lock. Shorter waits need more frames at relays and at the leader.
- [The leader](sequencer-runs.md#chains) has no processor time for those.
