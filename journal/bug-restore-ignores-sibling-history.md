# A restore accepts the positions of an earlier, shorter restore

**Since fixed** by [the list of histories](histories.md). The rest of this file describes the fifth release and its tests.

**Found by** an independent tester (a model), operator's tools.

**How it shows.** A's backup ends at position 20. B is restored with `--through 10`, and serves up to 15. The whole backup is then restored into C, whose shared position is 20.
C accepts B's position 15 without an ID, so a condition misses the events 11 to 15. B's cursor is refused, but skipped those events once its ID was replaced, as the docs advised.

**Cause.** The shared position covers the ancestors of the backup. Neither the backup nor C has a trace of B, so C gets the same input as a first restore, whose clients may use A's position 15.

**An attempt.** Every restore without `--complete` got the shared position 0. That refused B's position, and every valid position of the source too, such as a projection's checkpoint.
Eleven other tests of the backup package failed, and it was undone. A record of each restore in the backup's directory was not built: a backup may be read-only, or one of several copies.

**What changed.** The docs no longer advise to replace the ID in such a cursor. A position that is stored with its cluster ID is refused.

**Test.** `TestKnownBugLostPositionOfAnEarlierRestoreOfTheBackup` is expected to fail.
