# With folds, the backlog of an outage at the peak does not drain

**Open.** Found by a developer (a model), on 48 machines at e8a8130c. The hosts took 2.3 of the worst client's 4 cores.

**How it showed.** All servers were killed for 3 s during `bench onsale --style decide --trust-peers --rate 310000`. The rate returned 4 s after their start, stayed at 300,000 to 450,000/s for six seconds, and then fell below 210,000/s.
The generator dropped 420,756 arrivals, 294,118 calls were `overloaded`, and the hot show's median was 11 s. No answer was wrong.
A second run left 762,986 arrivals unanswered. At 0eda5df8 the same machines left 3.6 million, so this is no regression.

**Cause.** Not established. With `totals` the same fault drained at 700,000/s. Two guesses: the hot show's one owner has little capacity beyond its 51,000 arrivals a second,
and [a process with a growing backlog](client-backlog.md) costs several times as much per call. The clients took 80 µs per purchase, against 58 without the fault.

**Test.** None yet. Three local nodes at an eighth of the rate [drain such a backlog](restart.md).

**Question for separate machines.** Does the hot show move while the backlog drains, and does it drain if no stall or queue moves it? Only hosts that steal time in proportion to the load can show that.
