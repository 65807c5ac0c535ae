# Open: long checks and full disks

**Found by** the developers; see [extreme-inputs.md](extreme-inputs.md) and [simulation.md](simulation.md). None loses data or answers wrongly. No fix was built for the second.

| Stall | Cause | What a fix needs | Expected failure |
|---|---|---|---|
| An append whose checks take over 15 s is `unavailable` each time | The gateway must answer before the Go client gives up on it after 20 s, and a resend starts the checks again | Totals that outlast a call, or replies that report progress | `gateway.TestAppendIsNotRefusedWhileItsChecksAdvance` |
| Reads stop if every replica has a full disk and lacks more than 8 MiB of records | A replica serves only what it has stored | Reads that combine replicas | `replica.TestFullReplicasThatEachMissedMoreThanTheReserveAnswerReads` |

**An attempt at the long checks.** One node with `GOMAXPROCS=4` on a loaded machine held 32,768 events with the same 64 tags. An append of 4,096 more, with 1,024 limits of two
of those tags, was `unavailable` after 15.3 s, and so was its resend. The attempt removed `maxRenewalCount`, so that an append is renewed for as long as its checks advance. One run each:

| Caller | Without `maxRenewalCount` |
|---|---|
| HTTP | Committed after 70 s |
| Go client | `outcome_unknown` after 20 s: "the gateway stopped responding" |

The expected failure then no longer occurs, but the change was not kept. The Go client still cannot append, a definite refusal becomes an unknown outcome, and the client cancels the
stream with all its other calls. Released clients have the same timeout, so a reply that reports progress would help only new ones.

Keeping the totals for a resend was not built. The resend may reach another lane or node, and a kept total that is wrong, as after a forced recovery that reuses positions,
would let an append exceed its limit. That is worse than the refusal.

A move that waits behind a dead successor is no bug. Its partition has no quorum, and the outgoing replica may hold one of two copies of a record. It continues
when a replica returns or the successor is drained, as `TestOutgoingReplicaKeepsTheSecondCopyWhileItsSuccessorIsDead` asserts.
