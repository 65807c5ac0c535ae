# The calls of a Go `Batch` were split over frames

**Found by** an independent tester (a model), promise check, from an earlier tester's lead.

**How it showed.** 80 of 1,500 batches of 100 small appends arrived in several frames. No append was reordered or lost.

**Cause.** `Batch` only omitted the signal to the sender. A sender that had just sent a frame, or that a tick or a result woke, took the queue as it was.

**Fix.** The sender stops at the first call that was made since the `Batch` began. It does not wait for all of several overlapping batches, which could
overlap without end, and it waits at most until the first tick after 100 ms. The manual now names those bounds, and those of a frame, which always applied.

**Test.** `TestSenderTakesNoCallOfARunningBatch`, in `client`.

**Cost.** Two more acquisitions of the client's mutex and readings of the clock per `Batch`; not measured by itself.
