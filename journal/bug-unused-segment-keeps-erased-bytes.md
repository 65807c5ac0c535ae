# An older file beside the current one kept erased bytes

**Found by** an independent tester (a model). The sixth release has it too.

**Symptom.** An operator copied compacted files from before an erasure into `log/`, beside intact ones. They were never served, but stayed for good, while the node was healthy and had no pending erasure.

**Cause.** Only the next rewrite of a segment removes its unused files, and the purge had already passed that segment.

**Fix.** A start repeats the purge from the first segment that has an unused file. Deleting the file at the start was rejected: it may be the only intact copy, which only the purge's check of all references excludes.

**Test.** `TestOlderFilesBesideTheCurrentOnesKeepNoErasedBytes`. The tester's script passes on a real node.

**Cost.** A crash between a rewrite and the removal of its source also repeats the purge from that segment. Not timed.

## A file that returned after peers had repaired its loss

**Cause.** The checkpoint forgot a missing segment once its repair had ended. The file then counted as one of another history, which no purge removes.

**Fix.** From cluster version 7, the checkpoint keeps those addresses in its list of missing segments, so the next start uses the file, repeats the erasures, and purges it.
Keeping them at version 6 too [was wrong](bug-rollback-serves-erased-data-from-a-repaired-segment.md).

**Test.** `TestFileThatReturnsAfterItsRepairFromPeersKeepsNoErasedBytes`. On three real nodes the bytes stayed before the fix, and went with it.

**Cost.** Up to 10 bytes of the checkpoint per lost segment, for good. The start after such a return reads the whole log.

## What remains

A file that the checkpoint does not know is only named in a warning (`TestKnownBugUnusedFileFromBeforeAWipeKeepsErasedBytes`): one from before a wipe, one that was lost before any checkpoint listed it, or one whose repair ended at cluster version 6 (`TestKnownBugFileThatWasRepairedAtTheSixthVersionKeepsErasedBytes`).
It looks exactly like a file of a rolled-back history. That may be the only copy of acknowledged commits which the voters have lost too, so the node must not delete it.
