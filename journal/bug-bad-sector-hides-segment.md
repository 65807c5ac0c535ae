# One bad sector hid a whole segment, and the status was healthy in between

**Found by** an independent tester (a model), core.

**How it showed.** One block of a segment from before a restart gave `EIO`. The status was healthy for up to 10 s at a time with nothing repaired, so the next node got its sector.
Acknowledged events then stayed unreadable in 3 of 3 runs. On one node the repair took 169 to 321 s, and rebuilt every partition.

**Cause.** The status forgot a failed read after 2 s, but the scrub returned after 16 s. A restart leaves a segment without a footer, and the scan for its frames failed as a whole.

**Fix.**

- The scan passes over an unreadable block and notes the frames that it could not locate (`recordlog/unreadable.go`). A read of those tries the block again, and returns its error or repeats the scan.
  A block at the file's end is therefore not the end of the segment. A compaction refuses such a file, and the search of the node's own log continues behind the block.
- A failed read through the page cache is repeated with `O_DIRECT`, in case the cache has failed a larger range.
- The problem stays in the status, and the node is not ready, until the read succeeds or counts as damage. Every second step of the scrub goes to those reads, and a lookup's failed read of an event moves the scrub to it.

**Tests.** `TestUnreadableBlockFailsOnlyItsEntriesUntilItIsReadableAgain`, `TestCompactionRefusesASegmentWithUnlocatedFrames`, `TestNodeIsNotHealthyBetweenTwoAttemptsOfAnUnreadableFile`, `TestDeviceErrorOfALookupMovesTheScrubToItsRecord`.
The tester's case passes (one run): 18 records were patched, no partition was rebuilt, and the two timed repairs took 84 and 87 s. With a bad sector in an index run, the status is degraded without a break.

**Cost.** One transient `EIO` makes a node not ready until the scrub's next attempt. A sector is still unknown until a read meets it, and a repair still scans a segment without a footer on the replica's loop.
