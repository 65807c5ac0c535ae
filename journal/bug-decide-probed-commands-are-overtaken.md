# Newer commands overtake a probed one

**Found by** an independent tester (a model), in the review of [the probes for workers](bug-decide-exceeded-limits-cut-chains.md#workers).

**How it showed.** One TypeScript handle sent 100 withdrawals and deposits per second to an account that was often at its `minQuantity`.
In two runs, 7 of 209 and 6 of 242 commits followed that of a newer command. Before workers had probes none did, but the median wait was 0.4 to 0.8 s instead of 50 ms.
At twice that rate both versions reorder commands, and the longest waits are seconds. No limit was exceeded, and every committed decision saw the right state.

**Cause.** Later commands do not wait for a probe. If a deposit has made room meanwhile, the probed command runs again behind them.

**Open.** One fix was built and undone: the later commands of a route waited for its probes. Each probe then costs the route a round trip, as the cut did that it replaces.
In the simulator, the seed of `TestNoCommandStarvesBehindFrequentCuts` that passed answered 4,278 commands instead of about 11,000. The other failed, as did both tests of bursts.
`TestProbedCommandIsNotOvertaken` in `internal/decide` is expected to fail.
