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
