# Extreme legal inputs and full disks

The simulator and `tagstore verify` use small requests. A review sent the largest legal ones to a local
cluster. Times are single runs on a shared machine.

| Request | Before | Change | After |
|---|---|---|---|
| 4,096 events with 64 tags, and 1,024 limits on those tags | Blocked the leader for 4 s, and the resend blocked its successor | The gateway sums a limit's own events, outside any state machine | Commits in 4.6 s, without an election |
| Backward read of 64 items that all match the same 1 MiB events | No result in 40 s: only 15 scans passed the event per page, so every page was empty | Scans skip an event that another one fetched; a page continues until it covers a position | 0.06 s |
| Count of 1,024 items with 256 types, on a node without storage | A 185 MB frame closed the peer connection; `unavailable` | Lookup messages are split | 0.65 s |

Intersections in the conflict window had the same product of guards and events. They now have a budget per
request, after which the gateway checks them on partitions. Lower request limits were not an option,
because the public limits are fixed.

That left 1,024 limits of several tags each, over 4,096 events with 64 tags. The first append has only its own events
to sum; the second must also check the first's.

| Tags per limit | First append | With a bit set of own events per tag | Second append | With that, and timeouts that follow progress |
|--:|--:|--:|---|--:|
| 2 | 1.3 s | 0.5 s | `unavailable` after 4.2 s | 8.0 s |
| 60 | 14 s | 0.2 s | `outcome_unknown` after 20 s | 3.3 s |

A longer timeout alone would hold back the lane's watermark, and so fill the replicas' tables of prepared records. Every
3 s the append therefore takes a new sequence and is stored again, and keeps its checks. After 15 s it is still refused.

## Full disk

Three nodes shared a 600 MB ext4 file system. Filled by their own data, they refused appends and answered
counts, also after a restart. When another program took the 128 MiB reserve too, under load or before a
restart, counts stopped: the sequencer could not write its log. All resumed when space returned.

A reserve that is deleted on `ENOSPC` goes to the other program if that still writes. The sequencer therefore
preallocates its log and the log's next replacement beyond their length, which needs no format change. A unit
test showed a second cause: three full replicas that each missed one record never fetched it. They now delete a
reserve file, and may fetch half its size. Passing that space to a segment by rename would be safer, and was not built.

Checked on loop-mounted ext4, filled with `fallocate` and then zeros, and again before each of three restarts.
Before, no read succeeded after a restart of three full nodes. With the reserves, reads succeeded with one of three
nodes full, with all three, and on a one-node cluster. Appends resumed when space returned.

## Outside the fault model

The data-loss rows of that table in `docs/concepts.md` were run on real processes, with old copies on all nodes
in place of a disk that ignores fsync. One failed. After `recover-sequencer` had lost 20 commits, storage-only nodes
that had kept running skipped the commits that reused those positions, and still acknowledged them: only a
starting replica compared its position with the head. A leader now confirms its head to any poll beyond it, and
the replica stops. A head that passes the old position before the next poll still hides the loss.
