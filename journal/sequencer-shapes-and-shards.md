# Less work per commit request, and why the window has no shards

The leader now [commits runs](sequencer-runs.md) of requests without decoding them.

## Problem

On [48 machines of 2 cores](columnar-on-48-machines.md) the leader's loop is 0.46 to 0.62 busy at 310,000/s, so it saturates first. The aims were half of that load,
and 3,000,000 requests/s on 8 cores. **Both are missed**: the loop takes a quarter less in the `totals` style, and a twentieth less in `decide`. The profile there, in ns per request:

| Decoding | Prefetching | Checks | Insertion | Verdicts and the commit list | Raft and the feed |
|--:|--:|--:|--:|--:|--:|
| 230 | 160 | 310 | 160 | 120 | 230 |

## Method

    go test ./internal/cluster/sequencer -run '^$' -bench LeaderLoop -benchtime 2000x

Its `totals` requests copy a dump of a real run: two or three limits, a token, a call ID, and 1.5% refusals. The parts have about the proportions above. The 32-thread machine had a load average of 70 to 160,
so all builds ran at the same time, and each figure is the median round of a run. No figure is from a quiet machine.

## Changes that were kept

Nanoseconds per purchase, deciding and flushing, in three runs:

| Build, cumulative | `totals` | Gain | `decide` |
|---|--:|--:|--:|
| Before | 1,097 / 1,040 / 1,022 | | 1,332 / 1,229 / 1,264 |
| Shapes and columns | 973 / 931 / 911 | 11% | 1,308 / 1,239 / 1,246 |
| One ring for boundaries and sums, eviction in steps, a shortcut for an idle tag, walks with overlapping misses (measured only together) | 859 / 807 / 798 | 12% | 1,262 / 1,187 / 1,204 |
| Short feed records without a call | 842 / 785 / 789 | 2% | 1,279 / 1,191 / 1,194 |
| A hot tag's totals extended by each insertion | 808 / 785 / 779 | 2% | 1,263 / 1,190 / 1,175 |

A *shape* is what requests share: flags, types, and which tag belongs to which event or guard. The reader builds its objects once per batch, and a request overwrites only numbers and tags.
So the checks still exist once, on one `CommitRequest`. Keys and tags are columns, which the prefetch reads directly. A request shrank from 85 to 75 bytes.
`decide` gains nothing from it. Its rows change dependencies and bounds all the time, and the prefetch lost the lengths of its walks; restoring those did not help.

`-bench Commit/batch=512` with `GOMAXPROCS=8`, alternately: 943,000 / 1,257,000 / 804,000 requests/s before, and 1,368,000 / 1,501,000 / 999,000 after.
A follower applies a request in about 60 ns there, and the leader sends 12 bytes per request to both followers together. No replica polled the feed.

## Tried and removed

| Change | Result |
|---|---|
| `PREFETCHT0` from assembly, four requests ahead, instead of the loops of loads | 3 to 5% slower. The time moved to later instructions |
| Walking the chains of all tags in lockstep, for `decide` | 5% slower in one run |
| The same with the exact length of each walk, as a byte beside each tag | Within the noise in `decide`, and 4% slower in `totals` |
| Loading all recent links in order, once per entry | Within the noise |
| No `Verdict` for a commit, and a one-byte path for the commit list | Within the noise |
| Profile-guided optimization | 3% in one run |

**A wrong guess, for the second time: that cache misses dominate.** With a window of 4,096 events and no eviction of the caches, deciding took 575 ns instead of 621.

## Shards

The plan was to probe and insert in parallel. A build whose hash tables cost nothing, and which therefore walks no chain, bounds what that can gain: **568 / 534 / 523 ns instead of 790, or 1.46 times the rate**,
before three barriers per round, the conflicts within it, and cache lines that change cores. The earlier model of a sharded window had only the hash tables. On 2 cores shards would add work. They were not built.

| Roofline, per request on this loaded machine | ns | Requests/s |
|---|--:|--:|
| Now | 790 | 1,270,000 |
| Free hash tables | 540 | 1,850,000 |
| Also a free feed | 440 | 2,270,000 |
| The aim | 333 | 3,000,000 |
| Only the misses of three buckets, the fence filter, the input and the rings' tails | 140 | 7,000,000 |

The aim needs decoding and checks off the loop too. A design, with an estimate of 360 to 450 ns on the loop and half as much work again in total:

1. Each batch is decoded and checked in parallel against the frozen window. A request is *certain* if its key is unused and each guard has ample room or an idle tag.
2. The loop tests the keys and idle tags of the certain requests against a bitmap of the round's names, and assigns positions.
3. Postings are written per batch, and linked per shard. Feeds are extended per partition.
4. The loop decides all other requests as now. They follow the certain ones, which is a serial order too, but not that of the batch.

It would help neither chains nor locks nor a leader with 2 cores, and barriers cannot be timed at this load. Two further options lower the total work, by estimate:

| Option | Gain | Why not |
|---|--:|---|
| The gateway sends each request's room and idle tags, and the leader decodes guards only for the rest | 20% | A second copy of each rule of admission, and 16 more bytes |
| A leader that nobody polls builds no feed | 12% | The first poll would stall it for 30 ms or more, just when a follower has failed |

## The commit stage

Followers sent relayed requests with their acknowledgments. An acknowledgment is urgent, so the leader proposed the next entry first, and the requests waited for a whole cycle.
They now leave when an entry arrives, and are decided during the follower's sync.

In the simulator, 19 gateways sent 2,400 batches/s to five voters. A sync took 0.8 ms, and requests reached the leader 0.3 ms late, which stands for deciding them. One seed:

| | Median and p99 in ms, round trip of 2 ms | Leader's frames/s | The same, round trip of 3 ms | Frames/s |
|---|--:|--:|--:|--:|
| Requests with the acknowledgment | 11.2, 13.9 | 3,800 | 14.6, 18.7 | 3,600 |
| **Requests when an entry arrives** | 9.8, 13.4 | 4,900 | 13.4, 18.2 | 4,100 |
| With the acknowledgment, and two entries in flight | 9.3, 11.6 | 7,700 | 13.0, 16.4 | 5,100 |
| Requests forwarded at once | 8.9, 11.1 | 7,800 | 12.6, 15.6 | 5,500 |
| No relays | 6.8, 8.7 | 9,900 | 9.1, 12.0 | 7,500 |

A relay that never waits saves half as much as none, for about half of the further frames. So the thresholds of `minRelayedUtilization` and `maxDirectUtilization` matter most.
They are unchanged, since the simulator does not know what a frame costs.
