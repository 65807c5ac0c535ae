# The sequencer's ceiling

## Problem

Every append passes through one goroutine of one leader. The aim was 1,500,000 commit requests/s at
no more than 100 bytes each, which allows 0.67 µs of serial work per request.

## Method

    GOMAXPROCS=8 go test ./internal/cluster/sequencer -run '^$' -bench Commit -benchtime 4000000x

Three voters and four load generators share one process, with loopback sockets and fsync. Requests have
the shape of a purchase, and each generator keeps 8 batches outstanding. No replica reads the feed. The
32-core machine was shared, at a load average of 18 to 52, so the figures are low and noisy.

## Results

Batches of 512; the builds ran alternately, three times each.

| Build | Requests/s | Leader loop per request |
|---|--:|--:|
| First version | 335,000 / 447,000 / 381,000 | 2.2 to 2.9 µs |
| Window buckets prefetched 16 requests at a time | 553,000 / 652,000 / 656,000 | 1.5 to 1.8 µs |
| Also commit lists read in place, not decoded by the generic codec | 648,000 / 760,000 / 745,000 | 1.3 to 1.5 µs |

The leader receives 87 bytes per request and sends 21, to both followers and the gateway together.
The size aim is met. **The rate aim is missed by half.**

With batches of 32 the rate was 259,000 to 304,000/s. Only 1,024 requests are then outstanding, so the
commit latency bounds it: the leader loop was about 60% busy.

The conflict window takes about 1.0 µs of the remaining 1.3, and the feed about 0.2. One guess was
wrong: a window 16 times smaller, to save cache misses, gave only 655,000 / 800,000 / 746,000 against
618,000 / 687,000 / 693,000.

## Less work in the window

The load average was now 35 to 130, so these figures are CPU time from a profile: nanoseconds per
request in the leader's `Step`, which decides a batch. Applying the entry adds 170 to 195 in all three builds.

| Build, cumulative | Three alternating runs | Gain of this change |
|---|--:|--:|
| Collision chains | 1,172 / 1,168 / 1,106 | |
| Buckets with signatures, prefetched 32 requests at a time | 1,104 / 1,168 / 1,090 | 2%, within the noise |
| A tag with one event type shares its two lists; the table grows in the background | 900 / 878 / 908 | 20% |

Sharing takes a purchase from six postings to four. A tag with several types gains nothing from it.
Growing the table is meant to keep its page faults out of a new leader's first batches, which was not
measured; without it the last build took 764, 822 and 911.

**The aim of 670 ns in all is still missed on the shared machine: about 1,080.** A third of `Step` waits
for cache and TLB misses.

Tried and removed, with one or two runs each:

| Change | Result |
|---|---|
| `PREFETCHT0` instructions, 12 requests ahead of the decision | 1,332 against 1,177. The instruction itself took 340, probably for TLB misses, which only a short loop of loads overlaps. |
| Prefetching the requests' guards | 866 and 996 against 764 and 822. |
| A one-byte fast path for varints; copying a commit by field | No clear change in applying, where the stores to new feed chunks dominate. |

Not built: applying entries while the next batch is decided would save at most a sixth. A window sharded
over cores must still order the requests on a hot tag, which one purchase in six has.

## Choices made without a comparison

- **Entries are readable before they are durable.** Only votes and acknowledgments wait for the fsync.
  etcd raft's asynchronous mode otherwise applies only locally synced entries, so a leader's slow disk
  would delay every verdict although both followers had stored the entry.
- **At most two entries are in flight.** Beyond that the open entry grows, so Raft's cost per entry is
  shared by more requests as load rises, and an idle leader proposes at once.
- **One log file and one snapshot file**, each replaced by rename. Truncation rewrites the few entries
  after the snapshot, which avoids segment bookkeeping. One frame per fsync makes any intact frame after
  a bad one proof of damage.
- **The feed is a queue per partition**, not one shared list, so a dead partition retains only its own commits.
- **Elections use the machine's own random source.** Followers do not tick Raft, whose timeouts come
  from `crypto/rand`, so a simulation replays from its seed.

## Fewer cache misses and page faults

The load average was 35 to 60, and the earlier build made 701,000 to 761,000 requests/s under it, against 970,000 on a quiet machine.

| Change | Gain by itself |
|---|---|
| [Totals on demand](conflict-window.md#totals-on-demand) | Deciding took 930 ns per request before and 710 after; 600 to 640 with the later tuning. |
| Guards name ranges of earlier fingerprint lists; the codec avoids write barriers | Encoding 359 to 279 ns and decoding 709 to 492 ns, both outside the loop; 87 to 85 bytes. |
| The feed's tail and end position kept in its header | Applying 190 to 207 ns before, 178 to 195 after. |
| The benchmark maps its heap in advance, as `serve` now does (`GOGC=100` turns that off) | 1,089,000 to 1,285,000 and 1,397,000 requests/s. Before all changes, 38% of the CPU time was in the kernel. |
| Loading the feeds' tails before a batch is applied | Applying 178 to 84 and 88 ns. Stores that miss the cache wait for each other; loads do not. |

Three alternating runs at a load average of 24: 771,000 / 806,000 / 733,000 before, and 1,429,000 / 1,440,000 / 1,432,000 after
(1,114,000 with `GOGC=100`). Three later runs, at `b4c1ad3` and a load average of 53, made 1,544,000 / 1,576,000 / 1,531,000.
**On a shared machine the result is within 5% of the aim, on either side.**

The gain is much smaller in `onsale` on the same loaded machine: about 2.0 µs of CPU per request before, and 1.7 to 1.9 before the last
change above. Batches are small there, and the loop probably starts most of them with cold caches. Applying entries on another
goroutine was not built, since it is now an eighth of the loop.

## Commit latency

The leader's fsync already ran beside replication, and nothing waits for a tick. But each fsync extended the file. A frame that
extends it is now followed by up to 256 KiB of zeros, which the next frames overwrite. `-bench Commit/idle`, six alternating runs, in µs:
985, 917, 691, 1,068, 1,019, 883 before and 891, 763, 691, 990, 865, 930 after. The log's bytes are written twice.

A new leader's first commit took 20 to 45 ms, probably for the page faults of its hash table. The table is now mapped
when the leader is created, and ring pages in the background. That was not timed separately.

Replacing the log file after a snapshot took 20 to 46 ms, every 13 s at 280,000 purchases/s. All voters reached the limit with the same entry,
so every commit waited. Each voter now draws its limit between half and all of the configured one. In 30 s there were then seven
replacements of 13 to 20 ms, at least a second apart.

Raft's work per entry is a large part of the loop in `onsale`, so entries and head rounds were spaced 1 ms apart while one was in flight.
In three alternating runs, server CPU per purchase went from 51.8, 49.2, 48.5 µs to 49.7, 47.1, 49.1, and the hot p50 from 20, 21, 24 ms to 21, 35, 24. Removed.

Each follower reports one `sequencer_snapshot_installed` per run, whatever the load: the bootstrap snapshot can arrive from the leader before `init` sends it.

## A leader with two cores

On 48 machines of 2 cores at 310,000/s, the commit stage took 30 to 38 ms in the `limit` style, against 10 ms at 50,000/s. The figures
below are single runs of 16 to 50 s with TLS. **Which machine leads matters more than any change**, so they show directions, not sizes.

| Change, cumulative | Style | Commit stage, ms | Loop, share of wall time | Leader's machine, cores | Packets/s | Bytes in per request |
|---|---|--:|--:|--:|--:|--:|
| None (four runs) | `limit` | 30 to 38 | 0.73 to 0.83 | 1.53 to 1.60 | 5,500 | 106 |
| Requests read in place, runs of verdicts, no empty appends | `limit` | 33 | 0.96 | 1.55 | 6,200 | 90 |
| Limits with room skip the postings; a larger fence filter (two runs) | `limit` | 17, 18 | 0.80 | 1.54 | 7,700 | 97 |
| The same (about 220,000/s) | `decide` | 80 | 1.01 | 1.53 | 7,300 | |
| Followers relay (about 290,000/s, the same leader) | `decide` | 29 | 0.83 | 1.38 | 4,000 | |
| A flush after urgent steps, more prefetching, and a fast machine as the leader | `limit` | 12 | 0.15 | 0.61 | 5,900 | 87 |
| The same with two entries in flight (not kept) | `limit` | 11 | 0.17 | 0.76 | 8,000 | |

The two `decide` runs also differed in the decision engine. In later `decide` runs the commit stage took 27 to 78 ms with four slow leaders, and 13 to 16 ms with a fast one.
Those profiles had a tenth of the loop in scans for lock timeouts, which now become rarer as the backlog grows. That change and the further prefetching were not measured.

- **Reading in place** takes 56 to 105 ns per request and no allocation. The generic decoder allocated 600 bytes. Alone it gained nothing:
  it moved work onto the loop, which was the bottleneck. Half the bytes is out of reach, since a key, a digest and two tags are 56 random bytes.
- **Saved time became packets.** A faster loop made smaller entries. A fit over these runs gives about 65 µs per packet in the tunnel alone, and a
  leader at 127,000/s was as saturated as one at 310,000/s. Only the relay makes the frames independent of gateways and lock messages.
- **Machines differ by more than the benchmark shows.** The last two rows ran on a voter that sorted 1.7 times as fast as the first leader, and its loop
  took 0.46 µs of processor time per request, against 2.0 in the second row. A few minutes earlier that machine had been an ordinary one.
- **A wrong first rule:** a saturated leader gave way to any voter of similar speed. Under load the leadership then circled, and each change made all
  appends in flight recheck. A threshold of 12% also moved it three times in 20 s on noise. Both were tightened.
- **A quarter of the window** saved no time (1.52 s of deciding in 10 s, against 1.48). In that run 219,000 appends were retried and the hot show collapsed. The run with the
  whole window answered all of `decide` at 302,600/s. Both had a fast leader with four threads, so they do not show why a slow leader's loop waits for a third of its busy time.
- **The margin of a check** was an eighth of the window: 215 ms at peak, and 107 ms in that run. Four other collapsed `decide` runs had 7,000 to 11,000 retries each, and the
  healthy one none. The margin is now half of the window, at the price of more lookups. That the retries were a cause, and not only an effect, is a guess.
- **Random campaign delays** split the vote often enough for a simulated failover to exceed 1 s. Followers now go in roster order.

When the leader was paused at 310,000/s, and by accident its successor too, commits resumed within 0.9 s and no request failed.
The p99 needed 7 s to return to its earlier value, because the cluster worked off the backlog at only 350,000 to 470,000/s.

### Roofline

| Per request, on the loop | Fast machine, `limit` | Slow machine, `decide` |
|---|--:|--:|
| Decoding | 0.07 µs | 0.13 µs |
| Window, fences, verdicts | 0.25 µs | 1.1 µs |
| Locks | 0 | 0.6 µs |
| Raft and the feed | 0.14 µs | 0.3 µs |

So one loop of the fast kind can decide about 2,000,000/s, and one of the slow kind 480,000/s. Nearly all of the slow machine's time is cache misses.
A slow leader does not carry 310,000/s at half its speed; it can only hand over. 1,000,000/s on slow machines needs the window and the locks
sharded over cores, as [scale-out.md](scale-out.md) plans. That was not built, and that rate was not tried.

### Light load

Three nodes on one idle 32-core machine use 3.3 to 3.5 cores at 1,000/s. Two changes together gained nothing in three alternating runs (3.38 to 3.44), and were dropped:
raw system calls on all sockets, and leaving commit announcements to heartbeats. Half of a node's profile is in socket, epoll and fsync calls, and a quarter in the
scheduler. At that rate each of nine lanes gets one append at a time, so nothing is batched. One core needs a wait of several milliseconds at the entry,
which would slow every small group of sequential callers. It was not built.

## The commit stage in `decide`

The aim was a loop under 45% busy and a commit stage of 8 ms, on an ordinary machine at 310,000/s. **It is missed.** Runs on 48 machines of 2 cores:

| Leader | Runs | Loop | Commit stage, ms | Lock at the gateway, median ms |
|---|--:|--:|--:|--:|
| Ordinary, at 2026802 | 2 | 0.73, 0.79 | 23 | 27 |
| Ordinary, with most changes below | 4 | 0.64 to 0.82 | 17 to 26 | 14 to 21 |
| Ordinary, also with shared connections | 2 | 0.56, 0.59 | 15, 16 | 15 |
| The best ordinary one of its cluster | 1 | | 14 | 12 |
| One with a newer processor, which `init` now selects | 3 | 0.20 to 0.23 | 11 to 13 | 12 |
| The same without relays | 2 | 0.41, 0.33 | 7, 8 | 7, 12 |

About one machine in 48 has that processor, so some clusters have none. One of its runs with relays was at 280,000/s.
It takes over only while the leader is nearly idle or 75% busy, so not in a run whose load began 2 s after `init`.

### Where the time goes

A private build stamped each batch at every step, and changed one setting each second, so that all variants met the same machines. Medians in ms, for a stage of 16.4:

| Gateway to follower and back | Wait at the follower | Follower to leader and back | Queue and wait for the next entry | Replication, with a sync of 0.8 |
|--:|--:|--:|--:|--:|
| 3.5 | 1.9 | 2.9 | 4.1 | 4.0 |

Three round trips of about 3 ms put the floor with relays above 8 ms. The loop's unexplained wait is the kernel's run queue: the threads' `schedstat`
showed more time runnable than running, since the tunnel takes 0.5 to 0.6 of the two cores. A dependent load from 16 MB takes 210 to 590 ns there.

| Setting | Commit stage, ms | Lock, ms | |
|---|--:|--:|---|
| Four Go threads instead of two | 30.8 to 24.1; 18.5 to 16.4 | 24 to 19; 15 to 14 | Kept for the leader. In a trace, senders had waited 1.9 ms for a thread |
| Eight threads | 16.4 to 16.7 | the same | |
| Lock frames to a follower every 3 ms instead of once per epoch | | 31 to 24 | Kept, at 4 ms |
| Notices with every entry | | 27 to 21, in separate runs and together with the previous row | Kept |
| Two entries in flight | 16.4 to 15.6; 13.4 to 14 and 17 | | Longer tails |
| Deciding all arrived requests before the next entry | 16.4 to 17.5 | | The cycle grows by as much as the wait shrinks |
| Also syncing the leader's log only every 40 ms | 17.5 to 17.3 | | |
| Two relays, and entries for the other followers every 15 ms | 16.4 to 21.4 | | |
| No relays, ordinary leader | 26 to 48; 13.4 to 12 and 16 | 11.5 to 17 and 21 | Twice the packets. With frequent lock frames, 32 and 62 ms |
| No relays, newer processor | 10.7 to 5.3 | 9.7 to 11 | |
| The same with frequent lock frames | 10.7 to 6.0 | 9.7 to 4.9 | Kept: relays now start only when the loop is busy |
| Entries at least 2.5 ms apart, newer processor | 10.7 to 10.4; 6.0 to 6.2 | | |

The first run without relays in the first table had two entries in flight, and 21,000 packets/s. The second, like the code now, had one, and 18,000.
One of its client machines lost half its time to the host.

Two costs had nothing to do with the design. Voters that start together each dialed the other, and then used one connection per direction: 900 of the leader's
4,600 packets/s were bare acknowledgments. And for a while every note carried a sample event, which added 9 MB/s in each direction.

### Work on the loop

`BenchmarkLeaderLoop` replays chained purchases with locks. **The guess that the loop is nearly all cache misses, and could be halved, was wrong**: the profile is flat.

| Change | Gain |
|---|---|
| Conditions decided from a dense ring of links; verdicts as runs; handoffs without a map; the feed as 4-byte records | Together, median 1,000 to 940 ns in 35 alternating runs on six machines, with overlapping ranges. In the cluster, 5.7 to 4.6 s of each 10 s, on different machines. Checks fell from 1.13 to 0.6 s |
| The feed as variable-length records | 0.35 to 0.44 s, through unpredictable branches; with a fixed width 0.26 s. Followers no longer encode frames, which took 0.48 s |
| A bucket's signatures in one word | 1,364 to 1,204 ns in one run; not visible in the cluster |
| Tables a half or a quarter as large; groups of 16 or 64; walks of 8 or 64 links | Within 4%, on eight machines each |
| A 128 KiB filter before the lock index | About 2% in a profile, and nothing in the benchmark. Dropped |

Not built:

- **Locks on a follower.** They are a quarter of the loop. But the table must see every commit and hold back foreign appends, so the leader would keep a second table,
  and each step of a contended queue would wait for a commit. The estimate was 6 ms less for a free lock, and no gain for a contended one.
- **Replacing voters in a running cluster.** At idle, neither sorting nor memory latency predicted a machine's cost under load, except for the newer processor. `init` finds that one.
- **1,000,000/s.** An ordinary machine of 8 cores needs 0.74 to 1.04 µs per purchase in the benchmark, and the fastest machine 0.36. The newer processor takes 0.6 beside its tunnel. So only that one could lead at this rate; it was not tried.

A follower that acknowledges slowly now stops relaying. That was only tested in the simulator; it fired up to twice per run on the cluster.
