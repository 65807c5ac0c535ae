# A worker's probes stalled its commands on other items

**Found by** an independent tester (a model), in the review of [the probes for workers](bug-decide-exceeded-limits-cut-chains.md#workers). No release has it.

**How it showed.** Each command of a TypeScript handle wrote one account, with a limit on it. Some accounts were exhausted, and the commands on all others waited for seconds.

**Cause.** A probe shrank the next batch of all items to about 16 runs. The repeated runs came first, so 16 commands on one exhausted item filled every batch.

**Fix.** The limit applies to each item whose runs were discarded. It halves with each probe, to at least 16, and grows by the runs of each batch without one.

**Test.** `TestProbesOfAWorkerDoNotDelayOtherItems` in `internal/decide`. The tester's program, with a round trip of 10 ms, one run each:

| Median and longest wait on the other accounts | Before | After |
|---|---|---|
| 400 commands/s, half on one exhausted account | 3.8 s, the deadline of 10 s | 70 and 218 ms |
| 2,500 commands/s, a fifth on 200 exhausted accounts | 1.2 and 3.7 s | 58 and 109 ms |

**Limit.** An exhausted item that its commands also select still answers one of them per round trip to the worker.
