# An import of an earlier release's `read` output lost the fork of a restore

**Found by** an independent tester (a model), operator's tools.

**How it showed.** Under the fourth release, B was restored from A at position 10, and sold a seat at 11. B's `tagstore read` was imported into C with `--keep-positions`.
C accepted a condition with A's lost position 20, and sold the seat again.

**Cause.** The output of `read` was recognized by `nextPosition`, which earlier releases do not write and a single line lacks. Any other file counted as having no fork.

**Fix.** With `--keep-positions`, the shared position is 0 unless the last line is from a current export, since no other file states it.

**Test.** `TestOutputOfReadWithoutNextPositionSharesNoPosition`. The tester's case was repeated on real processes.

**Cost.** After `import --keep-positions` of another program's file, the imported positions need the cluster ID too. That was already so if its lines had keys, and for all later positions.
