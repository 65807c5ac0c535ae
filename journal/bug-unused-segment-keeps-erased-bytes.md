# An older file beside the current one kept erased bytes

**Found by** an independent tester (a model). The sixth release has it too.

**Symptom.** An operator copied compacted files from before an erasure into `log/`, beside intact ones. They were never served, but stayed for good, while the node was healthy and had no pending erasure.

**Cause.** Only the next rewrite of a segment removes its unused files, and the purge had already passed that segment.

**Fix.** A start repeats the purge from the first segment that has an unused file. Deleting the file at the start was rejected: it may be the only intact copy, which only the purge's check of all references excludes.

**Test.** `TestOlderFilesBesideTheCurrentOnesKeepNoErasedBytes`. The tester's script passes on a real node.

**Cost.** A crash between a rewrite and the removal of its source also repeats the purge from that segment. Not timed.

**What remains.** A file that returns after peers have repaired its loss may count as foreign, and is then only named in a warning (`TestKnownBugFileThatReturnsAfterItsRepairFromPeersKeepsErasedBytes`).
The checkpoint no longer tells it from a file of a rolled-back history, which may be the only copy of commits, so no purge removes it. Keeping the bases of repaired segments in the checkpoint would; that was not built.
