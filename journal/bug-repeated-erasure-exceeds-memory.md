# A repeated erasure on a promoted standby exceeded the memory

**Found by:** an independent tester (a model).

**How it showed.** The report of an erasure that 60,000 erased events with 60 long tags matched took a node of 512 MiB to 1,217.

**Cause.** A copied event may lack its tombstone. The erasure kept a whole tombstone for each erased event up to the fork, until the read reached the real one.

**Fix.** It keeps only positions, in a sparse bitmap of at most 1 MiB, and reads the few events without a tombstone again. If the bitmap fills up, a further read continues from there.
The same case peaks at 312 MiB, of which the standby had 269 before.

**Test.** `TestErasureFindsMoreMissingTombstonesThanItsMemoryHolds`.

**Cost.** One further read through the head for each 65,536 to 4 million erased events before the fork, depending on their density.
