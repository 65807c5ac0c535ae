# Delays and leads that were examined without a fix

**Found by** the developers, in earlier runs, and by independent testers (models), by reading the code. None lost data or answered wrongly. The new runs used local processes
on 32 cores with a load average of 130 to 360, so their times are rough.

| Observation | What was run | Result |
|---|---|---|
| [A second election in a rolling restart](graceful-shutdown.md) | 24 restarts with SIGTERM, without load | Explained. Each of the 6 on an emptied directory caused one more election, which [resets the leader's match index](sequencer-recovery.md); the original run had one too. There were 3 further changes of leader. The one that was looked at was a transfer by the leader, as for a slow disk or host |
| [80 s for the last step of `verify` at 128 MiB](fault-campaigns.md) | A read of the whole log, at once and as `verify` does it | Probably `verify` itself, which starts `ReadPages` again for each page and so discards its read-ahead. That took 21 s instead of 6 at 128 MiB (239,000 events), and 18 s instead of 2 at 512 MiB (350,000) |
| [Events 74 s late at a subscriber](runs-one-machine.md) | A subscriber beside an overload of three nodes of two threads, for 24 s, twice | Did not show: at most 461 ms late. The original load takes the whole machine and was not repeated |
| [A stall of the whole cluster](hot-replicas.md) | The same runs | Did not show: the longest pause of the subscriber was 526 ms. The original run needs separate machines |
| [Slow readers beyond `memory`](credit.md#memory) | 400 readers of the whole log on 256 MiB: gRPC and HTTP, small events and those of 1 MB, with and without preallocation | Did not show: 203 to 235 MiB in five runs. [Three other kinds of unread response](bug-unread-responses-exceed-memory.md) did exceed it |
| The cost of `updateLargeBacklog` | A profile of an overloaded node with small appends and a stream of records with 64 tags; one pass over 64 partitions | 1.8% of the processor time. A pass takes 71 µs with 1,024 pending commits each, and 16 ms at the bound of 65,536, at which a partition's acknowledgments no longer count |
| An invalid last lock leaves its set open | Such a set on a `Pipeline` stream | The valid lock was granted after 229 ms, by the resend, and the chain's next request at once. A release or the end of the stream also closes the set |
| A gRPC path without its leading slash | Such a call | It [needs its method's right](bug-unmetered-grpc-requests.md), and gRPC then refuses it as unimplemented |
| A commit batch beyond the peer frame of 128 MiB | Calculated | A batch ends at 768 KiB, [including dependencies](bug-chain-dependencies-memory.md). One more request adds under 20 MB: 4,096 events of 64 tags, 2,048 guards and 65,536 dependencies. Lock operations have bounded messages of their own |
| The sequencer's snapshot has no reserved space | `TestSnapshotWithoutSpaceDelaysNoEntry` | A failed snapshot is repeated, and the log continues in its own reserve. A voter that must install a snapshot on a full disk acknowledges nothing until space returns |

## Not fixed: whole-log reads delay other clients of their gateway

Beside eight such reads, a light client's median rose from 10 ms to 28–49 ms on nodes of two threads. Its p99 was 104 to 185 ms, against 37 to 161 without them. No call failed. The ranges already wait
behind small lookups, but a third of the node's time went to copying their events from the log's tail in partition tasks, outside package `bulk`. Running every such range as a scan gave a median
of 19 to 29 ms against 28 to 32, an equal p99, and 35% fewer pages, in three concurrent pairs of runs. It was not kept. The rest is the competition for two cores, for which Go has no priorities.
No call stalls or fails, so the README lists this as a limit. There is no expected failure, because only a timed test could show it.
