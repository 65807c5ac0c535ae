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

## Keeping the machine responsive

`go test -bench StoreAndApply ./internal/cluster/replica` measured 0.66 µs of serial work per record, mostly the copy
into the log, and 3.6 µs in the parallel phase, mostly in the index (one run, shared 32-core AMD EPYC). At
300,000 records/s the serial part takes a fifth of one core.

The first version had two faults. Both come from the parallel phase being a barrier:

- Lookups read old events from disk inside it, so one cold read of a long history held up every prepare.
  A lookup now tries the log's tail only, and otherwise continues as a background scan.
- It ran every queued lookup. In an overloaded on-sale run the loop was busy for 28 of 31 s, one node
  hedged 7.9 million lookups, and commits stopped. A phase now spends at most about 128 lookups per partition, and
  the machine handles its messages in between. The gain was not isolated: later runs used another rate,
  and the machine's load average was 60 to 90 throughout.

## Tasks instead of a barrier

At 310,000 purchases/s the loop was busy for 8.4 to 9.1 of 10 s, mostly in the parallel phase. Its serial work took 16% of a core.

| Option | Why not |
|---|---|
| A second machine for the log | Lookups would still wait at the barrier. |
| A machine per shard of partitions | The fence, the checkpoint and transfers need one view of all partitions, and each batch of lookups would wake every shard. |
| A lock per index | The loop would block on a descheduled worker, and a suspended task would deadlock the simulator. |

None of these was built. Chosen (7b45510): the machine keeps all protocol state, and lends an index to a background
task. The few other users of an index queue behind that task.

The loop fell to 4.6 to 5.4 of 10 s. **By itself that did not lower the latency**, against the guess in
[storage-performance.md](storage-performance.md). An execution trace showed why: about 100 runnable threads on 32 cores,
goroutines descheduled for 10 to 30 ms, and stop-the-world pauses of 3 to 12 ms. After the heap was mapped in huge pages,
a one-second trace at the same rate gave:

| ms | p50 | p90 | p99 |
|---|--:|--:|--:|
| The loop runs without a pause | 0.03 | 0.17 | 1.5 |
| A task waits for a core | 0.06 | 0.57 | 2.1 |
| A log write waits for a core | 0.11 | 0.47 | 2.0 |
| `pwrite` | 0.32 | 1.1 | 4.0 |
| `fdatasync` | 0.42 | 1.3 | 3.9 |

Applying a partition's commits only every 8 ms, unless a lookup waits, saved nothing in two pairs of runs (storage took
7.8 and 8.0 CPU-seconds in 5 s without it, 8.3 and 9.4 with it). It was not committed.

Of the server CPU of an idle append, the replicas' loops now take 4.5% and their log writes 9%. Wakeups and the
runtime's monitor thread take most of the rest, and the total was still 8.5 ms.
