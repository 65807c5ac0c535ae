# Accepted commands waited too long in an overload

**Found by** the developers (models), with further seeds of `TestIsolatedSaleAboveItsCapacityRefusesTheExcessAtOnce`.

**How it showed.** At twice the capacity of a lock, 4 of 72 seeds failed. In three, the longest wait was 5.05 to 5.09 s instead of at most 5 s; it is usually 3.5 s.
In one, a command of the last 2 s waited 2.001 s instead of at most 2 s. At `54f9841`, 16 of 72 seeds failed.

| Cause, from traces | Fix | Test in `internal/decide` |
|---|---|---|
| A run that its batch skipped went behind the whole backlog, and so missed that turn of the lock | It keeps its order | `TestSkippedRunPrecedesNewerDecisions` |
| The route's limit grew by a quarter at a latency of 1.6 s, although every turn left commands waiting | It grows only if the turns serve all commands | `TestRouteLimitGrowsOnlyIfEachHoldServesAllDecisions` |
| A lost state was folded from the start of the log, for up to four turns | The refold starts at the last immutable state | `TestRefoldStartsAtTheLastImmutableState` |

With the first fix alone, 5 of 72 seeds failed. With all three none did, and the longest wait was 4.6 s.
`TestSaleAboveItsCapacityBoundsItsLatencyInEverySeed` runs the seeds that failed.

**Limits.** The third fix helps only a fold with some immutable states, as in the simulator. One whose every state has pointers is still folded from the start.
A process still accepts 1,024 commands before it refuses any, so their wait depends on the item's rate.

**Cost.** An item with a mutable state may keep one further immutable state.
