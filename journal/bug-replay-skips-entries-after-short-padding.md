# Replay skipped entries after short padding

**Found by** an independent tester (a model), storage.

**How it showed.** After SIGTERM and a start of three nodes, without any disk fault, no node became ready: 63 of 64
partitions needed "records that no reachable replica has", and 10,000 acknowledged appends were unreadable.

**Cause.** A write that ends 1 to 8 bytes before a block boundary has padding shorter than an entry header. `scanEntries` read
that padding and the start of the next entry as a damaged header, and followed its length if a valid entry lay there.
It skipped all records and applied batches between, and the sequencer had trimmed their commits. All four releases have this code.

**Fix.** Behind invalid bytes the scan tries every candidate in ascending order: each block boundary, and each end that a damaged header names.
Testing for padding first would not have been enough, since a flipped bit in a length skips entries in the same way.
Replay now also accounts for every byte: it logs ranges that are neither entries nor padding, and each partition that ends before the position
that its batches name. Applied batches behind such a gap are no longer garbage, so that compaction keeps the positions of their records.

Frames, patches, checkpoints and index runs follow no length that a checksum has not covered.

**Tests.** `TestShortPaddingIsNotReadAsHeader` (67 to 2,208 of 6,002 entries without the fix), `TestShortPaddingOfDataFormat4IsReplayed` (a file that 76334a0 wrote) and
`TestDamagedLengthSkipsNoLaterWriteAndIsReported` fail without the fix. `TestWritesThatEndAroundBlockBoundariesAreReplayed` and
`TestFullRestartsReplayEntriesThatEndAroundBlockBoundaries`, on one and three nodes, cover the sizes around a boundary; their seeds do not hit the old bug.

**Cost.** No format changes. Speed was not measured.
