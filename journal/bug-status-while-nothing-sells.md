# Status was healthy or degraded while every append failed

**Found by** an independent tester (a model).

**Symptom.** In each of these states 24 of 24 purchases failed.

| State | Health before |
|---|---|
| The only node with the gateway role is down | `degraded`, and no problem named gateways |
| That node is drained, which succeeded | `healthy` |
| A single node lacks a segment, or all indexes are being rebuilt | `degraded` |
| All index directories are read-only | `degraded` |
| Every gateway is cut off from the storage nodes, but reaches the leader (a later find) | `degraded` |
| A promotion has made the source read-only | `healthy`, with "No problems" |

**Cause.** Neither status nor the check of a drain counted gateways. A partition counted as available if a majority acknowledged writes, although an append also needs one replica that looks up its key, and although a replica with full memtables refuses every block.

**Options.** Removing a replica without an index from `Writable` needs no new field, but reports an outage while one complete index serves all appends. Full memtables alone are ordinary overload, so they count only beside failing disk operations.

**Fix.** Health is `unavailable` if no gateway answers and reaches the leader and the storage nodes, or if no replica of a partition answers lookups. A replica with full memtables and disk errors is not writable. One gateway is not `redundant`, and the drain of the last is refused.
That check is not part of applying the log entry, whose result must not differ between releases. A read-only source has a problem with the remedies. Its health [followed later](bug-read-only-source-is-healthy.md).

**Open.** A gateway learns of a cut from seven rounds of probes, which only health checks send, and it counts half of the running replicas of any one partition as enough.
So status says `degraded` at first, and for good with a replica down and a second cut off, or with only some partitions cut off. `TestKnownBugStatusIsDegradedWhileNoGatewayReachesAQuorum` shows both.
I tried the pings of the status itself, which show a cut at once. They time out after 0.8 s, so a tester got `unavailable` on links of 1 s while every append committed, and I undid that.
A stricter probe would make all gateways unready together while one node is down and another is slow, which also ends the reads that one replica can answer.

**Tests.** `TestStatusNamesEachProblem`, `TestClusterWithOneGatewayIsNotRedundant`, `TestDrainOfTheLastGatewayIsRefused`, `TestReportHasTheRefusalsOfBlocksAndLookups`, and assertions in `TestNodeWhoseFlushesFailStopsFetchingMissingBlocks` and `TestSingleNodeWithDamagedColumnsRefusesOnlyWhatNeedsThem`.

**Cost.** A health report has one more set of partitions from cluster version 7. Below it, a node learns only of its own missing index, so a cluster of several nodes stays `degraded` during a rebuild.
