# Decisions on totals beside a writer that folds the same show

## The problem

A fold needs its item to stand still from its read to its commit, so the appends of totals must wait for some time. Four simulated scenarios showed what they did instead.

| Beside 250 purchases a second on totals | Before | After |
|---|---|---|
| Four processes fold the show | The longest purchase took 528 to 544 ms | 53 to 58 ms |
| A holder stops | 521 to 527 ms | 65 to 78 ms |
| A holder needs 300 ms | Not compared | It commits by its fourth attempt |
| A plain writer reads and appends | No commit in six attempts | It commits |

The last was a bug. The buyers' condition on the show's prices names the same lock, so the leader took each buyer for the plain writer, and ended its hold. A condition now needs a type that the hold blocks.

## Options

| Option | Verdict |
|---|---|
| Provisional appends ignore locks | The folding writer never commits. Not built |
| They ignore locks after a fixed time | A slower writer never commits. Not built |
| They go to the front of the queue, and preempt a chain after 50 ms, doubled each time | Chosen |
| Double the time only if the preempted holder releases late | It would spare the buyers 50 ms at a second stopped holder within 5 s. But a writer that only requests again would starve. Not built |

## Measured

Three nodes on one shared machine, 20,000 purchases a second on totals for 6 s, and 8 clients that each fold the same show for 50 commands a second. Five alternating runs, without an error.

| p99 in ms | Before | After |
|---|---|---|
| Totals | 101, 320, 92, 75, 133 | 33, 218, 24, 35, 27 |
| Folds | 105, 328, 98, 83, 149 | 124, 327, 99, 136, 113 |

The second pair ran at a load average of 80. With one folding client or none, the totals had 17 to 52 ms before, and 20 to 24 ms after.

A writer that always needs more than 50 ms still delays the totals by its own time, at each of its turns. A plain writer that abandons its hold delays them by 100 ms.

## An append that waited twice

The first scenario later failed in 5 of 24 seeds, with 105 to 131 ms. The doubled timeout was suspected, because each such seed had a preemption.
A trace showed another cause. A wait can outlast the conflict window, so the resubmitted append got `retry`, left its group, and came back to the next holder.
It now keeps its turn until its next verdict, or the group's timeout of 100 ms. All 24 seeds then passed, and the longest purchase took 60 to 90 ms.
