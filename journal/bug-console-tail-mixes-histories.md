# The console's live tail mixed two histories

**Found by** an independent tester (a model), operator tools.

**Symptom.** Another cluster took over the address while the tail was open. The tail kept three events that no longer existed, and never showed the new ones at their positions.

**Cause.** The console sent every position with the cluster ID of the latest response, whichever cluster it had come from.

**Fix.** A page keeps its cluster ID. The tail starts again when that is outdated, and `Newer` and `Older` show the server's refusal.
The review found that an opened row still stayed; it is now removed too.

**Test.** "the live tail starts again when another cluster takes over the address" in the browser tests.

**Cost.** None.
