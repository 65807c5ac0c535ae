# Reports that preceded a removal omitted a commit

**Found by** an independent tester (a model), in the review of [the fix](bug-log-of-a-removed-voter-blocks-elections.md) that caused it.

**How it showed.** The leader and a drained voter committed an append and the promotion of a fourth voter. The drained voter was elected while its removal was pending, and the first leader returned with an old disk.
After the removal had committed, the first leader voted for a voter without the append. A voter that had applied the append stopped as divergent.

**Cause.** The drained voter committed its removal with an acknowledgment that the first leader had lost. The first leader then dropped the only report that included the append, and kept reports from before that commit.

**Fix.** A member that has the report of a removed voter requests new reports under a new nonce. It drops that report only once the new ones suffice.

**Test.** `sequencer.TestCommitOfALeaderThatRemovesItselfSurvivesALostDisk`.
On real processes with timed link cuts, an acknowledged append was lost in 4 of 4 runs without the fix, and in 0 of 2 with it.

**Cost.** The removed voter's log stays the floor until enough of the remaining voters have answered again: both others of three.
