# A repaired bad sector of a compacted segment kept its neighbours unreadable

**Found by** an independent tester (a model), review of the fixes of bad sectors.

**How it showed.** After the repair the node was healthy. Each read of the log then failed on it with `EIO`, and made it not ready for about a second, without end.

**Cause.** The page cache fails a whole folio. Only `.frames` files repeated such a read with `O_DIRECT`. The scrub reads with `O_DIRECT`, found the folio's other records intact, and repaired none.

**Fix.** Every segment file repeats the read, also that of a compacted file's table.

**Test.** `TestFailedCachedReadOfACompactedSegmentIsRepeatedOnTheDevice`.

**Cost.** None without a device error.
