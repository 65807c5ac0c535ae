# Small nodes exceeded their memory

**Found by** an independent tester (a model), core.

**How it showed.** Nodes of 160 MiB peaked at 194 MiB in whole-log reads, nodes of 256 MiB at 290 MiB during the repair of appends of 8 MiB, and one of
512 MiB at 540 to 589 MiB in `bench unique`. The Go runtime's limit is soft, so a live heap near it lets each burst pass it.

**Causes,** from heap profiles at the peak. None of these followed `memory` closely enough.

| Use | Measured | Bound now |
|---|---|---|
| A rewrite holds its whole segment | 63 MiB | A segment has an eighth of the storage's memory, from 8 to 64 MiB |
| A copy requests 16 pieces, and each can hold the largest append | 80 MiB of frames, at 256 MiB | One piece ahead per 16 MiB of the storage's memory. The unsynced log gets a third of that memory |
| A page of tiny events is charged 3 MiB, but takes about 10 while it is built | 140 MiB, at 512 MiB | The window of full pages omits the node's fixed memory: 8 pages instead of 14 |
| 1,024 spare blocks keep their capacity | 23 MiB | 1/32 of the storage's memory |

The default of 2 GiB keeps its segments, pieces and pages. Smaller nodes read and copy with less in flight; that cost was not measured.

| Peak in MiB, on a busy machine | 160 | 256 | 512 |
|---|--:|--:|--:|
| Smaller segments | 145 | 235 | 531, 589 |
| Also fewer pieces, on a later block format | 143 | 200 | 536 |
| Also fewer pages and spares | | | 502 |

**Rejected.** A rewrite that streams needs a second copy of its output, because the file starts with its table. A higher charge per page would have
cut the read-ahead of default nodes. A window that follows the latest size of a piece fails when the first large append follows small ones.

**Wrong guess.** The segment's buffer looked like the whole cause. But at 512 MiB the peak came from the benchmark's final read.
