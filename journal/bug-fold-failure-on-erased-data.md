# A cached state made a fold fail after its data was erased

**Found by** an independent tester, a model.

**Symptom.** A handle had cached event 1, and event 2 made the fold panic given that data. After event 1 was erased, new handles committed, and the old one answered `decider_failed` for good.
TypeScript and Python answered so once, if the tombstone was on a later page.

**Cause.** Every other answer is confirmed by a condition that includes erasures. A fold's error was not, and the fold stopped before it reached the tombstone.

**Fix.** An error counts only if the state was read from position 0 after the command had arrived. Direct calls fold again from 0, and repeat a shared read once.
The executor, which workers use too, records a `foldFailure` with the stamp of the state's last discard. That answers earlier commands, and a later command makes the next read discard the state.
It does not discard at the error, because a read that starts at the old position may be in flight.

A refold of a lost mutable state that fails on a checkpoint starts again without it.

**Two outages that the first fix caused**, found by a second tester. An executor's entry whose fold failed after many pages stayed far behind, so its commands never reached the check and read for ever.
The check now precedes that wait (`TestFoldThatFailsLateInALongHistoryAnswersEveryCommand`). In TypeScript the first waiter's new read hid the error from the others, so each needed reads of its own.
All waiters now get it ("commands whose fold keeps failing share its reads").

**Not covered, by reading.** The replay of a used key reports its error at once, and so does a refold from position 0, which a command may join after an erasure.

**Cost.** While a fold keeps failing, each wave of commands reads the item from the start, once or twice. Successful commands pay one nil check per item. Not timed.

**Tests.** `TestRefoldThatFailsOnACheckpointStartsAgain`, `TestFoldFailsOnlyOnDataThatIsNotErased`, and its namesakes in `test_erasure.py` and `erasure.test.ts`.
