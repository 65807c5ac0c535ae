# A lone subscriber waits for its own memory

**Found by** an independent tester, a model, after the change in [memory-plan.md](memory-plan.md). No release showed it.

**Symptom.** The only subscriber of a node with 256 MiB paused for 5 s, three times, while it caught up on 12 appends of 4 MB.

**Cause.** `paging.ErrNoReadAhead` has no code, so it counted as `outcome_unknown`. The hub retried the range for 5 s, while the subscriber's own pages filled the window.

**Fix.** The hub returns that error at once. No other caller retries a range on the server.

**Test.** `TestLoneSubscriberDoesNotWaitForItsOwnPages`. The tester's script catches up in 1.0 s, without a pause.

**Cost.** None.
