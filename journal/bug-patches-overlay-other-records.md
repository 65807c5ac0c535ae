# Patches could overlay other records

**Found by** independent testers (models), storage, by reading the code.

**How it showed.** The repair of one missing segment wrote 1.8 GB. The two overlays below were shown only by tests.

**Cause.**

- The address of a record in a missing segment resolved to the previous segment. `addPatches` stored its offset modulo 2^32, so the patch could cover an intact record.
- A patch file without its segment was kept, and applied to a new segment with the same base.
- Only the number of a segment's patches was bounded, and each repair rewrites them all.

**Fix.** A repair beyond the segment is refused, so the partition is rebuilt. Each stored patch is verified against its address when it is read, which drops
those that earlier releases misplaced. A start continues above the base of every patch file. The patches of one segment are bounded to 16 MiB.

**Tests.** `TestEntryOfMissingSegmentIsNotPatchedIntoThePreviousOne`, `TestPatchWithTruncatedOffsetIsIgnored`, `TestPatchOfMissingSegmentOverlaysNoNewOne`
and `TestPatchesOfOneSegmentAreBoundedByBytes`.

**Cost.** More than 16 MiB of damaged records in one segment now cause a rebuild. No format changes. Speed was not measured.
