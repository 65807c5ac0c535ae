# A segment that was put back during a search of the log needed a restart

**Found by** an independent tester (a model), in the review of [a fix for returned segments](bug-segment-truncated-beyond-checkpoint.md).

**How it showed.** A single node lacked a segment that 24 others followed. It got the file back 2 or 3 s after its status had reported the missing records,
and was not ready 60 s later (2 of 2 runs). A file that returned after 9 s or more was used (3 of 3 runs).

**Cause.** The running search had passed the segment's address. Its end then marked the partitions as searched, which undid the reset for the returned file.

**Fix.** A file that is removed, truncated or put back cancels the search, so that the next one starts at the first segment.

**Test.** `TestSegmentThatIsPutBackBehindARunningSearchIsUsed`. The real node became ready without a restart (3 of 3 runs).

**Cost.** Each such change repeats the part of the search that had run.
