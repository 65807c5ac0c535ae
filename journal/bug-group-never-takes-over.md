# A group never took over from a busy projection without one

**Found by** an independent tester, a model.

**Cause.** The first split copies the position of the latest checkpoint, so its condition failed if the running instance committed within each round trip.

**Fix.** After such a conflict, the member appends a pause: a checkpoint event without a position, whose only condition is that no split has committed. The running instance
conflicts with it and waits, so the next split succeeds. If none follows within 10 s, the instance continues. With a round trip of 20 ms, the takeover then took 0.4 s.

A split without a condition was rejected: earlier releases would take its outdated position for the start, and handle events twice. They refuse a pause as invalid data instead.
The split's append repeats the last position, so that their members never read the pause.

**Test.** `TestGroupTakesOverFromABusyProjectionWithoutAGroup`.

**Cost.** An instance of an earlier release that reads a pause exits with "invalid data". If the member dies between the pause and the split, it keeps doing so until an instance of this release has committed.

**A pause after a released split.** An independent tester (a model) started one member of each release at once. In 8 of 30 groups the pause followed the released member's split, which the limit
cannot tell from a checkpoint, and that member never started again. Repeating the split failed in 14 of 30, since members read back through all splits.
A member now reads again before it pauses (`TestNoPauseFollowsTheSplitOfAnEarlierRelease`). The race remains if a busy instance without a group runs as well, and the released split commits within that round trip
(`TestKnownBugPauseFollowsAConcurrentSplitOfAnEarlierRelease`). Only a condition that also fails on the ungrouped instance's checkpoints notices such a split, and those are the reason for the pause.
