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

**Open.** A worker folds its events before the executor sees them, so it sends no probes. `TestWorkerCommandThatWillExceedALimitCutsNoChain` is expected to fail.
A fix needs the known totals in the worker protocol, and was not tried. Commands in flight that exceed a limit only together also cut their chain, once per item.
