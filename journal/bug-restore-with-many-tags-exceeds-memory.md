# A restore or import of events with many tags exceeds `memory` (open)

**Found by** an independent tester (a model), operator's tools.

**How it shows.** 30,000 appends with 64 distinct tags each take three nodes of 256 MiB with 1,024 partitions to over 400 MiB. In the tester's runs they stayed within `memory` with 64 partitions,
with 3 tags, or with 512 MiB.

**Cause.** Known only in part, and not profiled. `WriteAppends` takes no credit, and the tool's window counts bytes and appends, not the partitions that these involve.

**An attempt.** Each tag counted as 256 further bytes of a batch, which left about 500 such appends in flight in place of 8,192. One run each, on an overloaded machine:

| | Peaks before (MiB) | With the attempt | Time before | With the attempt |
|---|---|---|---|---|
| Import | 341, 320, 348 | 255, 280, 225 | 23.2 s | 17.8 s |
| Restore | 425, 443, 377 | 328, 280, 276 | 3.5 s | 17.0 s |

It was undone: the nodes still exceeded `memory`, and the restore took five times as long.

**Test.** `TestBatchHasFewerAppendsIfTheyHaveManyTags` is expected to fail. It shows only the window's part of the cause, and measures no memory.
