# `import --keep-positions` set no fork after `restore --complete`

**Found by** an independent tester (a model), in the review of forks.

**Symptom.** After `restore --complete`, the import of the same events, or of an empty later export, succeeded. A lost position then passed, although that import is documented to act like a plain restore.

**Cause.** An import without new events returned before it looked at the fork, unless the store was empty.

**Fix.** It follows the rule of a restore: if the file reaches the head, and no client has appended since the last restore or import, the history forks there.

**Test.** `TestImportWithPositionsCorrectsACompleteRestore`.

**Cost.** Such an import takes the cluster offline for two changes of the restore state.
