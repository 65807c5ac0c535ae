# Runs: the leader commits most requests without decoding them

## Problem

The leader was the first limit of [48 machines](columnar-on-48-machines.md). The aims were 3,000,000 requests/s on 8 cores, and half the load on 2 cores.
In a profile of a 2-core leader at 310,000/s, the loop took 860 ns per request: 580 to decide, 90 for the feed, and 190 for Raft and replies. Waiting for memory was only a sixth of the first part.
The rest was instructions in many small functions, about 1,300 per request by an estimate from the disassembly.

[The earlier design](sequencer-shapes-and-shards.md#shards) would have spread those over cores, and added half as many again. That cannot help 2 cores, so the work was removed instead.

## Method

    go test ./internal/cluster/sequencer -run '^$' -bench LeaderLoop -benchtime 1500x

The 32-thread machine had a load average of 25 to 90, and the same build varied by a factor of two. So the builds that a row compares ran at the same time, and only figures within a row are comparable.
Each is the median round of a run, in ns per request.

## Options

| Change | Before | After | Kept |
|---|--:|--:|---|
| The gateway sends each guard's margin, and the leader skips the guards of a request that they cover | 354 | 326 | No |
| The same in groups of 32 rows, with slots instead of buckets | 362 | 312 | Only the slots |
| **Runs**: insert 64 requests in short loops, check them by their links, and remove the uncertain ones again | 384 | 253 | Yes |
| The same without extending the totals of hot tags at each insertion, and with one loop for linking | 385 | 295 | No |
| Prefetch instructions in bursts of 8, one run ahead | 358, 373 | 321, 336 | Yes |
| Prefetching the whole batch first | 284, 288 | 250, 275 | Yes |
| The feed is indexed only for polls (the flush, not deciding) | 117, 122 | 35, 37 | Yes |
| Hot tags with tight limits pass by the count of their whole cache (`few-seats`, together with prefetching the batch) | 454, 518 | 401, 427 | Yes |

**The wrong guess, twice: that skipping the guards would leave 100 ns.** A request that is handled alone costs 1,100 instructions in Go even without them, through calls, spills and bounds checks.
Only loops over columns with few variables avoid those. Inserting before checking makes them possible: the link to the previous posting already answers whether a key or tag is recent.
That needs an insertion that can be undone, which a bucket with eight signatures is not. A slot with one head and a Bloom filter is, and halves the tables.

Two findings were not expected:

- **Prefetch instructions do pay**, against two earlier attempts. A probe with 22 ns of work per random load from 24 MB took 35 ns with a loop of loads, 29 with 32 prefetches at once, and 23 with bursts of 8.
- **A removed posting must take its bits out of the filter.** Otherwise each key that is inserted again looks recent, which took 32 ns per request on a real leader. The benchmark did not show that.

## Results

Deciding and flushing, three runs each:

| Workload | Before | After |
|---|--:|--:|
| `totals`, batches of 200 | 493 / 439 / 424 | 240 / 216 / 205 |
| `few-seats`: each show is 20,000 seats from its limit | 668 / 612 / 608 | 368 / 351 / 333 |
| `decide`, which has no runs | 738 / 681 / 665 | 646 / 629 / 600 |

Variants of `totals`, two runs each: batches of 800 took 405 and 459 before, and 185 and 186 after. With a fifth of refusals it was 833 and 1,003, and 625 and 682.
A lone request with its own entry took 3,900 and 4,100 before, and 4,000 and 4,400 after.

`-bench Commit/batch=512` has three voters, their disks and the load generators in one process, and no polls. Alternately, in millions of requests/s:

| `GOMAXPROCS` | Before | After | The leader's loop before and after, ns |
|--:|--:|--:|--:|
| 8 | 1.54 / 1.54 / 1.79 | 2.40 / 3.86 / 3.05 | 503 / 523 / 452 and 207 / 136 / 173 |
| 2 | 1.06 / 1.45 / 1.78 | 1.49 / 2.14 / 1.87 | 483 / 371 / 306 and 193 / 141 / 153 |

On the idle machine, the earlier build had already made 2.92 with 16 threads.

One run each of `bench onsale` at 300,000/s, with 3 voters of 2 threads, 15 storage nodes and 6 gateways as processes. The later build also lacks the follower relays, so it sends more frames. Runs committed 98% of the appends.

| Per commit, ns | Before | After |
|---|--:|--:|
| Processor time of deciding | 720 | 400 |
| Processor time of the loop | 1,000 | 680 |
| Wall time of the loop | 1,300 | 670 |
| Processor time of the leader's process | 1,570 | 1,430 |
| The same, for two followers | 775, 733 | 909, 850 |

**The loop is half as busy, but the process saves only a tenth**: at that round trip of 0.02 ms, a faster loop probably makes more entries. A request grew from 84 to 99 bytes, and its commit from 6 to 8 in the log.
A gateway takes 185 ns to encode it instead of 150.

## Roofline

| Per request, on the loaded machine | ns | Requests/s |
|---|--:|--:|
| Before, batches of 800 | 430 | 2,300,000 |
| Now | 185 | 5,400,000 |
| Without the totals that 1% of refusals need (estimate from the profile) | 130 | 7,700,000 |
| Only 9 cache lines, at 7 ns each | 63 | 16,000,000 |

An ordinary machine of the cluster took 740 to 1,040 ns in the earlier benchmark, so it should now reach 2,000,000 to 3,000,000/s. That was not measured.

## Not built

| Option | Estimate | Why not |
|---|--:|---|
| Raft and replies on another core | 1.1 to 1.2 times the rate | Their cost is per entry and per batch, so their share falls as the load rises |
| Inserting on a second core, ahead of the checks | 1.4 times | A refused request could not be removed again. Its postings would stay as dead ones, so a storm of conflicts would evict the window |
| Runs for chains, for several events, or for more than four tags | As for `totals` | Those requests are decided one by one, at the earlier speed |

## Chains

In the `decide` style on 48 machines with busy hosts, the leader's loop was 94% busy at 191,000/s. Only half of that was its own processor time, 0.47 cores: its machine also spent 0.3 cores on tunnels, 0.19 in the kernel, and lost 0.22.

| Part of the loop's processor time, from 237 samples | % |
|---|--:|
| Guards, of which half is two cache misses: the boundary of the checked position, and the links | 20 |
| Prefetching, and the other checks | 23 |
| Decoding and insertion | 13 |
| Lock operations, and their timeouts | 19 |
| Raft, replies and the rest | 25 |

**Runs for chains were not built**; [chain rows](sequencer-chain-rows.md) came later. A guard of a member admits exactly the events in flight, so a margin's bit length cannot cover it, and one member in ten ends a hold of a lock.
A run would end after a few requests, unless it had exact counts and the lock table in its loops. No single line has over 7%.

The one gain is outside the loop: [head requests](decide-latency-with-round-trips.md#stages-in-virtual-time) no longer have frames of their own, which were an eighth of the leader's in the simulator.
Lock frames are another quarter. Neither was timed on many machines.
