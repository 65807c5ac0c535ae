# Open: full disks

**Found by** the developers; see [extreme-inputs.md](extreme-inputs.md) and [simulation.md](simulation.md). It neither loses data nor answers wrongly. No fix was built. The [long checks](bug-long-checks-are-refused.md) are fixed.

| Stall | Cause | What a fix needs | Expected failure |
|---|---|---|---|
| Reads stop if every replica has a full disk and lacks more than 8 MiB of records | A replica serves only what it has stored | Reads that combine replicas | `replica.TestFullReplicasThatEachMissedMoreThanTheReserveAnswerReads` |

A move that waits behind a dead successor is no bug. Its partition has no quorum, and the outgoing replica may hold one of two copies of a record. It continues
when a replica returns or the successor is drained, as `TestOutgoingReplicaKeepsTheSecondCopyWhileItsSuccessorIsDead` asserts.
