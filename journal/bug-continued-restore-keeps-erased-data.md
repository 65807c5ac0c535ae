# A continued restore, and a backup of a restored cluster, kept erased data

**Found by:** an independent tester (a model), on real processes.

**Symptom.** After `restore --stay-offline`, an erasure and the next backup, `restore --through` before the tombstone succeeded and served the data.
In the other direction, a cluster that had an erased event without its tombstone extended an older backup, and a restore of that brought the data back.

**Cause.** The comparison of a store with a backup accepts an event that only one side has erased. It assumed that a tombstone follows, which `--through` can cut off.

**Fix.** The comparison returns those positions. A restore refuses to continue if the store has data that the backup has erased, unless it restores the tombstone.
It reads the tombstones beyond the store's head too, since it compares only the last append of the same source.
A backup from another source erases the positions in its segments before it records that source, so an interrupted run compares again.
Appending tombstones instead of the refusal would have given the restored cluster events that the backup lacks.

**Tests.** `TestContinuedRestoreKeepsNoErasedData`, `TestBackupErasesWhatARestoredStoreHasErasedWithoutATombstone`.

**Cost.** A continued restore reads the new segments with tombstones once more. Not measured. A backup that was extended before this fix keeps the data, since it already names its new source.
