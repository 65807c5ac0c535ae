# A flush that kept failing held up the other partitions

**Found by** the developers, by reading [the fix for large appends](bug-large-appends-stop-reads.md), which caused it. No release has it.

**How it showed.** Only in a test. Once a partition whose flushes failed had 4 MiB of large records to apply, no partition of its node applied a later commit.

**Cause.** The partitions stay close to the slowest one, which cannot advance while its memtables are full.

**Fix.** A partition is ignored from a failed flush until one succeeds, like one that waits for a peer. The pause of 200 ms after a failed flush still applies to the whole node; it only slows the others.

**Test.** `TestPartitionWhoseFlushFailsDoesNotHoldUpTheOthers`.

**Cost.** That partition parses those records again when it resumes.
