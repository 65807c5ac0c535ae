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

## An export from position 1 after later ones

**Found by** an independent tester (a model) that reviewed that fix. B was restored from A at position 3. B's export of 4 to 6, followed by A's of 1 to 3, was imported in that order.

**Cause.** Every export from position 1 with a new ID was exempt from the check.

**Fix.** It is exempt only if the preceding related exports start at position 1 too. Test: `TestExportFromPositionOneMustNotFollowLaterPositionsAcrossARestore`.

**Cost.** Merged exports of unrelated clusters also need `--allow-partial` if one states a shared position and the earlier one does not start at position 1.

## Still open

| Accepted file | Valid file with the same `export` fields | Expected-failure test |
|---|---|---|
| A's 1 to 6, then B's 7 to 9 | The later cluster was restored at 6, and has the shared position 3 from an earlier restore. A's own shared position can tell the two apart only if it has one. | `TestExportOfEventsThatARestoreDiscardedFillsNoGap` |
| A's 1 to 3, then 7 to 9 of a cluster restored with `--complete` | Merged exports of unrelated clusters | `TestExportsMustContinueAcrossACompleteRestore` |
| 4 to 6 of such a cluster, then A's 1 to 3 | The same | `TestExportsMustBeInOrderAcrossACompleteRestore` |

An exact check needs the predecessor's ID and the restored head in the export. That was not attempted.
