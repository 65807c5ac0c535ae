# Above its capacity, the default mode queued commands for 10 to 20 s

**Found by** the developers, with `tagstore bench onsale` after [the default had changed](bug-decide-foreign-settings.md).

**How it showed.** 16 processes offered 14,400 purchases/s to the hot show, on a machine with a load average of about 200. Accepted commands took 10 to 19 s, and in some seconds none committed.
The benchmark counts every error as unanswered: the 144,827 such commands were all `overloaded`.

**Causes**, from a trace of each turn of the lock:

1. Only commands that had not started counted as queued. Each process started over 1,024, which then waited for the lock, and accepted a further second of arrivals.
2. A pass through the queue took over 3 s, after which a lock request expired and lost its position. In one trace 24 requests expired, and three processes had no turn for over 7 s.
3. A set of locks kept its promo codes for only 2 s while it waited for the show, and did not learn of their loss. A stale code then cut the whole turn of 1,000 commands, which kept the queue long.
4. Before its first turn, a process read the others' events only after the grant, for up to 1.2 s.

**Fix.** A set keeps its locks while one of its queues advances, and a long chain reads while it waits. A route limits its commands by the rate of its answers (`internal/decide/route_load.go`). An expired request keeps its position for 500 ms, and the executor repeats it.

**Tried and dropped.** Shorter turns after a long wait kept a pass under 3 s in the simulator, but each turn has a fixed cost: the rate fell by a quarter there, and by over half on real processes.
A limit for any route with 64 commands refused the fixed callers of `NoChains` on a slow machine, which the manual does not allow. So the first 1,024 commands of each process are accepted, and may wait long.
Dividing those 1,024 among the processes cut the longest wait of eight processes to 2.8 s in the simulator (one seed). But it refused 172 to 236 of 1,000 fixed callers
if one process had 300 of them (four seeds), who otherwise get no error.
Failing commands that have waited too long would refuse the bursts that the manual allows.

**Tests.** `TestIsolatedSaleAboveItsCapacityRefusesTheExcessAtOnce` in the simulator, at twice the capacity: commands wait at most 5 s at the onset, and 2 s later on.
That test had eight processes until `9d1c83f` reduced them to three, as a reviewer (a model) found. With eight, the longest wait is at least 8.7 s in 6 of 6 seeds.
`TestSaleAboveItsCapacityBoundsItsLatencyWithEightProcesses` restores that workload, as an expected failure.
`TestExpiredLockRequestIsRepeatedWithoutARelease` in `internal/decide`, and `TestRepeatedLockRequestKeepsThePositionOfAnExpiredOne` in `internal/cluster/gateway`.
`TestSetKeepsItsLocksWhileAQueueAdvances` in `internal/cluster/contention`, and `TestLongChainThatWaitsForItsLockReadsAndRefusesNewCommands` in `internal/decide`.

**Measured**, one run each, with 36,000 hot purchases/s offered for 12 s, at a load average of about 35:

| | Hot purchases/s | Attempts each | Accepted commands that the rule refused: p50, p99, maximum |
|---|---|---|---|
| Before | 13,874 | 1.21 | 2.8 s, 9.5 s, 12.3 s |
| After | 17,959 | 1.07 | 1.2 s, 3.2 s, 5.4 s |

**Not settled.** At 80,000/s, which is above the default's capacity, a sale resumed within 6 s of the end of a 3 s outage in both of two runs. Its later rate was 174% of the earlier one in one run, and 61% in the other.
Other work on the machine varied in both, and the second run's rate had already fallen before its outage. That needs a quiet machine.

**Cost.** A command that needs a promo code of a waiting set waits for a whole pass of the hot show's queue. Once an item has 1,024 commands, `overloaded` comes earlier than before, and lasts until its queue is short. A lock request that nobody repeats stays in the queue for 500 ms more.
