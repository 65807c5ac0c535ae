# A node that kept its old files filled its disk in the upgrade

**Found by:** an independent tester (a model), on a small tmpfs.

**Cause.** The estimate of `conversion/space.go` leaves the space of the old files to the index. A node whose converted log lacks anything keeps those files, and builds its index beside them.

## A far-lagging node

**Symptom.** A node that had missed 200 MiB named 355 MiB, got 525, and stayed "catching up". The index paused only on a full disk, and had taken the space of the missing data by then.

**Fix.** A full disk now removes the index, which waits until the log is complete and the old files are gone. The same run became ready. The missing data itself needs space that no estimate can know.
Pausing from the start was rejected: a node with one damaged record and ample space would serve no lookup while its peers are absent.

**Test.** `TestLaggingNodeLeavesTheSpaceOfItsIndexToItsMissingData`.

**Cost.** Such a node builds a part of its index twice, and serves no lookup until its log is complete or it restarts.

## A single node with a damaged record

**Symptom.** The node named 355 MiB, got 375, filled its disk, and refused all reads and appends, because its old files stay for good.

**Fix.** The conversion marks the damaged segments, and a full disk removes all other old files, whose content is converted. Refusing the conversion instead would leave no release that serves.
With the [corrected estimate](bug-named-free-space-is-too-little.md) the same node named 445 MiB, got 465, and served reads and appends.

**Test.** `TestDamagedSingleNodeKeepsOnlyItsDamagedSegmentOnAFullDisk`.

**Open.** The damaged segments have the only remains of their records, and the first start cannot find damage without the cluster's secret. So each needs up to 64 MiB beyond the named amount
(`TestKnownBugDamagedSegmentsOfASingleNodeExceedTheSpaceThatItHasNamed`). Keeping only the damaged frames was not built: a rewrite keeps only what a frame decodes to, so it would drop the raw bytes that are the reason to keep the file.

## A first start that was killed early

**Cause.** A later start requires only the smaller margin, and named that too, although it had still to use 24 to 41 MiB.

**Fix.** Every refusal names the whole margin (`TestLaterStartNamesTheSpaceThatTheFirstWouldHaveUsed`). A real node that was killed once it had raised its format version then started with the named amount, and had not before.
