# `restore --complete` of a standby's backup refused bare positions

**Found by** an independent tester, a model.

**Symptom.** The restored cluster refused positions without a cluster ID, although the standby had accepted them.

**Cause.** The manifest truncates the source's histories at its head, which clears `isComplete`. A standby's forks exceed its head.

**Fix.** The manifest records that the standby accepted bare positions, and only `--complete` uses that. The next run adds the field to an existing backup.

**Rejected.** Keeping `isComplete` in the manifest's list would also state it after a restore without `--complete`.

**Test.** `TestCompleteRestoreOfAStandbyAcceptsBarePositionsIfTheStandbyDid`.
