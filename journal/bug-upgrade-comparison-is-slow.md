# An upgrade from the fourth release took ten times the stated downtime

**Found by** an independent tester (a model).

**Cause.** The comparison ran once for each replica set. Each run read the node's whole log, rebuilt its blocks and hashed their rows, and each of two peers did the same.

**Fix.** Replicas first compare a digest of each aligned range. A node reads a range once, sums the hashes of each partition, and answers all sets and peers from memory.
Rows are sent only where a digest differs or is missing, and where the feed still has commits. The request is an ordinary one with `MaxBytes` 1, so the sixth release answers with a row, and the rows are then compared.

**Options.** One run for each peer would still read the log seven times with seven nodes. Digests from the conversion are cheaper, but need a file that outlives an erasure, and miss converted directories.

**Test.** `TestComparisonReadsTheLogOnceForAllReplicaSets` and `TestComparisonFallsBackToRowsIfAPeerSendsNoDigest`.

| Seven nodes on four cores, 300,000 events, one run each | Ready after | Processor time per node |
|---|--:|--:|
| Before | 10.8 s | 5.7 to 6.1 s |
| Now | 3.7 s | 1.8 to 1.9 s |
| From the fifth release, which compares nothing | 3.5 s | 1.5 to 1.8 s |

**Cost.** 8 bytes per partition and range, for a few thousand ranges, until a minute after the last request.
