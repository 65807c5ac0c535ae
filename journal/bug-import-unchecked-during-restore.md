# An import skipped its checks during any unfinished write

**Found by** an independent tester (a model), from the code. The developers confirmed it.

**Symptom.** An import took over from an unfinished restore that had written nothing, and stored timestamps before the store's last one.

**Cause.** The checks used client calls, which an offline cluster refuses. So they were omitted, on the assumption that the same file had passed them earlier.

**Fix.** The checks use only the Backup service, which has the new method `FindKeys`, and always run.

**Test.** `TestImportChecksTheStoreDuringAnotherUnfinishedWrite`.

**Cost.** A resumed import looks up its keys again. Not measured.
