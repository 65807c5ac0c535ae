# Open: long checks and full disks

**Found by** the developers; see [extreme-inputs.md](extreme-inputs.md) and [simulation.md](simulation.md). None loses data or answers wrongly. No fix was built.

| Stall | Cause | What a fix needs | Expected failure |
|---|---|---|---|
| An append whose checks take over 15 s is `unavailable` each time | The gateway must answer before the Go client gives up on it after 20 s, and a resend starts the checks again | Totals that outlast a call, or replies that report progress | `gateway.TestAppendIsNotRefusedWhileItsChecksAdvance` |
| Reads stop if every replica has a full disk and lacks more than 8 MiB of records | A replica serves only what it has stored | Reads that combine replicas | `replica.TestFullReplicasThatEachMissedMoreThanTheReserveAnswerReads` |

A move that waits behind a dead successor is no bug. Its partition has no quorum, and the outgoing replica may hold one of two copies of a record. It continues
when a replica returns or the successor is drained, as `TestOutgoingReplicaKeepsTheSecondCopyWhileItsSuccessorIsDead` asserts.
