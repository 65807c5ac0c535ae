# The check stage and the tail at the peak

## Problem

On 48 machines with a round trip of 2 ms, the mean stages of a purchase were 9 ms (epoch), 16 (check), 1 (quorum) and 8 (commit), and the p99 was 80 to 160 ms.

## Method

A temporary simulator scenario: 64 partitions, two cores, 1.2 ms each way, syncs of 1 ms, and 1,000 appends/s per gateway with a key and two checked tags.
Each storage node pauses for the share of time that hosts had taken from one of the 24 real ones (0 to 50%), in pauses of 0.5 to 50 ms with a mean of 5.
With gateways and followers paused too, it gives stages of 8.5, 13.6, 1.5 and 9.2 ms. It has no processor time, so costs are counts. One seed per row; a p99 varies by about 2 ms.

## Where the 13.6 ms go

| Part | ms | Found by |
|---|--:|---|
| Round trip and flushes | 3.3 | Sending results at once, without pauses |
| The sync, and the slowest quorum of eight | 3.0 | Writing each block at once |
| Waiting for the group commit | 3.6 | The default, without pauses |
| Pauses | 3.7 | The default |

The stage is mostly the quorum under another name, because one frame carries results and acknowledgment.

## Options

24 storage nodes and 17 gateways, each change alone. Frames are those that a node sends and receives in a second.

| Change | p50, p99 in ms | Cost |
|---|---|---|
| None | 32.6, 62.9 | Frames: gateway 2,910, leader 2,280. 125 syncs/s |
| Results are sent at once | 30.4, 60.4 | 19% more frames |
| Two replicas get each check | 29.4, 57.8 | Twice the lookups, which are a sixth of a storage node's time |
| The same, only if the first is unsteady | 30.4, 59.1 | 61% more lookups |
| A hedge as soon as the others have a quorum | 30.2, 59.3 | 25% more lookups, 11% more frames, also without pauses |
| **The same, 2 ms later** | 30.9, 59.6 | 8% more lookups, 6% more frames |
| Writes after 4 ms or a quarter of the lanes | 30.0, 59.3 | Twice the syncs |
| Replicas are ranked by mean and deviation | 32.3, 61.6 | None |
| An incomplete epoch does not delay the next | 31.8, 61.1 | 8% more frames |
| **Ready rows commit after 12 ms** | 30.7, 61.6 | 35% more frames at the leader |

We kept the two in bold, with delays of 3 and 15 ms that grow with the usual latency. Earlier writes had [lost on real machines](columnar-on-48-machines.md), where each wakeup waits for the host.

Here only storage nodes pause, and one pause in a hundred is 80 ms longer:

| Storage nodes + gateways | Before: check; p50, p99 | After | Frames: gateway, leader | Lookups |
|---|---|---|---|---|
| 24 + 17 | 13.1; 31.8, 51.1 | 11.7; 30.0, 45.9 | +5%, +3% | +3% |
| 48 + 43, direct | 18.9; 45.3, 74.1 | 13.8; 39.9, 61.2 | +2%, +21% | +4% |
| 48 + 43, routed | 20.8; 39.5, 66.9 | 20.5; 39.2, 65.7 | 0, −1% | 0 |

## What did not help

- **With a zone down** each set needs both remaining replicas, so the p99 is the length of their pauses. No option moved it by more than 5 of 81 ms.
- **Routed epochs.** Lowering the rank of a bypassed router gained nothing. The scenario has a check stage of 21 ms where 96 machines had 49, so it lacks their cause, probably the queue for a starved router's cores.

## Through routers

The scenario then got processor time: a node takes 90 to 240 µs for each frame that it sends or receives, one after another. Each storage node is paused for its own share of the time,
3% at the median, 10% on average and up to 50%, in pauses of about 12 ms. With 135 storage nodes of two cores the check takes 29 to 34 ms. One seed per row.

With 192 storage nodes of one core and 64 lanes:

| Part of the check stage | ms | Found by |
|---|--:|---|
| To the router, and its batching | 7.1 | Times of messages, without pauses |
| To the replica, the group commit and the sync | 11.5 | The same |
| Back to the router, which waits for all its quorums | 6.0 | The same |
| To the lane, and the slowest of 22 routers | 8.6 | The rest of 33.2 |
| Pauses of routers and of replicas with checks | 5.8 | Allowing four commit batches per interval |
| Ready rows that wait for the right to commit | 5.7 | The rest of 44.7 |

The last was a fault. Late routed epochs may send one commit batch per interval, and the last rows of the oldest took it, so the next epoch waited a whole interval.

| Change | One core: p50, p99 | Two cores, 135 + 80 | Cost |
|---|--:|--:|---|
| None | 73, 121 | 55, 94 | |
| **All ready rows share a commit batch** | 66, 99 † | 50, 86 | None |
| With that, an epoch's first batch ignores the limit | 64, 99 † | 49, 87 | 9 to 22% more frames at the leader |
| Four batches per interval | 66, 103 | | 45% more frames at the leader |
| **Replicas are ranked by their stall level too** | 68, 116 | No gain | Half the bypasses and hedges on one core |
| Writes after 8 ms instead of 16 | 68, 113 | | 14% more frames at storage nodes |
| Routers send twice as often | 73, 124 | | 20% more frames at storage nodes |
| Bypass after 0.6 of the least timeout | 76, 138 | | 60% more bypasses |
| Epochs of 19 ms, with earlier writes and more batches | 56, 126 † | | Eight times the bypasses |

† With the ranking, which alone gives 68, 115. It was measured in percent; the level now has steps of 5%, because steps of 10% had lost most of its gain.

The least timeout of a route is now two intervals instead of 1.5. At 2.4 on two cores the bypasses fell from 23,700 to 6,200 a second, and the p99 from 75 to 71 ms.
One node that was stopped for half of the time did not decide the p99 even before: 77 ms against 76. The tail comes from the many that lose 10%.

## A wrong guess

We took the replicas for the cause of the p99. But in the same real run, the p99 of the 17 client processes ranged from 58 to 618 ms, and four were below 70.
All share the replicas and the leader, so the rest of the tail must arise on single client machines and gateways, from which hosts took up to half of the time.

## Gateways that stall often

Gateways that lost over half of their time kept their clients, since the balancer needed half of the probes to be 25 ms late. It now also compares the mean
excess over each gateway's own shortest round trip, for 24 probes. That ignores distance, and counts a long pause as 25 ms.

Nine processes on one shared machine, 12,000 purchases/s from six clients. One of six gateways was stopped for half of the time, in random pauses with a mean of 15 ms.

| Load starts after | p99 before, ms | After |
|---|--:|--:|
| 6 s | 46, 55 | 11, 17 |
| 3 s | 47 | 33, and 13 to 38 in each second after the gateway was found |

That gateway's jitter was 6.2 to 6.8 ms when it was marked, so milder stalls stay unnoticed. The rule has not run on separate machines.

## Light load

Three nodes with TLS on 20 shared threads, 1,000 purchases/s, runs of 6 s in alternation, at load averages of 85 to 227. The variant pauses feed polls for 10 ms unless
a request has waited within 1 s, and announces commits to followers at most every 10 ms if all nodes vote.

| | Frames per purchase | Cores |
|---|---|---|
| As it is | 9.5 to 12.1 | 1.60 to 1.85 |
| The variant | 6.9 to 9.1 | 1.56 to 1.77 |

A further run of the variant met a stalled disk, and is omitted. A fifth fewer frames saved no time that this machine could show. In a profile the Go scheduler has 19%,
the two logs' writes 17% and the peer sockets 19%. The variant also failed two tests, for reasons that were not found, and was dropped:
seed 45 of the recovery from a deploy, and the count of whole blocks in a copy. What remains is to batch concurrent callers, which adds to their latency.
