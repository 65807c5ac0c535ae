# A decider's error counted as a difference in rules

**Found by** an independent tester (a model), clients.

**How it showed.** After partitions had lost their quorum for 22 s, equal processes reported different rules, and never forwarded a command again.

**Cause.** The owner's run returned an error, and its check then failed with `unavailable`. The reply carried that run's witness. The origin has no hash for a run with an error, so the two differed.

**Fix.** Only the witness of a commit or a refusal is compared. Workers use the same code.

**Test.** `TestOnlyTheWitnessOfAnOutcomeIsCompared` in `internal/decide/router`.

**Cost.** None.
