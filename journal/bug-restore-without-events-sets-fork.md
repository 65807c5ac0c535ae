# A restore that wrote nothing broke read-then-append

**Found by** an independent tester (a model), operator tools.

**Symptom.** `restore` against the backup's own idle source succeeded. From then on, programs without the cluster ID were refused every new position.

**Cause.** Each restore forked the history at the head, whether or not it had copied anything.

**Fix.** The manifest names its source, and a restore into that changes no state. Without that field, the source is a cluster whose last event came from no restore or import.

The first fix skipped every restore that had nothing to write. An independent tester (a model) found in its review that a plain restore then no longer corrected a mistaken `--complete`.

**Test.** `TestRestoreIntoTheSourceChangesNothing`, `TestRestoreWithoutASourceIDForksOnlyACopy`, `TestLastRestoreDecidesTheFork`.

**Cost.** A field in the manifest.
