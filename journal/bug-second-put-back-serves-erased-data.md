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
Of two files with one generation, the content hash tells the listed one. A checkpoint of cluster version 6 has no field for it, and stores it as a negative count of losses, which the sixth release ignores.
A real node went back to that release and forward again without a warning, and then distrusted a file whose name had another hash.

**What remains.** Both take two repairs of one segment, and the first under the sixth release. A copy that the sixth release has already accepted stays in use. At the first start after the upgrade, a copy with the generation and the exact size of the lost file passes for it:
the checkpoint of the sixth release has nothing else about that file. Distrusting all its files would make every upgraded node with tombstones read its whole log before it serves. The upgrade step in the changelog, deleting the checkpoint, covers the first.

**Tests.** `TestCopyFromBeforeAnEarlierRepairServesNoErasedEvent`, `TestCheckpointTrustsOnlyItsFileAndLaterRewrites`, `TestCheckpointOfEachVersionDistrustsACopyWithTheSameGenerationAndSize`, `TestRevertedSegmentIsNotEditedBeforeACheckpointListsIt`. The tester's script passes on a real node.

**Cost.** Not timed. A node that has tombstones reads its whole log at a start if the sixth release has rewritten a segment after its last checkpoint (once, at the upgrade), if a rewrite that preceded a crash took longer than 512 MiB of appends,
or if, below cluster version 7, the checkpoint lists a compacted file as truncated. It serves no event until the repair of that file. A checkpoint has up to 10 bytes more per segment.
