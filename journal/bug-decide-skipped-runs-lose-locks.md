# Skipped runs lost their turn of a lock

**Found by** a developer (a model), from a trace of a failing seed of `TestNoCommandIsOvertakenBehindFrequentCutsInABurst`.

**How it showed.** A burst of 1,500 commands took 1.2 s instead of about 0.6 s, and a later command overtook a basket. The test failed 3 of 24 seeds at `54f9841`,
1 of 24 before `35d4dfc`, and 2 of 24 after it.

**Cause.** Once a rule has used up a mutable state, the later runs of its batch on that state are skipped. Each then started a new attempt, which may not use
a lock that another writer waits for. So a turn ended at the first such rule: of 1,000 runs, about 900 queued again.

**Fix.** A skipped run keeps its locks and joins the next batch. The turn still ends after 125 ms, and a refold or the end of the call still gives up the locks.

**Test.** `TestSkippedRunKeepsALockThatOthersWaitFor` in `internal/decide`. The scenario passes 24 of 24 seeds.

**Cost.** Other writers wait for the whole turn of such a holder, as they do for any other.
