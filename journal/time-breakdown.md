# Where the time goes

## Questions for separate machines

1. At the peak on 48 machines, how much of a purchase's time is computing, sending, disk and waiting, and why are the slowest purchases slow?
   One machine has neither the packets' cost nor hosts that stall single roles.
2. What limits routed epochs on machines of one core with three nodes each? 180 of them are enough for routers, and must find what would spoil a run on 1,000.
3. Do routers on idle machines, and a scrub that yields, make 192 storage machines of one core carry the peak? That needs 306 of them.
4. Do 3,000 nodes on 1,000 machines form in 60 s, carry the peak with default roles, and keep a clean history under faults? Only that size has their connections and cold links.
5. Does the tuned path hold the limits on 48 machines for ten minutes, twice, and through the faults of each role, and how does the capacity grow to 96 machines?
6. Where does the time go after the fixes that followed 0b4a788c, and which of the timers in series pay for themselves? One machine has neither the packets' cost nor the hosts' pauses.
7. Do the changes for speed hold for ten minutes, through each role's faults, and on busy hosts?

1,000 machines were not available, so question 4 was asked of 483 servers and 17 machines for the clients.

## The main job at full size, before and after the work on speed

48 servers of 2 cores in three zones and 16 client machines of 4 cores, TLS, default settings, 310,000 arrivals/s. No answer check found a violation.
Three sets of machines were rented in turn, and no machine was chosen or replaced. **They differ more than the commits do:**

| Set | Cores that the hosts took: median gateway; median and worst client | Runs |
|---|---|---|
| Busy | 0.1 to 0.3; 0.2 to 0.7, and 2.3 | The code before, and [the timers](waits-in-series.md) |
| Quiet | 0; 0, and briefly 2 | Ten minutes, faults, each timer alone |
| Mixed | In [its table](#the-mixed-set) | Old and new alternately, outages, overload |

Each machine recorded its counters every second. Three figures in a cell are the median machine, the 90th percentile and the last. Server quantiles are interpolated in buckets that double.
**The limit** is four round trips in series and two syncs of 0.34 ms: 13 ms on the busy set, whose least round trip was 3 ms, and 9 ms on the quiet one, with 2 ms.

| | Before (0eda5df8), busy, 60 s | Before, quiet, 30 s | After, quiet, 600 s |
|---|--:|--:|--:|
| **`totals`** (after: e8a8130c): purchases/s | 305,200 | 305,900 | 301,000 |
| Unanswered arrivals | 33,911 | 0 | 0 of 186 million |
| p50, p99 in ms | 49, 164 | 38, 55 | 25.7, 40 |
| Mean epoch, check and quorum, commit | 8.7, 16.1, 13.2 | 8.3, 11.6, 8.4 | 5.1, 7.7, 7.1 |
| Server µs; disk bytes per purchase | 62; 1,337 | 57; 1,324 | 78; 1,440 |
| **`decide`** (after: b915acc9): purchases/s | 294,900 | 305,800 | 301,100 |
| Unanswered arrivals | 653,048 | 0 | 0 of 186 million |
| p50, p99 of the hot show | 113, unanswered | 73, 185 | 44, 84 |
| Mean epoch, check and quorum, commit | 9.2, 20.6, 20.0 | 8.2, 11.9, 23.5 | 5.0, 8.0, 8.0 |
| The leader's loop in the median second | 77% | 86% | 51% |

A long run has more true refusals, and so fewer purchases. The generator of b915acc9 batched arrivals for 1 ms instead of 3, which takes about 1 ms off that run's latencies.

| Phase in the ten minutes of `totals`, ms | Limit | Mean | p50 | p99 |
|---|--:|--:|--:|--:|
| Waits for its epoch | 0 | 5.1 | 5 / 5 / 5 | 16 / 16 / 16 |
| Is stored and checked | 2.3 | 7.7 | 7 / 7 / 7 | 16 / 16 / 16 |
| Commits | 4.3 | 7.1 | 7 / 7 / 7 | 16 / 16 / 16 |
| All, in the gateway | 6.7 | | 20 / 20 / 20 | 32 / 34 / 41 |
| All, in the client | 8.7 | | 26 / 26 / 27 | 39 / 42 / 49 |

| Percent of the cores | Computing | In system calls | Network, outside the process | Waiting for disk | Taken by the host | Idle | Busiest loop |
|---|--:|--:|--:|--:|--:|--:|--:|
| Clients | 11 / 14 / 15 | 2 / 3 / 3 | 2 / 5 / 5 | 0 | 0 / 0 / 4 | 85 / 87 / 88 | |
| Gateways | 15 / 17 / 18 | 5 / 6 / 6 | 23 / 24 / 24 | 0 | 0 / 0 / 2 | 56 / 85 / 93 | 11 / 13 / 14 |
| Storage | 18 / 21 / 23 | 14 / 15 / 16 | 14 / 17 / 18 | 4 / 4 / 5 | 0 / 0 / 2 | 50 / 58 / 59 | 15 / 17 / 18 |
| Leader | 19 | 13 | 32 | 1 | 0 | 35 | 35 |
| Leader, `decide` | 24 | 12 | 32 | 1 | 1 | 30 | 49 |

**Why the last were last.** `totals` had one second over 100 ms, at 362, while a client's host took 2.3 of its 4 cores. Its worst window had 61 ms.
With `decide`, 33 of 591 windows missed the limit, at up to 138 ms. The first 13 have the sale's first second and a leader that lost a tenth of its time until it handed over in second 8.
In the other two groups, a gateway lost 0.2 to 0.4 cores. The servers' time per purchase rose by 9% from the second minute to the tenth, and by 5% with `decide`.

### Each change alone

On the quiet set, `totals`, three alternating runs of 12 s. The hosts took under 0.1 cores of the median machine of each role. Each row includes those above.

| Commit | p50 | p99 | Epoch | Check and quorum | Commit | Server µs | Disk bytes |
|---|---|---|---|---|---|---|---|
| 2ca7c1ac: the client's pause ends at 64 calls | 35, 34, 33 | 54, 46, 45 | 8.2 | 11.7 | 9.1, 6.8, 6.1 | 60 | 1,256 |
| d56c729e: a group commit of 2 ms | 29, 28, 29 | 43, 42, 43 | 8.2 | 7.8 | 6.8, 5.8, 7.0 | 71 | 1,305 |
| b500b606: the interval follows the latency | 25, 24, 28 | 40, 36, 55 | 5.1 | 7.2 | 6.9, 6.2, 9.6 | 76 | 1,322 |

The commit stage follows the machine that happens to lead. With rotating settings, a second Raft entry in flight made the median 0.8 ms worse, and epochs of 7.8 ms made it 1 ms better for about 5% more processor time.
The changes to [chains](sequencer-chain-rows.md), [owners](stalled-owners.md), [restarts](restart.md) and [the balancer](stolen-time.md) were timed alone only on one machine, and some not at all.

### Faults at the peak

On the quiet set, `totals`, one run each, and no failed call. The last two rows are from e8a8130c, the others from 5db31276.

| Fault | p99 of the worst second, ms | Seconds over 100 ms |
|---|--:|--:|
| A storage node killed; paused | 54; 49 | 0 |
| One killed while another, probably of its set, still caught up | 3,834 | 4 |
| The leader paused; at half speed | 483; 109 | 2; 1 |
| A gateway paused; at half speed | 510; 57 | 1; 0 |
| All servers killed, and started 3 s later with a cold page cache, twice | 6,029; 5,472 | 11; 10 |
| The leader 100 ms slower | 901 | 3 |
| A gateway 100 ms slower, 2 s before the end | 737 | 2, until the end |

After each outage, the second second after the start had 280,000 and 131,000 commits, and the third 997,000 and 725,000.

### The mixed set

Three alternating runs of 13 s. The hosts took under 0.05 cores of the median server.

| | Before (0eda5df8) | After (e8a8130c) |
|---|---|---|
| **`totals`**: p50; p99 | 45, 48, 48; 1,147, 104, 418 | 31, 32, 32; 69, 59, 80 |
| Runs within the limits; unanswered | None; 0 | All; 0 |
| p99 of the first second | 1,556, 151, 1,253 | 73, 88, 750 |
| Mean epoch; check and quorum; commit | 8.5; 14.6; 9.9, 15.8, 14.3 | 5.1; 10.1; 9.7 |
| Server µs | 65 | 85 |
| Cores taken of the leader; of the worst client | 0.11, 0.18, 0.23; 2.4, 2.3, 2.3 | 0.03, 0.03, 0; 1.8, 1.0, 2.1 |
| **`decide`**: the hot show's p50; p99 | 106, 96, 106; 2,056, unanswered, 418 | 96, 79, 66; 377, unanswered, 1,106 |
| Unanswered | 11,220, 191,109, 0 | 0, 128,900, 0 |
| The leader's loop; mean commit | 84, 89, 89%; 23, 29, 29 | 71, 59, 61%; 18, 19, 16 |
| Cores taken of the leader; of the worst client | 0.12, 0.19, 0.12; 2.4, 2.6, 1.0 | 0.13, 0.04, 0.09; 2.7, 2.5, 2.5 |

The new `totals` runs met somewhat calmer clients, so part of their better tail may be luck. **With `decide` the tail has not measurably improved on such hosts.**

All servers were also killed for 3 s, once per style. With `totals` no call failed, and the seconds after their start had 0, 90,000 and 699,000 commits.
With `decide` they had 0, 6,000, 43,000, 95,000 and 295,000, and [the backlog never drained](bug-decide-backlog-outlasts-outage.md).
Two runs left 714,874 and 762,986 arrivals unanswered, and one of the code before 3.6 million.

| 930,000 arrivals/s for 10 s, alternating | Before | After |
|---|---|---|
| Thousand purchases/s | 800, 728, 833 | 776, 758, 727 |
| Unanswered | 337,107, 412,621, 0 | 788,253, 941,252, 154,645 |
| Server µs | 42, 45, 40 | 47, 47, 49 |
| Cores taken of the leader; of the worst client | 0.27, 0.25, 0.23; 1.4, 2.0, 1.5 | 0.22, 0.22, 0.19; 1.2, 1.9, 1.3 |

The ranges overlap, but **the mean is 4% lower**, and more calls were refused. The epochs were equally long. The shorter group commit and the smaller memtables are the likely costs; neither was isolated.

### What stands in the way now

| Miss | Obstacle | Measurement |
|---|---|---|
| A median within twice the limit | Packets. Each takes about 60 µs of a machine with two cores, so shorter timers queue for longer than they save | [Epochs of 6 ms](waits-in-series.md#beyond-that) were 5 ms slower than those of 9.6. The network takes more of a gateway and of the leader than their own code |
| `decide` within the limits | Forwarding to an owner adds 12 to 18 ms to the median, and puts a second client machine and gateway on each path | The gateway's stages are the same in both styles. The hot show's p99 is 84 ms on quiet hosts, which leaves 16 for their pauses |
| A client whose host takes over half of its cores | [Page faults of the callers' stacks](client-backlog.md). No remedy in the library gained anything | 2.5 faults for each call by which the backlog grows |
| A chain as cheap as a run | Locks and decoding | [1.8 to 1.9 times](sequencer-chain-rows.md) in a replay, from 2.6 to 2.8 |
| The full rate 2 s after a restart | The index's catch-up, and cold reads of its files | [The timeline](restart.md) |
| Three times the peak | The leader's machine | On the busy set a batch stayed 20 ms in its loop, and about 60 ms more on the way to it and back |

## The main job at 0d48f099

Ten minutes of `totals` at 310,000 arrivals/s on 48 machines of 2 cores: 24 store, 19 are gateways and 5 vote. 180.6 million purchases, no failed call and no violation. One run.
Each machine recorded `/proc/stat`, its processes' times and its node's `/metrics` once a minute. Percentiles of a stage are interpolated in histogram buckets that double.

**The limit** counts four round trips in series (client, replicas, leader, Raft) at the measured 1.5 ms, and two fsyncs at 0.33 ms. [The roofline](roofline.md) counts the processor's floor.

| Phase of a purchase, ms | Limit | Typical | 90% | Slowest 1% | Mean of the median gateway | Of the one at 90% | Of the last |
|---|--:|--:|--:|--:|--:|--:|--:|
| Waits for its epoch | 0 | 9.4 | 19 | 31 | 9.5 | 9.7 | 10.2 |
| Is sent to the replicas and checked | 1.9 | 15.7 | 29 | 49 | 16.7 | 19.4 | 24.5 |
| Waits for the rest of its write quorums | 0 | 0.3 | 7 | 27 | 2.6 | 3.1 | 3.3 |
| Commits | 3.4 | 14.5 | 29 | 58 | 16.6 | 19.2 | 21.1 |
| In the client and on its link, by subtraction | 1.5 | about 10 | | | | | |
| **Whole purchase** | **6.8** | **55** | | **144** | | | |

| Median machine, share of its cores | Computing | In the kernel and the network's tunnel | Waiting for the disk | Taken by the host | Idle |
|---|--:|--:|--:|--:|--:|
| Client, 4 cores | 11% | 6% | 0 | 6% | 77% |
| Gateway | 14% | 22% | 0 | 8% | 56% |
| Storage | 15% | 22% | 2% | 12% | 49% |
| Leader | 13% | 29% | 2% | 17% | 39% |

A purchase takes 8 times its least time, and 65 µs on the servers against a floor of 8.5. **The machines mostly wait, for their own batch timers and for each other.** They spend more time on sending than on computing:
a gateway handles 3,400 packets a second, and the leader 5,100. The kernel's share includes the calls that write files, which were not separated. Disks are 12% busy.

**The last ones were slower machines.** 15 of the 17 client processes had a p99 of 103 to 136 ms. The other two had 248 and 313 ms, and their hosts took 2.1 and 2.6 of 4 cores in their worst minute.
The median gateway's stages differ from the last one's by 30%, so no gateway had more work. The worst storage machine lost 1.2 of its 2 cores, and quorums bypassed it.

Before the changes listed below, a run of 45 s at 0b4a788c on busier hosts had typical phases of 8.9, 15.2, 0.2 and 14.5 ms, 61 µs on the servers and 40 µs in the clients. The clients now take 26 µs, and the phases are unchanged.

## What stood in the way at 0d48f099

| Load | Obstacle | Measurement |
|---|---|---|
| The peak on 48 machines | Each hop waits for a batch, because a frame costs 90 to 150 µs. Shorter intervals [were slower](columnar-on-48-machines.md#the-complete-path-cd1378d3). That leaves 45 ms of slack for pauses of the hosts, and a purchase needs about ten machines | With half the machines, and so half the frames, the typical purchase took 49 ms and 44 µs. Seconds with a p99 within 100 ms: 134 of 600 |
| 620,000/s and more on 48 | The leader's 2 cores | Its loop was 92% busy and its machine at 1.5 cores. The commit took 62 ms, and 91 ms at 659,000/s. 24 machines carried 538,000/s |
| `decide` at the peak | The leader again, since chains form no runs, and the one process that owns the hot show | The loop was 66% busy against 23%, and 94% on a slower machine, where the rate fell to 191,000/s. All failed calls were a decider's `overloaded`. One show alone got 62,000/s |
| 1,030,000/s on 96 | The epoch's interval grows with gateways times storage nodes | Typical phases of 17, 28, 3 and 23 ms with every role's median machine at most half busy. At 1,479,000/s the leader's loop was 68% busy, and the busiest client machine was saturated |
| Machines of one core | The same interval, 62 ms | Typical phases of 32, 28, 0.2 and 7.5 ms. The 374 idle machines used 0.03 cores each, and sent 8 messages a second |
| A standby at the peak | Not measured by role | 16 machines copied about 260,000 events a second, and the lag reached 9.6 s. The source kept 305,900/s |
| One machine for 60 s | Not measured | At 450,000/s the p99 left the limit after 23 s. At the peak, the disk took 230 to 350 MiB/s, near [what it sustains](roofline.md#the-disk-estimate-was-wrong) |

## What the large runs changed

Machines of one core, at the peak with 48 client processes. One run of 25 to 60 s each.

| Storage nodes | 0b4a788c: p50, p99 | With idle routers and a scrub that yields | 0d48f099 on 483 machines |
|---|---|---|---|
| 192, through routers | 147,000/s, with two on a machine | 179, 2,179 | |
| 96, through routers | 151, 352 | 100, 459 | |
| 48, direct | 114, 224 | 85, 178 | 85, 148 |

So default roles now store on at most 48 nodes. With 2,898 nodes, `tagstore verify` made 86,392 operations without a violation while the leader was paused, a zone was killed and 50 machines were cut off.
On five machines it made 204,700 without one, through 11 power losses of all and 15 of one.

## Further runs on 48 machines

| Run | Result |
|---|---|
| Three fresh clusters, 25 s | 301,900 to 302,300/s at p99 177, 144 and 350 |
| `limit`, alternating with 51206d2, 20 s | p99 139, 193 and 342 at 64 to 65 µs, against 885, 713 and 1,753 at 109 to 112. Files were being copied to all machines during some of these, and during the `totals` run on one show |
| Alternating with 0b4a788c, 25 s | p50 73, 65 and 75, and p99 5,439, 223 and 602, against 54, 88 and 58, and 389, 285 and failed calls |
| A storage node, then the leader, then a gateway paused for 10 s | No failed call. The p99 of a second stayed at 80 to 200 ms for the storage node, and was 530 to 560 ms for one or two seconds for the others |
| All servers killed, and started after 3 s and after 30 s | The full rate 3 s and 6 s after their start. Calls that were older than 10 s failed |
| CPU in the second, the tenth and the eighteenth minute | 62.0, 67.9 and 68.2 µs. The disks had no room for two more minutes on the hot show's replicas |

## Wrong guesses

- **More storage machines help a large cluster.** Each costs its own frames, and is one more machine whose pauses delay purchases.
- **A slower catch-up keeps the latency limits.** With it the replicas needed 41 to 103 s instead of 35, and one per run over two minutes. The hosts were so busy that the limits were missed before the zone's pause too, so no gain was shown.
- **Ten minutes at p99 94 ms, as at 6450be2b, would repeat.** The alternating runs cannot separate the commits from the hosts. The client's longer pause between messages may add a few ms.
- **A probe finds quiet client machines.** The one that lost half of its cores for ten minutes had lost nothing in the probe.
- One script paused two replicas of a set by mistake, and so found that [their appends fill the client's window](bug-lost-quorum-fills-append-window.md).
