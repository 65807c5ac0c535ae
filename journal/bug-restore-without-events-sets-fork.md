# A restore that wrote nothing broke read-then-append

**Found by** an independent tester (a model), operator tools.

**Symptom.** `restore` against the backup's own idle source succeeded. From then on, programs without the cluster ID were refused every new position.

**Cause.** Each restore forked the history at the head, whether or not it had copied anything.

**Fix.** A restore that finds all its events in a serving cluster changes no state. The manifest names its source, which tells an empty source from an empty target.

**Test.** `TestRestoreIntoTheSourceChangesNothing`, and the third case of `TestLastRestoreDecidesTheFork`.

**Cost.** A field in the manifest.
