# The tail of Decide, and what made cuts expensive

A private build logged the time per state of sampled commands, and each executor's queues and failures twice a second. Cluster figures are single runs on 48 servers
of 2 cores, and none had a wrong answer. The servers and the router changed between them, so a figure isolates a change only where that is stated.

## What the slowest commands wait for

Time at the owner in ms, as p50 / p99, at 310,000 arrivals/s. The way to the owner and back is not included.

| Command | Share | Lock or read | Append | Share of the slowest 1% |
|---|--:|--:|--:|--:|
| Other shows, no lock | 87% | | 40 / 82 | 35% |
| With a free promo code | 11% | 14 / 36 | 39 / 82 | 32% |
| With a code that another owner is using | 0.9% | 24 / 332 | 42 / 80 | 27% |
| Hot show, no lock | 89% | | 68 / 152 | 18% |
| With a free code | 9% | 27 / 79 | 66 / 147 | 47% |
| With a code in use | 1% | 48 / 344 | 63 / 155 | 16% |
| With a read of the customer | 0.55% | 51 / 122 | 65 / 114 | 10% |

The executor's own queue and batch take 1 to 2 ms at the median. A lock's round trip counts twice, since it is also the time per owner in a popular code's queue.
Everything that the hot owner asks of its one gateway takes 1.7 to 2 times as long. **The limit of 100 ms is missed.**

| Option | Result |
|---|---|
| Undecided handoffs for long chains too | Cascades of cuts: 551,000 unanswered against 106,000 in the same turn. Rejected |
| A chain is long from 1,024 decisions, not 64 | The p90 wait for a code in use stayed at 134 to 137 ms. Rejected |
| Read a cold route while its lock is awaited (kept) | The wait after the grant fell from 20 to 23 ms to 6 to 9 |
| Two buckets per narrow item, twice the table, a filter that grows earlier (kept) | Alone, on 30 million purchases by 40 million customers: the last 5 million need 0.23% reads instead of 8.3%. No short run shows this |
| Write stamps that tell two items apart (kept) | Reads of hot customers fell from 0.55% to 0.13 and 0.18% |
| The code's owner as its lock manager, on the command's way | Not built. It saves one round trip, but has no handoffs, so popular codes would need both designs |
| Join the chain on a guessed state, and validate at the grant | Not built. Every member would wait for the slowest lock before it |

## Cuts that fed themselves

| Observation | Cause | Change |
|---|---|---|
| The hot show stood still twice for 1.5 s after an outage, with 450 lock requests pending | Probably moves of its client: releases then went to the new gateway, and the locks stayed until they were revoked | The executor drains before a planned move. In the simulator, 12 moves repeat no run |
| One cut was followed by several | A chain was long by its appends in flight, which a cut removes. It then took undecided handoffs | Long by its admitted decisions |
| Conflicts on promo codes after a restart | Short chains ran at once without a lock whose request had failed | They repeat the request once |
| A saturated store gave the hot show about the rate of any other owner | Equal base windows are equal shares | The base follows the arrivals. A unit test shows the proportion |
| Beside other writers on a slow machine, 1,024 commands per hold | The window decayed during each wait for the lock | It ages only with appends in flight. Alone: 2,400 to 6,600/s on a loaded machine; p99 259, 110, 102 to 112, 110, 114 ms on an idle one |
| Simulated deploys refolded for ever | A refold kept its locks until they were revoked, which caused the next cut | It leaves them |

At 310,000/s, the hot show reached 90% about 9 s after the servers' start following 3 s of outage, and after 12 s following 30 s. The total needed 5 and 7 s.
The first 3 to 5 s pass before anything commits. At 250,000/s a paused leader cut no hot chain, and all commands were answered; the leader's reclaimed locks did most of that.

After a cut, handoffs now await their verdict instead of being declined. Over 48 seeds of the simulated deploy with baskets, the median of repeated runs fell from 210 to 178.
**2 of the 48 still fail** (before all this: 2 of 24), because a refold blocks the simulated process for longer than its other locks last. Refusing such locks after a long batch did not help.

## Starvation

Earlier fixes reordered the waiters. But newer commands join the chain before an old one has its reply, so no order helps. A decision with four cuts now
closes its route's admission. In the simulator, with one command in 12 over a limit, on 8 seeds:

| Cuts | Longest wait, s | Repeated runs per command | Commands |
|--:|--:|--:|--:|
| no bound | 0.39 to 2.3 | 4.3 to 5.1 | 2,935 to 3,794 |
| 8 | 0.46 to 0.90 | 3.4 to 3.9 | 2,581 to 3,389 |
| 4 (chosen) | 0.37 to 0.56 | 2.5 to 2.7 | 2,569 to 3,261 |
| 2 | 0.38 to 0.58 | 2.1 to 2.4 | 2,821 to 3,487 |

With 4, the hot show once waited for its last promo locks after an outage, so a route with a full window allows 8.

## A deadlock in the stream

Transfers among 2,000 accounts fell to 0/s on a loaded machine. Bisection led to the credit controller: a lock request without credit paused its stream,
and the releases behind it were never read. Such a request is now refused. The two suspects in the executor were innocent.

## What each mechanism gains alone

Three runs each on an idle machine; the last three rows are four runs of `BenchmarkHotRoute` on a loaded one, against 7.9 to 8.9 µs.

| Without | Result |
|---|---|
| Reading during the wait for a lock | Mixed writers: p99 124 to 434 ms instead of 124 to 152; the loops commit 11 to 21/s instead of 20 to 27 |
| The rule for rare readers | Write-mostly: the writers' p99 is 105 to 174 ms instead of 38 to 42 |
| Locks | Write-mostly: 28 to 33 ms, but the readers commit 0/s instead of 8 to 9 |
| Any prefetching | 9.4 to 10.9 µs |
| Prefetching for replies | 8.6 to 9.3 µs |
| Free lists | The same time, but 1,821 bytes instead of 551 |

So nothing was deleted, and **the engine is not smaller**: 4680 lines against 4,474.

## Open

- Mixed writers miss their target on 2-core machines. One pass of the lock takes 320 ms at 20,000/s and 550 ms at 50,000/s, where the buyers get 28,500/s. Each holder needs a grant,
  a read and an append in sequence, and the hot owner's backlog passes one gateway. Prepares would have to overlap the wait. Plain loops cannot read a pass's events in their 100 ms, and commit under 1/s.
- With little contention a retry loop is still faster, and on a saturated machine transfers among 2,000 accounts reach a p99 of 1 to 2 s.

## Measured again

| Without | Result | Kept |
|---|---|---|
| Prefetching for replies | `BenchmarkHotRoute`, three runs at the same time: 9.9 to 12.2 s of processor time against 10.7 to 11.9 | No |
| Any prefetching | 12.1 to 14.1 s | Yes |
| Free lists | 10.8 to 13.4 s, and 2,000 bytes instead of 580 | Yes |
| Watches of narrow items | Simulated turns of 4 to 16 processes at 2,000/s, two seeds each: the median rises by 11 to 19% | Yes |

**A suspended executor requested locks.** Its started decisions took one after another, and each can take a pass of its queue, so a planned move could exceed its 300 ms. It now defers the requests until the move has ended.
`TestSuspendedExecutorBecomesIdleBeforeItsMove` was an expected failure. `GatewayMoves` was reported to fail on some seeds, but did not in 370 runs before this change.

## A suspected regression that followed the host

At 310,000/s in the `decide` style, the hot purchases' p99 was 88 to 108 ms at `c9a2a7ae`, and 152 and 153 at `0d48f099` two hours later. We suspected `5fce5f23`, whose send pause and
longer epochs lengthen each round trip of a chain, and `5f0d4148`, which removed the limit of owned routes. But the two commits had not run alternately.

These 49 runs did, with `scripts/measure.py tls onsale --style decide --trust-peers --rate 310000 --duration 8s`, and the machine at least 91% idle before each. The rows of ten and nine runs
formed the rounds. A cell has the p99 in ms, and in parentheses the CPUs' steal time in seconds, from the cluster's start to the end of the check. In a run marked "fails", over 1% of the hot purchases failed or got no answer. None had a violation.

| Build | Runs, in order | Median of those with under 4 s of steal time |
|---|---|--:|
| `c9a2a7ae` | 389 (18.4), fails (20.1), 179 (2.8), 140 (2.2), 107 (1.5), 88 (0.7), 356 (1.4), 1,286 (4.1), 414 (1.6), 301 (2.4) | 179 |
| `9b549a80` | fails (22.2), 91 (3.0), 122 (3.3), 146 (2.6), 86 (2.4), 67 (1.1), fails (12.8), 122 (2.4), 97 (1.2), 143 (1.8) | 122 |
| That without `5fce5f23` | fails (5.4), 74 (1.3), 150 (5.3), 67 (0.8), 163 (3.4), fails (4.0), 109 (1.0), 113 (1.0), 217 (5.1) | 109 |
| That without `5f0d4148` instead | fails (9.9), 86 (2.0), 283 (3.5), 156 (3.5), 317 (0.9), fails (18.0), 93 (0.7), 81 (2.3), fails (2.8) | 156 |
| That without only the longer send pause | fails (8.1), 136 (5.2) | |
| `0b4a788c` | fails (22.3), 471 (3.8) | |
| `0d48f099`, afterwards | 142 (2.9), 144 (1.4), 130 (3.0), fails (9.8) | 142 |
| `9b549a80`, alternating with it | 132 (2.7), 461 (1.0), 264 (6.5) | |

**No regression shows, so no code changed.** `9b549a80` had the lower p99 than `c9a2a7ae` in 7 of 10 rounds, and the runs of one binary differ far more than the binaries do.
A cost of 10 to 20 ms from `5fce5f23` would be hidden in this noise. `53c375c6`, `06f0e7f6`, `4fbed0a3` and `874db406` were not measured alone.

We had also guessed that the first second decides. It had the highest p99 in only 11 of the 49 runs.

The style has no headroom at this rate: servers and clients take about 77 µs per purchase, which is 23 of the 32 cores. None of the 16 runs with 4 s of steal time or more met the limit of 100 ms, and 10 of them failed.
Steal time does not explain all of it, since four runs with under 2 s had 317 to 461 ms. Their cause was not found.
