# A second restore forgot the first one's lost positions

**Found by** an independent tester (a model), operator tools.

**Symptom.** B was restored from A's backup at position 10, and C from B's at 30. C accepted A's lost position 20, and a seat sold twice.

**Cause.** A restore set the shared position to its own head. The source's shared position was in no backup.

**Fix.** The manifest and the `export` field carry it, also if a forced recovery caused it. The target records it before the first append, so it outlasts `cancel-restore`, and ends with
the lower of it and the head. `--complete` keeps it too: a planned migration loses nothing, but says nothing about clients of an earlier loss.

A backup that an earlier release wrote has no such field: see [bug-released-backup-omits-fork.md](bug-released-backup-omits-fork.md).

**Test.** `TestForkIsInheritedByEveryCopy`, for a restore, a complete one, a canceled one and an import.

**Cost.** Data format 5: the sequencer's entry for a restore names the fork. Earlier releases refuse the export of a restored cluster, and its backup, which has version 2.
At first it kept version 1, and the review by an independent tester (a model) showed that an old `backup` command then erased the field (`TestOnlyAManifestWithAForkExcludesEarlierReleases`).
