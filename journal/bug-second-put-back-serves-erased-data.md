# A segment that was put back after an earlier repair served erased data

**Found by** an independent tester (a model). The sixth release has it too.

**Symptom.** A single node was repaired from an old copy of a segment, and two customers were erased. The file was lost again, and the operator put back a newer copy. The healthy node then served the erased events.

**Cause.** A start repeated the erasures only for a file whose generation was below that in the checkpoint. A generation was its source's plus one, so the first repair restarted the count, and the newer copy (8) passed for a rewrite of the lost file (4).

| Option | Verdict |
|---|---|
| Distrust every file but the listed one | Not built: a crash after any rewrite would read the whole log for tombstones |
| Keep the highest generation in the checkpoint, and continue above it | Not built: it needs cluster version 7, and knows nothing of the copies that the sixth release has written |
| Start a rewrite's generation at the durable checkpoint's `logEnd` | Chosen. Each start skips addresses, so a generation near `logEnd` is from the checkpoint's process or a later one. No name changes its layout |

**Fix.** A start trusts the listed file, and a higher generation within eight segments of `logEnd`. It repeats the erasures for any other, so also for a higher count of the sixth release.
A process edits nothing before its first checkpoint, or a crash would leave a half-erased copy that the previous checkpoint trusts.
Of two files with one generation, the content hash tells the listed one from cluster version 7, and the size before.

**What remains.** Both take two repairs of one segment, and the first under the sixth release. A copy that the sixth release has already accepted stays in use. Until a checkpoint of cluster version 7, a copy with the generation and the exact size of the lost file passes for it:
the checkpoint has nothing else about that file. The upgrade step in the changelog, deleting the checkpoint, covers the first.

**Tests.** `TestCopyFromBeforeAnEarlierRepairServesNoErasedEvent`, `TestCheckpointTrustsOnlyItsFileAndLaterRewrites`, `TestRevertedSegmentIsNotEditedBeforeACheckpointListsIt`. The tester's script passes on a real node.

**Cost.** Not timed. A node that has tombstones reads its whole log at a start if the sixth release has rewritten a segment after its last checkpoint (once, at the upgrade), if a rewrite that preceded a crash took longer than 512 MiB of appends,
or if, below cluster version 7, a compacted file is truncated. It serves no event until the repair of that file. A checkpoint of version 7 has up to 10 bytes more per segment.
