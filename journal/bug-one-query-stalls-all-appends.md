# One valid query stalls all appends

**Found by** an independent tester, a model, on three nodes with default settings.

**Symptom.** A read with 256 items of 256 types failed, and appends of other clients failed for 33 s more. A count, read or append with 1,024
items on one busy tag stalled them for 1 to 3 s.

**Cause.** The storage state machine searched the memtables itself. Each distinct item followed the whole chain of its tag, and compared each
posting with each type. The lists that it then kept, one per item, also counted toward the backlog at which a node refuses appends. The lane
repeated the late request on the other replicas, which stalled too. A flush followed the same chain once for each cached total.

**Fix.** [The state machine does a bounded part of each lookup](bounded-lookups.md), and all items of a tag share one list. The lane treats a query
with over 128 names as long, so it is repeated only if its replica is silent or takes a second. It also merged the types of a read in quadratic
time, and reads without the index compared each event with each type.

**Tests.** `TestOwnerLeavesLongChainsToTheReader`, `TestShortRunDeclinesOnlyTheExpensiveTotalsBeyondItsWork`,
`TestReadersKeepTheirSnapshotWhileMemtablesGrowAndAreFlushed`, `TestExpensiveSearchContinuesInTheLongQueue`, and `lane/large_queries_test.go`.

**Wrong guess.** The shortcut for the last events of a tag looked redundant beside the lists. Without it, such a scan took 8.7 µs instead of 0.6.

**Cost.** See the design's file.
