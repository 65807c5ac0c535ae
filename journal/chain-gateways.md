# One chain on several gateways

## Problem

A chain enters at one gateway, and a 2-core machine saturated at 35,000 to 45,000 appends/s. The hot show needs 52,000/s.
All cluster figures below are single runs of 14 to 18 s on 48 machines of 2 cores, with TLS. Such machines differ in speed by up to a factor of two.

The profile is flat: no function has 5% by itself, apart from system calls and copies. Two loads gave the shape of the cost.
A gateway kept 1.08 cores busy at 10,900 appends/s (`decide`) and 1.24 at 18,000/s (`limit`), and is saturated from about 1.5.
So about 0.8 cores are fixed. They go into 1,500 to 1,800 frames/s to 24 storage nodes, and their replies.

## Options

| Option | Assessment |
|---|---|
| The leader orders the members of several leases | Not built. Lock releases and handoffs are resolved at the chain's gateway, and a tenth of the hot members have one. It also adds work to the leader |
| The client sends members to other gateways, which return commit requests | Not built. It would leave the least work at the chain's gateway, but adds a stream and an encoding at the hot owner, which is itself a bottleneck, and serves only the Go client |
| A replica forwards a batch within its set (until `a72ab75`) | Saves bytes but no frames, because lookups still go to every node. Removed |
| Another gateway exchanges all frames of an epoch | Chosen. It only routes messages, so quorums and order are untouched, and every client gains |

## Results

| Load on one gateway | Replicas forward | Gateways forward |
|---|---|---|
| One `limit` client offers 80,000/s | 43,400 appends/s; 67 MB/s sent; 921 frames/s | 64,600/s; 41 MB/s; 264 frames/s (on another machine) |
| Hot show alone, 52,000 arrivals/s, `decide` | not run | all answered; 1.11 busy cores; 203 frames/s; p99 188 ms |
| The `decide` peak, with a fast leader | not reached | 49,000/s, all answered; 1.17 busy cores; 40 ms before the commit request, against 32 on the next busiest gateway |

Half of the machine is not yet spare at 52,000/s, and 100,000/s is not reached. At saturation 16 µs per append remain: 31% decoding and hashing,
43% the lane, 13% peer frames. Only the second option removes most of those.

## Wrong guesses

- The first version kept epochs of 12 ms. A frame of 300 KB is stored and sent on at each hop, so checks took 23 ms and the order stage 9.
  Under overload its fixed timeout of 50 ms penalized every forwarder, and it made 39,000/s, less than before. An epoch now starts at 64 KiB per batch, and the timeout follows the latency.
- The second version called a lane busy after one large batch. In a collapsing `decide` run, bursts made all gateways forward, and the two idle ones, being the
  fastest, got all of it: checks took 28 ms instead of 10. A lane now needs a sustained rate, and a forwarder reports when it is full. Checks returned to 11 ms.
- That rate, 65 MB/s, was more than a slow machine reaches directly. At the `decide` peak the hot gateway, with 0.33 cores lost to its host, forwarded only at times,
  and made 27,900/s with checks of 43 ms. The rate of the largest batch now counts too, which selects a hot chain from about 20,000/s.
- Admission by late partition first refused appends whenever a lookup was 250 ms late, also when the lane itself was the cause. It now compares with the median node.
  It also refused chain members without dependencies, and nine such refusals cut the hot chain. It now admits every member.

## The slow first seconds

In a `limit` run with a p99 of 620 to 980 ms for four seconds, two gateways had answered 9% and 16% more appends than the rest over ten seconds, and two others as many fewer.
Idle clients count like busy ones until the load starts, so two busy clients shared a gateway for 1 to 1.6 s. The balancer moves a client from 50% process
utilization on, which a saturated small machine barely shows. It now also uses the busy time of the lanes. The cause is inferred from those counts, and the gain was not measured.

Moving idle clients to the machines with the best benchmark time (`9aa378e`) never triggered, and was removed.

## Other changes

| Change | Before | After |
|---|---|---|
| A lane probes its peers, and its node reports isolation; the client stops waiting for it | `Decide` paused for 4.0 s | 1.1 s (3 local nodes) |
| A window for plain appends in the client, at four times the capacity | 900 of 7,300/s, nothing refused | 5,000 of 8,000/s; 80% of the failures are `overloaded` (3 local nodes, busy machine) |
| Timing wheels for late lookups and appends; counting each quorum once; the fast decoder for limits | | not measured alone |

A gateway that was paused at the `limit` peak failed no request. The p99 was 627 ms in that second, and as before from the next.

## Open

- [append-latency.md](append-latency.md) continues this work, and replaces the choice of forwarders.
- A member still takes 530 bytes on the client's link.
- An append waits 7 ms for its epoch, 12 for checks and 3 for order, before its commit request. The budget for all, with the commit, is 25 ms.
