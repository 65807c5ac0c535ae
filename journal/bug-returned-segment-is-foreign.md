# A single node ignored its newest segment when that was put back

**Found by** a developer (a model), with a random test of an only replica: 7 of 2,000 seeds.

**How it showed.** A single node erased events, took 20 further appends, and lost its newest segment. The operator put the file back and restarted it, as the status advised.
The node logged the file as unused, and its partitions stayed `unavailable`. Nothing was lost: without its checkpoint the node used the file.

**Cause.** A purge ends with a checkpoint that lists the active segment, but refers to nothing in it. The audit of the missing segment therefore found no damage, and the next checkpoint omitted its base.
A start takes an unlisted file below `searchFrom` for one from before a rollback. `searchFrom` was the old `replayFrom`, which lies inside that segment, above its base.

**Fix.** A start lowers `searchFrom` to the base of a missing segment that contains it. No purge has passed that segment, so the sixth release may use the file too.
This was first dropped as redundant, since the checkpoint kept the base after its audit. That now [waits for cluster version 7](bug-rollback-serves-erased-data-from-a-repaired-segment.md), and a tester (a model) found the bug again at version 6.

**Test.** `TestMissingSegmentWithOnlySpansAboveTheCheckpointIsUsedOnceItIsPutBack`. The real node failed without the fix, and read all 20 events with it.
`TestPurgesOfADamagedOnlyReplicaLoseNothingThatItsFileRestores` passes 3,200 seeds.

## The sixth release has started without the segment (open)

A tester (a model) found on real nodes that the fix needs a checkpoint that still lists the segment. That release's has dropped it, so the file looks like one from before a rollback, which may have erased data.
No fix was built. Deleting the checkpoint restored all events. **Test.** `TestKnownBugSegmentThatTheSixthReleaseHasMissedIsNotUsed`.

## An old checkpoint hides a relocated span (open)

The other 77 failures had an old copy of the checkpoint. It lists a span whose rows two overlapping relocations have superseded, and a purge has discarded.
The first relocation's span has lost the rows of the second, so the replay takes it for damaged, and lets it count only where the checkpoint has no chain.
The search of the log supplies only whole runs of the old span, and finds no source for one that the relocation has divided.

Reads of those positions are refused, and nothing is purged. Every seed recovered all events once the checkpoint was deleted. This was not run on real processes.

No fix was built. Ignoring a checkpoint that lists an earlier generation would replay the whole log after any crash between a rewrite and its checkpoint, and would drop its state of erasures.

**Test.** `TestKnownBugOldCheckpointHidesARelocatedSpanOfAnOnlyReplica`.
