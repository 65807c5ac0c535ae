# A bound on the wait for turns

## Problem

Without `TrustsPeers`, processes share a hot fold in turns of its lock. Each accepted 1,024 commands before it refused any, so waits grew with the number of processes:
9 to 10 s with eight in the simulator, and [up to 25 s](bug-decide-congestion.md) on real ones. Two mechanisms made a backlog cheaper without bounding it, a smaller window and reservations.
The simulated sale on a saturated store had no slack: an unrelated change moved its longest wait from 3.7 to 5.1 s, against a limit of 5 s.

Totals now serve most hot rules. For the others, a quick `overloaded` that names the remedies is worth more than a higher rate after a long wait.

## Options

The simulated sale on a saturated store, two seeds each, all with the bound of 4 s:

| Variant | Goodput | Longest wait |
|---|---|---|
| Before, without the bound | 77 to 79% | 2.7 and 5.1 s |
| Window and reservations | 79 to 80% | 2.8 and 3.5 s |
| **Window alone** | 79% | 3.5 and 3.9 s |
| Neither | 58 to 62% | 6.0 and 7.0 s |

So the plan to replace both by the bound failed. The backlog of one item fills the store's queues, and slows every other item; the small window stays. Reservations are deleted.

When to refuse new commands, with `bench onsale --style decide --rate 80000 --duration 10s` on 32 cores. Load averages of 38 to 88 cause most of the spread:

| Rule | Hot purchases/s | Longest wait of a hot command that the rule refused |
|---|---|---|
| Before (six runs) | 5,100 to 12,500 | 1.5 to 13.5 s |
| While the oldest command has waited 0.5 s | 3,700; 7,800; 11,300 | 0.7 to 1.5 s |
| **While 64 commands with one lock have** | 8,400; 11,300; 11,400 | 2.2 to 4.1 s |
| The same after 1 s | 5,000; 5,700; 11,100 | 3.3 to 4.3 s |

One command that waits for a promo code is often the oldest, and then stopped its whole show. These runs cannot tell whether reservations gained anything.
A threshold of 1,024 divided by the number of processes failed the simulated test with three: it kept a route just below the size at which its limit by rate starts.
Testing the bound again before each repeated run changed no longest wait, and was dropped.

## Result

Eight seeds of the final version: the saturated store has 78 to 79% and 2.7 to 3.6 s; eight processes at twice their capacity wait 2.1 to 3.6 s.
Three expected failures became ordinary tests. In the bursts of two of them the excess is now refused, not served faster.

**Cost.** More than 64 fixed callers of one item in one process can now get `overloaded`, if they wait 0.5 s for turns. So can the end of a burst that takes over 4 s.
A wait for a refold is exempt, so slow workers with resident states still reached 8.7 s.

## Review of the tests

By a model that wrote neither the bound nor the tests. The three new assertions counted `overloaded` as an answer, so an executor that refused everything would have passed. Two seeds each:

| Scenario | Calls refused as `overloaded` | Added |
|---|---|---|
| Eight processes at twice the capacity | 54 and 59% | At least 7,000 commits, where the capacity allows 10,000 |
| Burst that writes unselected items | 18 and 27% | No call of the last second fails |
| Burst to slow workers | 65 and 59% | A least number of commits, and an expected failure |

The slow workers need 2.8 s for the burst. In six seeds they refused 78 to 89% of that second's calls, and then every new command for over 3 s. One seed still refused a call after 10 s. That is a known issue again.
