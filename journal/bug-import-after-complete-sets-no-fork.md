# `import --keep-positions` set no fork after `restore --complete`

**Found by** an independent tester (a model), in the review of forks.

**Symptom.** After `restore --complete`, the import of the same events, or of an empty later export, succeeded. A lost position then passed, although that import is documented to act like a plain restore.

**Cause.** An import without new events returned before it looked at the fork, unless the store was empty.

**Fix.** It follows the rule of a restore: if the file reaches the head, and no client has appended since the last restore or import, the history forks there.

Its review found that a store's own export then forked it, if an import had written its last event. An export now names its source, as a backup does.
A further review showed the same for an empty export and the output of `read`, which name none. Those again change nothing, as in the fourth release, and so cannot correct a mistaken `--complete`.

**Test.** `TestImportWithPositionsCorrectsACompleteRestore`, `TestImportOfTheStoresOwnExportChangesNothing`.

**Cost.** Such an import takes the cluster offline for two changes of the restore state. Each exported line is 31 bytes longer, and the exports of two clusters differ in `export`.
