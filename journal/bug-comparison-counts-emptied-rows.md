# The upgrade's comparison took emptied rows for a difference

**Found by:** a new test of the comparison's turns, in which one comparison started 4 s late.

**Symptom.** A node never finished its comparison with a peer from which other partitions had moved away. With two such peers it would stop as divergent.

**Cause.** Reclaiming narrows a block to the remaining partitions and empties the other rows, but the spans still list them. A peer sends such a block as it is, with those commits.

**Fix.** Both summaries have only the rows that the compared partitions store.

**Test.** `TestComparisonsTakeTurnsWithinMaxPiecesAhead`.
