# Concatenated exports with a gap imported as complete

The [list of histories](backup-histories.md) has replaced the fixes below.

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

## Across a complete restore, and with discarded events

**Found by** independent testers (models) that reviewed those fixes. B was restored from A at position 3.

| Accepted file | Valid file with the same `export` fields |
|---|---|
| A's 1 to 6, then B's 7 to 9 | The later cluster was restored at 6, and has the shared position 3 from an earlier restore |
| A's 1 to 3, then B's 7 to 9, after `restore --complete` | Merged exports of unrelated clusters |
| B's 4 to 6, then A's 1 to 3, after `restore --complete` | The same |

**Cause.** An export did not state which events precede it.

**Fix.** Its first line has a hash of the source's first event, which tells related clusters from others, and one of the event at `after`, which an earlier line must have.
A hash covers position, timestamp and key, so the data of a line may still be edited. Lines of earlier releases have all three, so they can fill a gap, and their export from position 1 is now checked too.

The predecessor's ID and the restored head in the export were considered, and not built. They need new state in the sequencer's log, and a list of all predecessors if a cluster in between has no export.

**Tests.** `TestExportOfEventsThatARestoreDiscardedFillsNoGap`, `TestExportsMustContinueAcrossACompleteRestore`, `TestExportsMustBeInOrderAcrossACompleteRestore`,
`TestExportMustContinueAnEarlierReleasesExportFromPositionOne` and `TestClustersThatEachCommitAnEqualFirstAppendAreUnrelated`. On real processes, six invalid files were accepted before and are refused now,
and six valid ones still import. So do the exports of each of the four releases, followed by one after the upgrade.

**Cost.**

- An export has up to 70 bytes more, and first reads those two appends. An import keeps a map entry per append, of up to 40 bytes (calculated).
- `--allow-partial` is needed if keys or timestamps were edited in exports that span a restore or an upgrade, and to merge only the later exports of two copies of one history.

**In separate imports.** An independent tester (a model), operator's tools, joined the same two histories with two runs of `import --keep-positions`. The first line's hashes are now compared with the store's too,
which costs two more reads. Test: `TestExportWithPositionsMustContinueTheHistoryOfTheStore`. The case was repeated on real processes.

**Limit.** Clusters that share no event with its timestamp are unrelated. That holds after the restore of an empty backup, and after an import without `--keep-positions`,
which cannot be told from two clusters that each got the same first append. Only the rule of the shared position applies to them.
