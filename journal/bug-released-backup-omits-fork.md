# A backup of an earlier release lost the fork of an earlier restore

**Found by** an independent tester (a model), in the review of forks.

**Symptom.** B was restored from A's backup at position 10. The fourth release's `backup` or `export` copied B at 30, and C was restored from that. C accepted A's lost position 20,
and so did a cluster restored from C's continuation of that backup.

**Cause.** A missing shared position was read as "no fork". In a copy by an earlier release it means "unknown", and the events have no trace of a fork.

**Fix.** Such a source has the shared position 0, which is true whatever its ancestry. A manifest without `clusterId` is one. An export now has `"version":2`, and one without it is one too.
A later restore replaces that 0, so `--complete` still ends a migration without a fork.

A second review found that `tagstore read`, and exports without `eventCount`, still counted as having no fork. They are now unknown too (`TestOutputOfReadSharesNoPosition`).
In a concatenation the last line decides (`TestOutputOfReadAfterAnExportSharesNoPosition`). Without `--keep-positions` an unknown fork is not taken over: that cluster
is [a new one](bug-lost-position-equals-current-one.md), and refusing all its bare positions would break every plain copy of events.
The output of an earlier release's `read` [was missed at first](bug-released-read-output-omits-fork.md).

Refusing the old `backup` command on a forked cluster was rejected: it stops scheduled backups, and does nothing for those that exist.

**Test.** `TestCopyOfAnEarlierReleaseSharesNoPosition`, `TestLaterRestoreReplacesAnUnknownFork`. `TestRestoreWithoutASourceIDForksOnlyACopy` now expects 0.

**Cost.** After such a restore without `--complete`, restored positions need the cluster ID too, also if the source had no fork. A program had to send it for every new position already.
Earlier releases refuse the new field of an export. A cluster that the fourth release itself has restored twice has already lost its first fork, and an upgrade cannot find it.
