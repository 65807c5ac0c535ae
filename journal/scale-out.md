# Scaling out, and what limits the design next

The machines were virtual, with tunnelled networking that runs on their own cores, and up to 22% stolen time.
Each figure is one run unless stated. [runs-separate-machines.md](runs-separate-machines.md) has the results of this design.

## Overload in the gateway

On a saturated machine, 250,000 appends/s ended in 9,177 quorum timeouts. The gateways had sent 4.1 million
hedges and 3.6 million prepare resends for 1.4 million commits: they answered slowness with more work. Now a
hedge costs the credit of 16 lookups, a prepare is not resent to a peer that is still answering earlier batches, and the
admission quota shrinks while every operation is slow. The three were not timed separately. The first floor for that
quota, 1 MiB, was wrong: on one-core machines 250 ms is an ordinary latency, and the refusals cut chains. It is 8 MiB.

## Batching policy

The guess was that frames are the main cost, so event loops should pause to fill them. Two versions were built.

| Policy | Setting | Server CPU per purchase | Latency |
|---|---|--:|---|
| Send at once (kept) | 15 machines, 60,000/s | 272 µs | hot p50 64 ms, p99 126 ms |
| Pause up to 3 ms when over a message budget | the same | 247 µs | hot p50 91 ms, p99 266 ms |
| Send at once (kept) | one machine, 220,000/s, 2 runs (a third, on a cold machine, failed) | 68.4–68.7 µs | other shows p50 44–52 ms |
| Period up to 1 ms by utilization | the same, 3 runs | 67.1–68.0 µs | 47–58 ms |
| Period up to 2 ms | the same, 3 runs | 66.0–66.9 µs | 59–75 ms |

Batches already grow by themselves while a loop is busy, and a decision passes through about ten loops, each of which
added its pause. The second version is commit `901862e`. Huge pages for the Go heap were also tried on 12 machines:
145 against 147 µs, and a worse p99.

## Fan-out

90 one-core machines with 3 nodes each formed a cluster in 3 s, and then failed at 10,000 appends/s (p50 987 ms,
p99 8.7 s). Each of the 192 replicas was on its own node, so a gateway had 192 peers, and the network stack left its
process 27% of the core. The frame budget could not help, since it delayed a frame by 4 ms at most.

Replicas now occupy at most 48 nodes per 64 partitions, on different machines; a one-core node budgets 800 frames/s;
and a frame may wait 50 ms, or 8 ms for a sequencer. Together these gave p50 163 ms and p99 537 ms at that rate.

On 12 machines the leader's machine used 3.1 cores against 1.4 to 2.3 for the others, so voters' machines now take no
other role once 16 others can. That change was not timed alone. It has a cost: when the remaining zones are unequal, replica
sets recur less often (1,024 distinct sets for 1,024 partitions on 3,000 nodes, against at most 1,000 before).

## Forming 2,946 nodes

The first attempt gave every node the same three one-core seeds and started all at once. The seeds' machines became
unreachable, and `init` found 1 node in 60 s. What worked: initialize 300 nodes, then start the rest at 60 per second with
40 different seeds. Discovery is now paced: see [membership-and-placement.md](membership-and-placement.md#discovery).

## A lost gateway

At 150,000/s, silently losing a gateway machine left the hot show at 4,000 to 8,000 purchases/s of 25,000 for the rest
of the run, and 866,298 requests failed. Single-machine tests had not shown it. [decide.md](decide.md) has the causes. After
the fix a similar run, with 16 machines in place of 12, had no failed request and recovered within a second.

## Roles

Sixteen machines of 8 cores, `unique` at 300,000/s, time of an append inside a gateway:

| Layout | Append | Client p50 / p99 |
|---|--:|--:|
| All roles everywhere | 24 ms | 33 / 66 ms |
| 3 sequencers, 7 storage nodes, 6 gateways | 15 ms | 22 / 42 ms |

So default roles divide from 12 machines on. More storage machines are slower: with 27, an on-sale append took 20 to 40 ms against 14 ms with 6.
The first guess was the 13,000 frames/s of a gateway, but a budget of 5,500 left p50 at 59 ms. It was bytes: at 50 to 90 MB/s, the machine's round
trip to every peer rose to 7 to 15 ms. [gateway.md](gateway.md) has the fix, and [transport.md](transport.md) the larger effect of congestion control.

## What limits the design next

| Limit | Measured | Way forward |
|---|---|---|
| The hot show's single path | Its p99 is 152 ms against 85 ms. A chain waits for the slowest replica set, and its appends took 35 ms against 22 to 28. The network stalls busy links, which probably explains the peaks | Stripe the owner's appends over two gateways; run owners on a gateway's machine |
| Round trips of a decision | p50 is 46 to 52 ms: forward, turn, append, return | The same, and turns granted ahead of need |
| Copies of a record | About 8 on 24 storage nodes, 2,100 bytes of disk | Store only a digest on the key's partition, a third less |
| The sequencer's loop | 0.6 µs per request alone, but 56% busy at 494,000/s in a cluster, and 86% at 250,000/s on two cores | Below |

### Ten million appends per second

This is a plan, not a measurement. At 85 bytes per request one leader would receive 850 MB/s and need six cores of window work.

1. Split the window by fingerprint over the leader's cores. Each shard computes totals and the earlier requests of the same
   batch that touch a guard; one short serial pass then resolves only those dependencies. This should reach the bandwidth limit of one machine.
2. Move the shards to their own machines and run them in lock step, one batch per round. They report dependencies and
   not verdicts, so no conflict becomes false. The leader then orders batch IDs and logs a bitmap, about one bit per append.
3. Let gateways, which know their attempts' partitions, expand those bitmaps into the feed, and keep the voters' copy for recovery only.

Step 2 adds a round trip to every append, which is why it is not built for today's target.
