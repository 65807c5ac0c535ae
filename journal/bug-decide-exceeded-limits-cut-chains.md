# Commands starved behind exceeded limits

**Found by** an independent tester (a model), in [a fault campaign](fault-campaigns.md).

**How it showed.** With one command in 12 over a limit, a hot item answered about 12 commands per round trip. In a burst, commands waited for many seconds, and some until their deadline.

**Cause.** The executor knew no totals. Each append that exceeded a limit cut its chain, and everything behind it ran again.

**Fix.** It remembers the totals that refusals report, and sends a run that would exceed one as a probe, on which nothing depends (`internal/decide/limit_probe.go`).
The store still gives the verdict. A probe carries a further limit that it always exceeds, so a wrong prediction commits nothing, and costs a round trip.

**Test.** `TestNoCommandIsOvertakenBehindFrequentCutsInABurst` in the simulator was an expected failure. On seed 0 its longest wait fell from 4.0 to 0.7 s, and its rate rose from about 450 to 1,850 commits/s.
`TestCommandThatWillExceedALimitCutsNoChain` in `internal/decide`.

**Cost.** After a first refusal, each limit of each run is hashed; not measured.

## Limits on ever new items

**How it showed.** No earlier refusal predicts these. In the simulator, a burst of 1,500 took 5 to 6 s, commands ran up to 74 times, and some of the oldest were answered last.
A tester (a model) saw waits of 11 to 30 s after bursts with limits on real processes.

**Fix.** Once a limit cuts a chain at a command that had been cut before, runs with unknown totals are probed too, for 2 s, and each command once.

**Tests.** `TestUnknownLimitsAreProbedAfterRepeatedCuts`. `TestNoCommandIsOvertakenBehindUnpredictableCutsInABurst` was an expected failure, and passes 24 of 24 seeds.
The same fix removes most cuts from `TestNoCommandStarvesBehindFrequentCuts`; `TestStarvingDecisionClosesItsRouteUntilItFinishes` covers its mechanism.

**Cost.** In those 2 s, a command within its limits takes a further run and round trip.

## Workers

**Cause.** A worker folds its events before the executor sees them, so it sent no probes.

**Fix.** The executor turns such a run into a probe afterwards, and repeats the later runs of its slots under the same locks. Those items then get [fewer runs per batch](bug-decide-worker-probes-stall-other-items.md).
A first version repeated whole batches without their locks, and was slower than no probes.

Bursts of 1,000 commands per TypeScript handle, on a busy host; two runs before and three after:

| Time until the last answer | Before | After |
|---|---|---|
| One handle, one command in 12 over its limit | 1.4 to 1.5 s | 0.5 to 0.6 s |
| Three handles, the same | 5.4 to 7.2 s | 1.5 to 2.7 s |
| One handle, all commands over their limit | 14 to 16 s | 1.5 to 2.3 s |
| Three handles, the same | 25 to 29 s | 2.2 to 4.5 s |

**Tests.** `TestWorkerCommandThatWillExceedALimitCutsNoChain` was an expected failure. `TestWorkerRepeatsTheRunsThatHaveSeenAProbe`.

**Cost.** Each probe takes a round trip to the worker, and discards the working copy of a mutable state.

**Open.** A worker's limits on ever new items are not probed: with those probes, three such bursts took 6.7 to 8.5 s instead of 5.3 to 6.6 s, though on a busier host.
`TestUnknownLimitsOfAWorkerAreProbedAfterRepeatedCuts` is expected to fail. Commands in flight that exceed a limit only together also cut their chain, once per item.
