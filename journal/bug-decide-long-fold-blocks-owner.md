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

A refold now starts at the last immutable state of a copy update. Seed 13, which had failed after another change of the timing, is steady after 9 s with it.
That helps a state that is immutable at times, such as the simulated decider's, but not a large one that stays mutable. A second copy would, and doubles the time of every first fold.

## Reads that a note made useless

Seed 2 missed the bound after a change of the lanes' pacing. Its goodput fell to 4% in one second, and the first guess was the discarded state above. A trace of every batch showed that the hot show was folded once.

| Time | The hot show's new owner |
|---|---|
| 5.3 s | Gets the locks of the other shows without notes, as the last old process stops, and folds their events |
| 10.46 s | Ends the long fold, and requests those locks for its baskets. The folds of 5 s earlier make it read five shows during the wait (`catchup.go`) |
| 10.47 s | Gets all eight grants within 14 ms, each with a current note. But it folds the 1,355 events of that read first, for 0.8 s with the locks held, so all processes stall |
| 14.1 to 14.7 s | Folds 882 more: the events of such a read were themselves the reason for the next one |

**Fix.** A request that asks for a note starts that read only if the lock's last grant had no current note. A lock without contention is forgotten, and that evidence with it.
Requests without a note are unchanged: those of a process without `TrustsPeers`, and of a loaded route with narrow items.
`TestEntryIsReadWhileItsLockIsRequestedOnlyAfterAGrantWithoutItsNote` covers it.

| 104 seeds, by the seconds until the second steady one ends | 9 | 10 | 11 | 12, the bound | Failed |
|---|--:|--:|--:|--:|--:|
| Before | 30 | 57 | 13 | 3 | 1 |
| After | 36 | 50 | 17 | 1 | 0 |

Seed 2 now takes 11 s. The others hardly moved, and one failure against none proves no rate. In three traced slow seeds the owner is busy from its start until the backlog ends, with the hot show's 5.5 s of events,
the other shows while it owns them, and runs. So the margin to the bound stays small.

**Cost.** The first turn behind a writer that leaves no note reads its events after the grant.
