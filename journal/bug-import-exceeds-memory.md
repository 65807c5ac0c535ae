# An import or a restore exceeded the memory setting

**Found by** an independent tester (a model).

**Symptom.** A gateway with 128 MiB used up to 219 MiB while it imported or restored events of 10 KB.

**Cause.** The streams of the Backup service were exempt from all credit. Only the command bounded what it sent, at 8 MiB or 24,576 appends, whatever the node's size.

**Fix.** A batch takes credit for its message like any other, and then from the share of transfers until the lane has finished it, also after its stream has ended.
The cost of a plain call was too low for a small append: 300,000 of them peaked at 112 to 136 MiB. With four times that cost they peak at 111 to 113 MiB.

**Test.** `TestImportedBatchesHoldCreditUntilTheyHaveFinished`. The reported case peaks at 119 MiB, against 141 MiB just before this fix.

**Cost.** With 2 GiB on a loaded machine, importing those 300,000 took 6.0, 5.4 and 4.8 s before, and 5.8, 5.2 and 4.4 s after. With 128 MiB, 200 events of 1 MB took 6.5 s instead of 4.7 s in one pair of runs.

**Limit.** A single append is admitted whatever its size. One of 27.9 MB with a million metadata entries, which the sixth release could store, took 499 MiB before this fix, and the fix does not bound it.
