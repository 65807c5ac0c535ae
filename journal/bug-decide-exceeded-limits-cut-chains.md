# Commands starved behind exceeded limits

**Found by** an independent tester (a model), in [a fault campaign](fault-campaigns.md).

**How it showed.** With one command in 12 over a limit, a hot item answered about 12 commands per round trip. In a burst, commands waited for many seconds, and some until their deadline.

**Cause.** The executor knew no totals. Each append that exceeded a limit cut its chain, and everything behind it ran again.

**Fix.** It remembers the totals that refusals report, and sends a run that would exceed one as a probe, on which nothing depends (`internal/decide/limit_probe.go`).
The store still gives the verdict. A probe carries a further limit that it always exceeds, so a wrong prediction commits nothing, and costs a round trip.

**Test.** `TestNoCommandIsOvertakenBehindFrequentCutsInABurst` in the simulator was an expected failure. On seed 0 its longest wait fell from 4.0 to 0.7 s, and its rate rose from about 450 to 1,850 commits/s.
`TestCommandThatWillExceedALimitCutsNoChain` in `internal/decide`. `TestNoCommandStarvesBehindFrequentCuts` now uses limits that cannot be predicted, so that it still has its cuts.

**What remains.** The first refusal for each item still cuts, and workers fold their events before the executor sees them, so they send no probes. See [the open stalls](bug-decide-stalls-under-load.md).

**Cost.** After a first refusal, each limit of each run is hashed; not measured.
