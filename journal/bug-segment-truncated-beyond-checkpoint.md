# A segment that was truncated beyond the checkpoint and put back needed a restart

**Found by** an independent tester (a model) of [the fix for returned segments](bug-returned-segment-needs-restart.md).

**How it showed.** A single node stopped, lost the last quarter of its newest segment, and got the intact file back 4 s after its start.
It was not ready 15 s later, and reads were `unavailable` (3 of 3 runs). After a restart all 2,000 queried events were readable.

**Cause.** The log noticed growth only if the file was absent at the start, or smaller than the checkpoint states. The checkpoint does not cover later writes.

**Fix.** No append extends a file that existed at the start, so any such file becomes suspect when it grows, unless this process has compacted it.

**Test.** `TestSegmentTruncatedBeyondTheCheckpointIsUsedOnceItIsPutBack`. The real node was ready within 5 s (3 of 3 runs).
