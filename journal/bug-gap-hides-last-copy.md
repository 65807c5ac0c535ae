# The gap of one partition hid the last copy of another's append

**Found by** a developer (a model), in a seed of the simulator that an unrelated change had altered.

**How it showed.** Three partitions stopped for ever on all three replicas, with `need records that no reachable replica has`. The append that they waited for was on a running node's disk.

**Cause.** Nodes a and b had acknowledged the append, and b then lost its disk. Node a was behind in the feed, and b and c had applied later commits of another partition of its group, so the feed had trimmed those.
A gap makes a whole group copy, and drops its queue of commits. No peer could supply that copy, since both waited for the append. A group with a gap was split only by replica set.

**Fix.** Once such a copy fails, the partitions that the feed has not trimmed become a group of their own, and poll the feed again.

**Test.** `TestGapOfOnePartitionDoesNotHideTheLastCopyOfAnother`.

**Cost.** A node that reaches no peer during a copy may have a few more groups, until they merge.
