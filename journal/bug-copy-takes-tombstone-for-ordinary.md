# Copies took a tombstone for an ordinary event, and the reverse

**Found by** an independent tester (a model), in the fix for [ordinary events](bug-earlier-event-taken-for-tombstone.md). No release has them.

| Symptom | Cause | Fix |
|---|---|---|
| An import served erased data, from a `read` that was continued after an erasure, or from exports without `export` | It guessed that an unmarked line is ordinary if the same read shows its event intact, or if it has no origin | Both kinds of event can give those very lines, so it refuses them until they have `"ordinary": false` or `true` |
| A backup got erased data back from a store that the sixth release had given [an ineffective tombstone](bug-imported-tombstone-erases-nothing.md) | The first run took every named event as the store has it | An event stays erased if the store has its tombstone without the mark. Below cluster version 7 a gateway may drop the mark, so the next run asks again |
| A restore made a tombstone of an ordinary event whose named event was really erased | It inferred the mark from that event alone | A segment has no tombstone beyond its `lastTombstone`, which the fifth release never set |

**Options.** `export` and `read` could write `"ordinary": false` for each tombstone. The sixth release would refuse that field, and behind its gateways the statement could be wrong.

**Tests.** `TestImportOfAnyReleasesOutputErasesNothing`, `TestBackupKeepsAnErasureWhoseTombstoneTheStoreHasNotApplied`, `TestRestoreKeepsAnOrdinaryEventWhoseNamedEventIsErased`. The tester's scripts pass on real processes.

**Cost.** An ordinary event of a tombstone's shape needs its mark added in an export of the third release or earlier, and in the output of the sixth's `read` or an earlier one.
Until the erasure is repeated or the version raised, each backup of a store with an ineffective tombstone copies the unconfirmed segments again.
