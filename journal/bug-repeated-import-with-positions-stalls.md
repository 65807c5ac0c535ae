# Repeating an interrupted `import --keep-positions` stalled

**Found by** an independent tester (a model).

**Symptom.** The second run made 600 lines/s on one node, with the cluster offline.

**Cause.** It sent the stored lines again. By the code, the guard that pins such an append to its position lies before the conflict window, and so costs a lookup on every partition.

**Fix.** Lines up to the head are compared with pages of the store, and are not sent. The repetition of a file of 300,000 lines, with 29,696 stored, then took 8 s (one run on a shared machine).

**Test.** `TestUnfinishedImportResumesOnlyWithTheSameFile`.

**Cost.** None.
