# A truncated segment was compacted, and the intact file that was put back was deleted

**Found by** an independent tester (a model), in the review of [the fix for such segments](bug-segment-truncated-beyond-checkpoint.md).

**How it showed.** A single node was killed, lost the last quarter of its newest segment, and got the intact file back 70 s after its start.
Reads stayed `unavailable`, and the next start deleted that file (3 of 3 runs). Three nodes with the same loss did so too.

**Cause.** No checkpoint reveals a truncation of later writes, so the node compacted the segment although it lacked records.
It then ignored the original, which a start takes for a leftover of the compaction.

**Fix.** The segments that a start replays are compacted only after the node has once held all its records, or [its disk was full](bug-full-disk-awaits-its-own-catch-up.md).
Earlier segments do not wait, so a sweep after a further start is not covered. That case was not reproduced.

**Test.** `TestSegmentTruncatedBeyondTheCheckpointIsNotCompacted`. On the real node all events were readable, also after a restart (3 of 3 runs).

**Cost.** A restarted node compacts no new segment until it has caught up. While one of its partitions is lost, that garbage stays until the disk is full.
