# A node whose disk filled before it had caught up reclaimed no space

**Found by** an independent tester (a model), in the review of [the fix that caused it](bug-truncated-segment-is-compacted.md). No release has it.

**How it showed.** One of three nodes restarted on an empty disk, which filled during its catch-up. Added nodes took 9 of its 16 partitions.
It freed nothing, and was neither ready nor accepting appends 180 s later (3 of 3 runs). Before that fix it recovered in about a minute.

**Cause.** Compaction, and the sweep that follows it, waited for the catch-up. The catch-up waited for free space.

**Fix.** A full disk ends that wait of the compaction.

**Test.** `replica.TestFullDiskIsSweptBeforeTheNodeHasCaughtUp`. The real node was ready after 57 to 67 s (3 of 3 runs).

**Cost.** A node whose disk has been full may compact a segment that was truncated beyond its checkpoint. An intact file that is put back is then [used after a restart](bug-truncated-segment-is-compacted.md#second-fix-compare-before-deleting).
