# A slow worker's batch outlasts its lock (open)

**Found by** an independent tester (a model), clients.

**How it showed.** Four TypeScript workers with default options got 600 to 1,000 commands/s for three shows, at a load average of 110 to 180 on 32 cores.
The longest wait was 21 to 40 s in eight of nine runs without a fault, and 75.6 s in one with node kills. At a load average of 60 it was 2.5 to 6.8 s. No answer was wrong.

**Cause, in part.** A lock is revoked 500 ms after its yield notice, but a worker's batch has up to 1,024 runs and may take 1 s. Its appends then conflict with those of the next holder, and the runs are repeated.
`limitRunCount` prevents that in Go. It does not apply to workers, whose batches also cost a round trip each.

**Attempts.** Four real workers got 200 commands/s on one item, and a burst of 700 each. The rule took 1 ms. Both builds ran at the same time, three times, at a load average of 50 to 110:

| State | Longest wait, s | With batches of at most 125 ms |
|---|---|---|
| A number | 8.4, 9.3, 7.5 | 6.1, 9.4, 4.9 |
| A growing list | 14.6, 14.4, 13.3 | 10.1, 9.2, 9.0 |

With the number, that bound cut the runs per command from 1.10–1.32 to 1.00–1.03. The tester's bound of 100 ms cut them too, but did not reliably shorten the waits of the first case, so that has a further, unknown cause.
The change was undone: it fixes only a part, and its cost for a worker with a long round trip was not measured.

**Test.** `TestBurstToSlowWorkersHasBoundedLatency` in the simulation, as an expected failure, with mutable states. In six seeds, commands of the burst are unanswered after 11 s.
With batches of 64 runs, the longest wait is 8.3 to 10.9 s. Unless the test then removes the processor costs, three of four seeds still have unanswered commands 60 s after the load has ended; real workers did not stall that long in the runs above.
The simulated host does not skip runs after `MaxBatchDuration`, so a fix by duration must add that there.
