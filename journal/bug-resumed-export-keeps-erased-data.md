# A resumed export kept erased data

**Found by** an independent tester (a model).

**Symptom.** An export was interrupted, an event was erased, and the command was repeated. The file had the tombstone and the data.

**Cause.** The second run kept the lines of the first, and continued to the new head.

**Fix.** The checkpoint records the head of its run. The next run reads the events since then, and starts again if a tombstone names one of the kept lines. It also discards the checkpoint of an earlier release.
Starting again at any tombstone would be simpler, but an export of a store with old erasures could then never resume. Finished files stay as they are.

**Test.** `TestResumedExportHasNoErasedData`.

**Cost.** A resumed export reads the events since the previous run's start twice. Not measured.
