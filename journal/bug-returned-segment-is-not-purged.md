# A segment that was put back kept the data of a refused append

**Found by:** an independent tester (a model).

**Symptom.** An erasure without matching events purged a refused append. After an older copy of its segment was put back, the data stayed, even through a repeated erasure.

**Cause.** A start looked for reverted segments only if the node had applied a tombstone, so it kept the address below which everything counts as purged. A running node that adopts a returned file did the same.

**Fix.** Both lower that address, and forget the finished purge, which starts a new round. A node that is already in that state cannot tell: its checkpoint lists the old file. Deleting the stopped node's `checkpoint` makes it purge everything again.

**Test.** `TestPurgeIsRepeatedForASegmentThatIsPutBack`.
