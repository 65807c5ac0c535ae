# An erasure filled the disk with its own relocations, and never ended

**Found by** a tester (a model), on a real node without any fault. The sixth release has it too.

**Symptom.** A node with 200 MiB free erased 15% of 250 MiB of compressible events. Free space fell to 64 MiB and stayed there, with 59,529 pending erasures and all appends refused, also after a restart.

**Cause.** A round relocates grown blocks until space is short, and [relies on the purge](bug-full-disk-stops-erasure.md) to free their originals. The purge goes in address order.
An earlier segment had a refused row whose removal makes a chunk grow, so the purge needed a relocation too, and never reached the originals.

| Option | Verdict |
|---|---|
| A lower threshold for the purge than for the round | Not built: it takes the space that a rewrite needs, and no margin suffices for every block |
| Let the sweep inspect the later segments | Not built: it skips a segment with less than a quarter of garbage |
| After such a refusal, the purge first removes from all its segments what needs no relocation | Chosen. Only the ordinary pass advances `purgedEnd`, so an erasure ends on the same condition as before |

**Test.** `TestPurgeTakesTheSpaceForItsRelocationFromLaterSegments`. The tester's script now ends in 20 to 24 s, in four runs with 140 to 220 MiB free.
The tests of the block store and the simulator also passed with a build in which every purge takes the new pass first.

**Cost.** After a refused relocation, the purge reads its remaining segments twice. The node still refuses appends while it has less than 128 MiB free, which took at least 4 s in those runs.
