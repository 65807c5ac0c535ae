# A backup continued across an edited history

**Found by** an independent tester (a model), operator's tools.

**Symptom.** An export was edited and imported with its positions into a new cluster. `backup` then extended the old cluster's directory without an error, and a restore had the events from before the edit.
A restore accepted such a store as a prefix of the backup too.

**Cause.** Only the last append was compared, on the assumption that equal keys and timestamps identify a history.

**Fix.** That remains only if both sides name the same cluster ID. Otherwise every append is compared. An unfinished restore records a hash of its backup's cluster ID, so the catch-up runs of a move stay short.

The sequencer lets one backup's ID continue another's, since a backup changes its cluster ID when a restored cluster extends it.

**Test.** `TestEditedCopyIsAnotherHistory`, `TestRestoreContinuesFromABackupThatAnotherClusterExtended`.

**Cost.** One read of the store and the backup at the first backup after a restore, a recovery or the upgrade, and whenever a restore continues from a backup of an earlier release. Not measured.
