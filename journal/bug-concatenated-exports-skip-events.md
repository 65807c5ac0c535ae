# Concatenated exports with a gap imported as complete

**Found by** an independent tester (a model), operator's tools.

**Symptom.** Of three consecutive exports, the first and third imported without an error. In another order, the events were stored in that order.

**Cause.** Each export's range was checked alone.

**Fix.** An export must start within the positions that the earlier exports of its cluster cover. Those of earlier releases name no cluster, and cannot be told from the merged exports of several.

**Test.** `TestConcatenatedExportsMustNotSkipOrReorderEvents`.

**Cost.** A map lookup per line.

## Across a restore or recovery

**Found by** a later independent tester (a model), operator's tools. With `recover-sequencer` before the third export, the gap passed again, because the cluster's ID had changed.

**Fix.** The first export with a new ID must start at position 1 or continue the preceding cluster's exports, if either states a shared position. Test: `TestExportsMustContinueAcrossARestoreOrRecovery`.

**Cost.** An export does not name its cluster's predecessor. So merged exports of unrelated clusters can need `--allow-partial`, if one was restored or recovered and the later one does not start at position 1.
A cluster that was restored with `--complete` may state no shared position, and then counts as unrelated.
