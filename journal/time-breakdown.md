# Where the time goes

## Questions for separate machines

1. At the peak on 48 machines, how much of a purchase's time is computing, sending, disk and waiting, and why are the slowest purchases slow?
   One machine has neither the packets' cost nor hosts that stall single roles.
2. What limits routed epochs on machines of one core with three nodes each? 180 of them are enough for routers, and must find what would spoil a run on 1,000.
3. Do routers on idle machines, and a scrub that yields, make 192 storage machines of one core carry the peak? That needs 306 of them.
4. Do 3,000 nodes on 1,000 machines form in 60 s, carry the peak with default roles, and keep a clean history under faults? Only that size has their connections and cold links.
5. Does the tuned path hold the limits on 48 machines for ten minutes, twice, and through the faults of each role, and how does the capacity grow to 96 machines?

1,000 machines were not available, so question 4 was asked of 483 servers and 17 machines for the clients.

## The main job at full size (0d48f099)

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

## What stands in the way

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

## Questions for the waits in series

6. Where does the time go after the fixes that followed 0b4a788c, in both styles?
7. Which of the timers in series pay for themselves? Settings that rotate every 3 s within one run meet the same hosts, which single runs did not. One machine has neither the packets' cost nor the hosts' pauses.
