# With folds, the backlog of an outage at the peak does not drain in time

**Open.** Found by a developer (a model), on 48 machines at e8a8130c. The hosts took 2.3 of the worst client's 4 cores.

**How it showed.** All servers were killed for 3 s during `bench onsale --style decide --trust-peers --rate 310000`. The rate returned 4 s after their start, and stayed at 300,000 to 450,000/s.
Two runs left 714,874 and 762,986 arrivals unanswered, as dropped or `overloaded`. No answer was wrong. At 0eda5df8 the same machines left 3.6 million. With `totals` the same fault drained at 700,000/s.

**Question for separate machines.** Does the hot show move while the backlog drains, and does it drain if no stall or queue moves it?
On one machine such a move cost a read per command for 6 s, so that was our guess. It was wrong. A private build of 563d2215 logged each executor and routing table:

| | Unanswered | Moves of the hot show after the outage | Leader's loop before; while draining |
|---|--:|--:|---|
| Unchanged | 783,348 | 0 | 44%; 74 to 100%, on another machine |
| No move for stalls or queues | 853,925 | 0 | 79%; 88 to 100% |

**Causes.**

- The leader's loop is saturated at 320,000 to 450,000 chain members a second on those hosts. Its cost per member does not grow with the backlog. So 7 s of arrivals take over 15 s to drain, and deciders keep a backlog for 10 s.
- Two of those seven seconds were lost to [the hedge budget](bug-refused-lookups-wait-for-hedge-budget.md), which is fixed.

**Test.** None: it is a limit of processor time. Three local nodes at an eighth of the rate [drain such a backlog](restart.md).
