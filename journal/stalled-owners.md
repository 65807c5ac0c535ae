# Owners on starved machines

## Problem

In a run of 60 s at the peak on 48 machines (0eda5df8), 628,544 calls of the `decide` style failed as `overloaded`, and 9,329 as `outcome_unknown`.
We had blamed the owner of the hot show. The stage timers of the 16 client processes say otherwise:

| Processes | Mean execution, ms | Commands executed |
|---|--:|--:|
| The two that owned the hot show | 95 and 184 | 1.5 and 2.6 million |
| Five ordinary owners with a mean intake of 97 ms or more | 160 to 529 | 0.5 to 1.1 million |
| The other nine | 62 to 99 | 1.0 to 1.1 million |

The hosts of the slowest client machines took 2.3 to 2.8 of 4 cores for most of the run. Their processes kept their slots, for three reasons:

1. An owner only exchanged its slots with one that had under 2/3 of its rate. Ordinary owners have equal rates.
2. The window of each caller's process shrinks while most of its answers are late. The backlog then waits at the origins, and the slow owner's own queue stays short.
3. That wait counted as the origin's queue delay. So while the hot owner was slow, every process reported a queue, and none qualified as its successor.

## Method

Three nodes and six client processes shared six cores of a busy machine, with 60% of the arrivals on the hot show. A private build delayed each write of a client by 5 ms,
and logged the executors' queues. The hot owner was stopped for 70% of the time, in pauses of 15 ms on average. It still has a sixth of the callers, whom no move helps.

## Options

| Option | Result |
|---|---|
| Only the third cause fixed (kept) | At 40,000/s the show moved after 8 s, where it had not moved in 10 s. At 30,000/s it stayed |
| Members report the lateness of a timer of 5 ms, and a stalled owner is dismissed (kept) | The show moved after 0.5 s. See below |
| An exchange instead of a dismissal | Not built: the starved process would still delay a fifteenth of all commands |
| The lateness of the router's own deadlines | Not built: it has few at low rates, and a worker's round trips would count |
| The one-way delay of frames | Not built: it includes the stalls of the relay |

The p99 of each second of the stalls, in ms, in three alternating runs at 30,000/s. It was 50 to 70 before them, and no call failed.

| Build | Seconds 1 and 2 | Seconds 3 to 8 |
|---|---|---|
| Before | 228 to 268; 157 to 393; 322 to 387 | 164 to 651; 244 to 479; 147 to 750 |
| Third cause fixed | 541; 183 to 395; 193 to 222 | 291 to 502; 200 to 481; 268 to 594 |
| With dismissals | 281 to 336; 389 to 545; 387 to 444 | 114 to 222; 100 to 171; 111 to 200 |

**A p99 of 100 ms is not restored here**, because the stopped process's own callers are over 1% of all.

## Limits on moves

- Stalls count beyond those of the median member, so a group on equally bad machines stays as it is.
- The load itself can make timers late. A successor therefore has four times the budget of its predecessor for 30 s.
- My first bound on dismissals was a quarter of the members. The run above needed five of 16, so it is half, while the others have the processor time.
- A return moves slots too, and each moved show has its history read again. So a recovered member stays in reserve for five minutes, and replaces the next stalled one.

The thresholds are estimates. They have not run on separate machines, where the pauses affect single cores and their lengths are unknown.
