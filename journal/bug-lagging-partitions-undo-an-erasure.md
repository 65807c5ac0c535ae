# Partitions that lagged or left during an erasure kept erased data

**Found by** a developer (a model), in an audit of the block store's jobs after [the relocation's bug](bug-move-during-relocation-keeps-erased-data.md). The tests' simulated nodes show the three bugs below. None was reproduced on real processes.

## A lagging group made the others serve erased events

**Symptom.** A node with a stalled group returned erased events of its other partitions with their data, and had no pending erasure.

**Cause.** A round relocates a block whose chunk grows, and relies on the purge to remove the old one, which the index still locates. The stalled group still had that block prepared, and applied it while the purge waited.
The purge then kept it, and the targets left the mask. That lasted until the group reached the tombstones, which it no longer retained, or until a later purge if it left first.

| Option | Verdict |
|---|---|
| Verify after the purge that each grown block is gone | Not built: it reads files in the machine's step, and misses a block that a repair has superseded |
| Repeat the targets of a grown block that is still prepared | Not built: it misses the same |
| A group that applies the position of an active target queues it for the next round | Chosen. Only a prepared block can gain a reference, and the purge ends only once none of its blocks is prepared |

**Test.** `TestGrownBlockThatALaggingGroupAppliesAfterItsRelocationServesNoErasedEvent`. Its first version passed without the fix, because one stale locator makes a read refresh all the others. It now reads each event alone.

**Cost.** One comparison per batch of commits, and a further round if a copy passes a target during one. Not timed.

## A canceled learner kept erased bytes

**Cause.** A learner can copy an event after the node's round, from a peer that had not applied the tombstone. Its own tombstone would repeat the round, unless the move is canceled before. The bytes were never served, and stayed until a quiet node purged them by itself.

**Fix.** A partition that leaves before the latest tombstone causes a round. Resetting the purged version instead fails in a cluster whose tombstones were all imported, and a running round would overwrite it.

**Test.** `TestLearnerThatLeavesBeforeATombstoneKeepsNoErasedBytes`.

**Cost.** In a store with tombstones, a canceled move makes its learner read the whole log at once, with `pending_erasures` 1. The next erasure did that before.

## A partition that left kept entries in the index

**Cause.** Only a dropped index voids a step of the reindexer, and an empty one was not dropped. The entries were right, but stayed in memory until the next map.

**Test.** `TestPartitionThatLeavesDuringItsFirstReindexStepKeepsNoEntries`.

## What the audit cleared

| Job | Why a partition may leave or return between its steps |
|---|---|
| Repair | It does drop a piece if a partition leaves and returns between two steps. But only an audit ends the suspicion, and that starts another repair (`TestRepairEndsAlthoughAPartitionLeavesAndReturnsBetweenItsSteps`) |
| Sweep, purge, merge | They keep the rows of the durable checkpoint's partitions, and a departure voids their progress. A partition that returns starts a new chain |
| Copy | A group that loses a partition drops its fetch. A peer whose rows are removed during its read fails, since the block no longer covers the partition |
