# A node whose disk filled before it had caught up reclaims no space (open again)

**Found by** an independent tester (a model), in the review of [the fix that caused it](bug-truncated-segment-is-compacted.md), and again by the [audit of deleted tests](test-audit-write-path.md).

**How it showed.** One of three nodes restarted on an empty disk, which filled during its catch-up. Added nodes took 9 of its 16 partitions.
It freed nothing, and was neither ready nor accepting appends 180 s later (3 of 3 runs).

**Cause.** Compaction, and the sweep that follows it, waited for the catch-up. The catch-up waited for free space.

**First fix.** A full disk ended that wait, and the real node was ready after 57 to 67 s (3 of 3 runs). The block store has the wait, as `searchFrom`, but not that exception.

**Today.** Placement moves the replicas off a full disk. With four added nodes that had space, the node gave up all 64 partitions, and was ready after 22 s.
With one added node that had space for only 20 to 26, it kept the others, freed nothing, and was not ready 60 to 105 s later (2 of 2 runs). Its status advises freeing space.

**Attempt.** With the first fix, the node was still full after 70 s, on disks of 520 and 565 MiB. The catch-up had left 6 or 7 MiB free, and a rewrite of a 64 MiB segment needs more.
That fix is also no longer safe: a rewrite would drop the spans behind a gap, which may be the last copy of their events.

A fix needs two changes, which were not built. The sweep must remove only the rows of partitions that have left while `searchFrom` holds, and a catch-up must leave the space for one rewrite.

**Test.** `TestKnownBugFullDiskIsNotSweptBeforeTheNodeHasCaughtUp`.
