# A write hid the truncation of the active segment, and nothing missed a patch file

**Found by** the developer (a model) of [the comparison of sizes](bug-truncated-older-segment-is-healthy.md), which left both to the scrub.

**How it showed.** Under load, the active segment of each of three nodes was truncated in turn, each after the previous node was ready. Two never stopped being ready, and 500 events were lost.
With the fix each node noticed within 1.2 s and all 500 remained, also after each node's patch file was deleted (one run each).

**Cause.** The next write extends the file with zeros, so its size is right again. No list had the patch files.

**Fix.** Each write reads back the last non-zero byte of the previous one, which any truncation that loses data removes. A comparison of sizes before the write would miss a truncation between the two calls.
The checkpoint names that byte and the size of each patch file. After either loss the partitions read all their records of that segment, and again once the records that were only prepared have been applied.
A start also reads the flushed records that lie in a gap of the replay.

| Attempt | Result |
|---|---|
| The read before the sync | The median write of one block took 15, 28 and 28% longer, on a loaded machine |
| The read during the sync (kept) | −1, 4 and 6% |
| One direct read per record of the segment | A node that had rebuilt partitions into it was not ready after 40 s. Reads are now combined, also between patches: under 4 s |

**Tests.** `recordlog/losses_test.go`, `replica/suspect_segments_test.go` and `TestBatchCombinesTheReadsBetweenPatches`.

**Cost.** One read of 4 KiB per write of the log, which counts against a disk's limit of operations. The machine was too loaded to measure the effect on throughput.
Three more bytes per segment in the checkpoint, and a checkpoint after each repair, for which readiness waits.
