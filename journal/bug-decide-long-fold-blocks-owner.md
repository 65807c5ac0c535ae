# A new owner that folded a long history counted as blocked

**Found by** the developers, in the simulator ([decision-tail.md](decision-tail.md)).

**How it showed.** After a deploy, a sale with baskets and 10,000 earlier events did not recover within 10 s, in 8 of 8 seeds. No show sold for 7 s, and up to 625 commands failed with `outcome_unknown`.

**Cause.** One page held the whole history, and one batch folded it, for 5.4 s. After 2 s the process counted as blocked, and lost the show. Its successor folded the same page, and then a third.
The commands in flight had then lost two owners. The earlier guess, a refold after a cut, was wrong: those seeds had none.

**Fix.** A batch folds at most 256 events of a page into a state. The owner stays responsive, and serves its other items in between.

**Test.** `TestSaleWithBasketsAndAHistoryRecoversFromADeploy` was an expected failure. In 6 of 6 seeds one process now folds the history, no command fails, and the sale is steady after 8 to 9 s:
the fold, and then its backlog at half of the processor.

**The first version also sliced the pages of workers.** An independent tester (a model) measured 62 s instead of 5.4 for the first command on 1.2 million events in a `Set`, since each slice is a round trip and a scan.
With whole pages again, the next reviewer measured 5.5 s for a command on another item, behind 40,000 events of 0.3 ms each, against 0.4 s with slices.

**A worker's slices are now sized by their time** (`internal/decide/fold_slice.go`). A page starts with 256 events, and its slices grow until one takes 100 ms more than two of the smallest.
A fixed target would never let them grow for a worker whose round trip exceeds it. `TestLongFoldOfAWorkerLetsOtherItemsRunFirst` and `TestFastFoldOfAWorkerTakesFewBatches` cover both cases.
With a real worker, in one run each, the longest wait of another item fell from 5.3 s to 1.2 s. The first command on 400,000 events in a `Set` took 1.2 s, and 1.3 s before.

**Cost.** In Go, 300,000 events took 1.1 s instead of 1.3, in one run each.

## Six seeds were too few

The deploy scenario failed 7 of 24 seeds, and 5 at `54f9841`. In two, the sale had not recovered in time. In five, a command was still unanswered when its
closing process ended its drain of 2 s, and got `outcome_unknown`. Traces showed these causes:

| | Cause | Fix | Test |
|---|---|---|---|
| 1 | Each step of the folding owner's other decisions waited for a slice of 128 ms, so its locks were revoked | In Go a slice takes about 10 ms | `TestSlowFoldHasShortBatchesThatCountAsLoad` |
| 2 | A basket kept the locks of all its shows during the fold, until they were revoked after 1.5 s. Only the number of pages marked a history as long | So does a page that takes over 500 ms | `TestSlowFoldHoldsNoLock` |
| 3 | The fold did not count as load, so the coordinator gave all linked shows to the folding owner | It counts | as for 1 |
| 4 | The folding owner counted as saturated, and was replaced near the end of its fold. Its successor started again | It reports no queue delay until the item is loaded | `router.TestOwnerCanHandOverOnlyWithASnapshot` |
| 5 | The first runs used a page that was 5 s old, and conflicted. That cut cost a state without an exact copy a second fold | Another read follows a slow page | `TestRunAfterASlowFoldNeedsAnotherRead` |

| Fixes | Failing seeds |
|---|---|
| 1, with [those for overload](bug-decide-overload-exceeds-latency-bound.md) | 3 of 24 |
| 1 and 2 | 1 of 48 |
| 1 to 3 | 11 of 48, since 3 exposes 4 |
| 1 to 4 | 1 of 48 |
| All | 0 of 96 |

A first version of 4 required a snapshot. A mutable state has none while it is in a batch, so a slow owner was never replaced.
2 and 5 do not apply to the second slow page in a row, or a process that folds more slowly than others write would never run (`TestSecondSlowFoldInARowKeepsItsLock`).
`TestDeployAfterAHistoryFailsNoCommandInEverySeed` runs the seeds that failed.

**Limits.** `Close` still ends after 2 s. A state without an exact copy is still folded again whenever it is lost.

**Cost.** One read after a slow page. A slow fold gets a smaller share of a busy process.

**A slice could shrink to 16 events beside slow runs**, whose time counted as the fold's. An independent tester (a model) then waited over 20 s for an item with 3,000 events, and 5 s before that change.
A slice now has at least one event per run of its batch.

## Open: a discarded state doubles the recovery

With the feed paced at light load, seed 45 had half of its goodput for all 12 s. The guesses, a stall in the feed or in the locks, were wrong:

| Time | The hot show's new owner |
|---|---|
| 3.6 to 9.5 s | Folds the history into a mutable state |
| 9.49 s | Starts its first runs. The simulated decider has no exact copy of this state (1 in 5), so they modify the only one. The sixth run discards it (1 in 31) |
| From 9.63 s | Folds again from the last immutable state, at position 256 |

The sale is steady after 14 s, and after 9 s if that one discard is suppressed. Only a loss before the first commit of an immutable state costs this much, so timing merely selects the seed.
`TestSaleRecoversFromADeployWhoseFirstRunDiscardsTheState` forces the loss without any pacing. It expects the bound of 10 s to be missed, and requires a recovery after the second fold.

Two remedies were not tried. A second copy doubles the time of every first fold. Checkpoints at the immutable states of a copy update would help the simulated decider,
whose states are immutable at random, but not a large state that stays mutable.
