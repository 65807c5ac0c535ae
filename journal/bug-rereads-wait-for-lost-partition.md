# Reads of a contended tag waited for a lost partition

**Found by** an independent tester (a model), reads and the index.

**How it showed.** One partition had no running replica, and three callers read a contended show together with a tag on it. Readers of the show alone got 82 answers and 40 refusals in 20 s, and waited for up to 3 s.

**Cause.** Reads of a contended item's whole history take turns. A turn ends with its first read, which waited for the lost partition until its timeout.

**Fix.** A read that may need a partition whose replicas are all marked down takes no turn. The case then had 1,222 answers and no refusal, the slowest after 0.07 s.

**Test.** `gateway.TestReadThatNeedsALostPartitionTakesNoTurn`.

**Cost.** Those reads are not paced. A turn can still last 3 s before the replicas are marked down, or if they run but cannot answer.
