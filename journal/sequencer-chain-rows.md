# Chain rows: the leader's cost of the plain condition

## Problem

On 48 machines of 2 cores, the leader's loop took 1,820 ns per purchase with `decide`, and 780 with `totals`, because [chains form no runs](sequencer-runs.md#chains).
The aims were half of that, and little more than `totals`. **Both are missed**: the loop takes 30 to 32% less in a replay, which is 1.8 to 1.9 times the cost of `totals` instead of 2.6 to 2.8.

## Method

The peak needs over 30 cores, and the mix of requests depends on the rate. So a private build divided the runtime's clocks by 12 (`go build -overlay`), and delayed each message.
25 nodes and 16 clients then carried 310,000 arrivals per simulated second on 4 cores, and the leader recorded its input. A replay of 2.1 million purchases gave the same verdicts and lock notices with every build.

The trace differed from the former benchmark, which now imitates it:

- Each guard has a second one, for the tombstones of its item. Its tag cost a slot of the window and a bucket of the locks.
- At a median latency of 76 ms, 29% of the first guards admit no event, 13% up to 3, and 22% over 1,000. An eighth of all guards start over 65,000 positions before the head.
- A batch has about 100 requests. A tenth end the hold of a lock, and each of those costs two lock operations and about two notices.

The machine had a load average of 50 to 500. So the builds of a column below ran at the same time on one core, and only figures within a column are comparable.

## Results

The replay, in ns of the loop per purchase:

| Build, cumulative | Run 1 | Run 2 | Run 3 | Gain |
|---|--:|--:|--:|--:|
| Before | 1,449 | 1,201 | 1,104 | |
| An array of postings per busy tag, and no lookup for tombstones while none is recent | 1,342 | 1,125 | 980 | 6 to 11% |
| A filter of 128 KiB before the locks, shorter chains, fewer copies | 1,313 | 1,085 | 984 | 0 to 4%; 14 to 17% of the lock operations |
| Chain rows: decoded ahead, checked and committed without a request, logged as runs | 993 | 815 | 772 | 22 to 25% |
| `totals`, for comparison | 521 | 460 | 416 | |

`-bench LeaderLoop/decide` took 847, 893 and 998 ns before, and 527, 537 and 585 after. Its `totals` took 308, 301 and 369 before, and 309, 311 and 376 after; three earlier pairs were 4% apart. The replay of `totals` took 354 and 356.

The real leader with slowed clocks, which also answered the polls of six storage nodes, in ns per purchase. These runs followed each other, so they have different noise:

| | Before | After | `totals` |
|---|--:|--:|--:|
| Handling messages | 1,480, 1,560 | 1,030, 1,310 | 690 |
| The whole loop | 1,970, 2,090 | 1,590, 1,930 | 1,090 |
| The process | 4,020, 4,270 | 3,780, 4,490 | 2,630 |

**No gain of the whole process was shown.** 99.6% of the appends or more committed as chain rows.

A cheaper loop would have passed for one with spare capacity, and so allowed frequent lock frames: 9,000 frames/s instead of 3,100, in two runs with different delays. That threshold fell from 55% to 30%.

## Wrong guesses

- **That decoding without branches is fast.** Each field waits about 17 cycles for the offset of the next, so a row still takes 80 ns instead of 100.
- **That it matters where the loads start.** Bursts between the checks, bursts between the rows of the decoder, and single instructions were within 5% of each other. Reading the lock filter at once, without a prefetch, was the slowest.
- Groups of 48 rows, bursts of 96 loads, and walks of up to 1 or 12 links instead of 4 were within 3%. One allocation for many notices gained at most 2%, and was removed again.
- An array of all postings in a tag's chain sent 2.9% of the appends to the full path, because other names share the slot. With only the tag's own postings it is 0.4%, including the first row of some batches.

## What stands in the way

| Part, ns of 590 | Chains | `totals`, of 340 |
|---|--:|--:|
| Locks: operations, filter and commits | 140 | 0 |
| Decoding | 86 | 0 |
| Checks and insertion | 150 | 140 |
| Prefetching | 90 | 70 |
| Refusals, batches, Raft and replies | 124 | 130 |

| Option | Estimate | Why not |
|---|--:|---|
| The gateway sends rows of fixed width | 15% | It needs a new cluster version, and would still miss the aim |
| Varints padded to a fixed width, which version 6 can read | 8% | 9 more bytes per request cost the leader's machine about as much |
| Decoding on the connection's goroutine | 13% of the loop | It adds work to a machine whose two cores are both busy |
| Sending an uncontended release with its commit | 2% | A handoff would wait for up to an epoch |
| Fewer frames for locks | 0.07 cores | They are the 360 frames and 1,200 packets a second that `decide` has beyond `totals` on 48 machines. Without them, a promo code waits longer |

Only fewer locks would bring a chain near a run: a promo code costs the loop 1,400 ns.
With starved clients, the profile of 48 machines also had 40 ns per purchase in the timeouts of contended locks, and 33 in key fences of old tokens. The trace has neither.
