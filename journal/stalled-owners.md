# Owners on starved machines

## Problem

In a run of 60 s at the peak on 48 machines (0eda5df8), 628,544 calls of the `decide` style failed as `overloaded`, and 9,329 as `outcome_unknown`.
We had blamed the owner of the hot show. The stage timers of the 16 client processes say otherwise:

| Processes | Mean execution, ms | Commands executed |
|---|--:|--:|
| The two with the most commands, which must have owned the hot show | 95 and 184 | 1.5 and 2.6 million |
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
| Only the third cause fixed (kept) | At 40,000/s the show moved after 8 s, where it had not moved in 10 s. At 30,000/s the p99 did not change |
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

At half speed and 12,000/s on the hot show, two pairs of runs had 97 to 214 ms before. With dismissals they had 93 to 170, after one second of 246 and 214 for the move.

**A p99 of 100 ms is not restored here**, because the stopped process's own callers are over 1% of all.

## Limits on moves

- Stalls count beyond those of the best quarter of the members, so a group on equally bad machines stays as it is. I first used the median, but in the first second of the run above, half of the client machines lost about 50% or more.
- A timer [misses most stolen time](stolen-time.md), so members also read the kernel's count. That has only a unit test, since a local run cannot produce it.
- The load itself can make timers late. A successor therefore has four times the budget of its predecessor for 30 s.
- My first bound on dismissals was a quarter of the members. The run above needed five of 16, so it is half, while the others have the processor time.
- A return moves slots too, and each moved show has its history read again. So a recovered member stays in reserve for five minutes, and replaces the next stalled one.

I replayed the stolen time of 16 client machines in six runs (666 s) through the coordinator's rule, with random noise per tick. In the run above, owners that lost about 40% had a mean execution of 84 to 99 ms, and most of those at 50 to 60% had over 230.

| Weight of stolen time | Dismissals after the first 5 s | Seconds of an owner above 45%, of 1,441 without dismissals |
|---|--:|--:|
| 1 | 48 | 23 |
| 3/4 (chosen) | 28 | 63 |
| 2/3 | 25 | 111 |

The replay ignores that stolen time follows the load. The thresholds are estimates. They have not run on separate machines, where the pauses affect single cores and their lengths are unknown.

## The cost of a move

A dismissal moves thousands of shows. Their successors had a snapshot for one show per slot, and read the history of each at once, to fold it or to fill the tag filter.

These runs had the real mix at 33,000/s. After 35 s, an ordinary owner was stopped for half of the time. The builds alternated, and each cell has the p99 of the worst second of three runs, in ms.

| Build | Worst second |
|---|---|
| Before | 1,270, 938, 532 |
| Backfills in proportion to the narrow items that are requested (kept) | 406, 565, 340 |
| Also snapshots of the 4,096 longest routes (kept) | 153, 257, 203 |
| Only those snapshots | 819 against 918, in one pair |

A paced backfill lasts longer, and each decision on its route needs a read until then. By its constants that is a quarter to a half of the sale's age. No other pace was tried.
Sending the filter itself was rejected by argument: it has up to 64 MiB, which the starved machine would have to send.

## Refusals

An owner refused new commands once its backlog was 1 s old. That is about as long as its replacement takes. It now uses the client's detector of overloads.

| Variant | Failed calls in the simulator, with all owners four times slower for 4 s |
|---|--:|
| Before | 421 |
| The detector | 421: the show moved, and was new demand for its successor |
| Also 5 s without an overload after taking over a long route (kept) | 0 |

With real processes I found no disturbance that made the earlier build refuse calls, once outages were excused. The cost is a longer first backlog in a real overload of one item.
Returning a refused command to its origin was rejected by argument: the owner would spend its time on repeated refusals.

## The commands that finished 10 s after the last arrival

I expected a hot item that had fallen back to one commit per round trip, and could not provoke one. The cause was the end of the benchmark.
On separate machines, each closed its deciders with its own last answer. The slowest one inherited all items, and folded the history of every show for its last few hundred commands.
Those that had not finished after 10 s were canceled, which gives `outcome_unknown` for an append in flight.

Six shares on one machine reproduce the slow end, if one has a link of 70 ms and is paused at its last arrivals. After 50 s at 36,000/s, the seconds after the last arrival had 1,350, 6, 558 and 87 commits.
More snapshots did not help (1,196, 257, 305, 263), because they went to processes that were closing too. Workers now run until the log stops growing, as they already did on one machine. All commands then finished in the first second, in one run of 30 s.

**An application that closes all but one of its processes at once still has this wait.** The coordinator keeps only 256 snapshots.

## The window at the start of a sale

On quiet hosts, the hot show's p99 was 246 ms in the first second at the peak, and 120 in the next. An executor's base window followed the arrivals of 200 ms, so it began at 1,024.
It now also follows the last 20 ms. The table has the first second's p99 in ms, with one node, three processes and 45,000/s on the hot show, in alternating runs.

| Delay of each write | Before | After | A fixed base of 4,096 |
|---|---|---|---|
| 12 ms | 147, 112, 79, 76 | 72, 73, 75, 79 | 83, 72, 84, 75 |
| 22 ms | 113, 144, 132 | 115, 119, 126 | |

That removes the worse starts here. Whether it explains the 246 ms was not measured.

## Not changed: the waits in series

Each of a forwarded command's four frames waits up to 5 ms. Shorter pauses need more packets, which small machines lack the time for. The hot owner's loop takes about 10 µs per decision, spread over many functions.
