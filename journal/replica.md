# Replica

## Fences while a partition is stuck

A fence says that an attempt either committed at or before some position or never will. A replica may drop
the record only if it has seen the commits of all its partitions up to there.

| Option | Why not |
|---|---|
| Drop when the slowest partition has applied that position | One stuck partition makes the prepared table grow with the traffic of all others. |
| At each fence, parse the records and keep those of lagging partitions | Hashing every tag is serial work, and it keeps records that never committed. |
| One feed poll per partition | 64 times the messages, and still no common position for the fence. |

Chosen: one main poll for all partitions that never waits. A partition that cannot queue a frame still
looks up its commits and retains the records that this node acknowledged. It also leaves the ready set, so
no further acknowledgment counts and the retained list stops growing. A second poll lists the feed again
once the partition has room. The checkpoint names retained records by address, so a stuck partition does
not lengthen the replay or hold up compaction.

## Applying before the fsync

A commit is applied and served as soon as it arrives. The applied positions are logged every 50 ms, and
only then reported as durable. Logging them with each frame would cost one more fsync and one more 4 KiB
block per append at low rates, for a fact that the sequencer keeps anyway.

## Rebuilding a damaged index

The sequencer may have trimmed its feed on this replica's report, so even a damaged index can be the last
one that lists some commit. A running replica therefore destroys it only after a peer has confirmed a
durable position at least as high, and serves copies from its intact parts until then.
