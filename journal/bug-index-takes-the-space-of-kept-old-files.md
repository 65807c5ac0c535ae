# Open: a node that keeps its old files can fill its disk in the upgrade

**Found by:** an independent tester (a model), on a small tmpfs.

**Cause of both cases.** The estimate of `conversion/space.go` leaves the space of the old files to the index. A node whose converted log lacks anything keeps those files, and builds its index beside them.
More free space ends both, and nothing is lost.

## A far-lagging node

**Symptom.** A node that had missed 150 MiB named 356 MiB, got 526, and stayed "catching up": old files 319, index 242, log 203, free 41 MiB.
The index pauses only on a full disk, so it has taken the space of the missing data by then. The [earlier fix](bug-named-free-space-is-too-little.md) covers a lag of about 64 MiB.

**Test.** `TestKnownBugIndexOfALaggingNodeTakesTheSpaceOfItsMissingData`.

**Not fixed.** Pausing the index until the log is complete is one line. But a node with one damaged record and ample space would then serve no lookup while its peers are absent, or for good if they lack that record too.
An exact fix removes the index once the disk is full and the log is incomplete. That was not tried.

## A single node with a damaged record

**Symptom.** The node named 355 MiB, got 375, filled its disk, and refused all reads and appends. Its old files (321 MiB) stay for good, and its index takes 375 MiB. With 600 MiB more, it served both.

**Test.** `TestKnownBugDamagedSingleNodeExceedsTheSpaceThatItHasNamed`.

**Not fixed.** The damage is known before `replaceDirectory`, which could still refuse and name the larger amount. That needs an upper bound of the index's size, which the conversion does not have.
