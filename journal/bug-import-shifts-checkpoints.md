# An import shifted positions, but not those inside a checkpoint

**Found by** an independent tester (a model).

**Symptom.** An export was imported into a store with 5 events. Its projection resumed 5 positions early, and derived 15 events from 10.

**Cause.** A checkpoint's data names a position, and an import without `--keep-positions` assigns new ones.

**Fix.** The import computes where each append will be, and refuses a checkpoint unless the file starts at position 1 and every line up to it keeps its position. It computes that again
once the cluster is offline, if a client has appended meanwhile. Rewriting the checkpoint was rejected: it would mark the store's own earlier events as handled.

**Test.** `TestImportRefusesACheckpointThatItWouldShift`, `TestImportChecksTheStoreAgainIfItHasGrown`.

**Cost.** Such a file no longer imports into a store with other events, or with `--online`, until the appends with checkpoints are removed.
