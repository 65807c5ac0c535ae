# A node without an older segment was ready and healthy

**Found by:** independent tester (a model), record of requests.

**How it showed.** After 600,000 appends, three nodes restarted in turn, each without the segment that held 500 further events. Each was ready and the status was healthy before the next followed. The 500 events were lost.

**Cause.** A start took the directory's listing as the set of segments, and the replay reads only records that no index has flushed. Only the scrub found the rest, at 2,048 records per second from position 0.

**Fix.** The log never removes a segment, so the checkpoint holds their number. If a start finds fewer, each partition compares all its addresses with the remaining files, and repairs the records outside them.
The checkpoint also records an unfinished check. Segments may be newer than the checkpoint, so every start checks the records that were flushed after it, and all records of a partition that was rebuilt after it.
The node is not ready, and the partition is not current, until its check ends.

**Tests.** `TestNodeWithoutAnOldSegmentIsNotReadyUntilItIsRepaired` and the others in `replica/lost_segments_test.go`. The first case now returns all 500 events.

**Cost.** About two bytes in the checkpoint of data format 5. A restart may report a problem during its check, whose duration is not measured. The count missed truncated segments and the upgrade, so [sizes have replaced it](bug-truncated-older-segment-is-healthy.md).

**The first version listed the directory** on a running node. The simulated disk shuffles a listing, which changed the random sequence of every seed, and three scenarios without disk faults then met bugs that are still open:
[plain writers](bug-decide-plain-writers-starve.md), [overload](bug-decide-overload-exceeds-latency-bound.md) and [a deploy](bug-decide-long-fold-blocks-owner.md).
A lookup of each file finds the same losses, and leaves those seeds as they were. It costs one `stat` per segment and second.
