# A former voter's old epoch expelled a running voter

**Found by** an independent tester (a model), review of the voter fixes, who also wrote the fix and its test.

**How it showed.** One voter was drained and kept its disk. Another was drained, emptied and added again. When a third was lost and the first returned, the second left Raft as a replaced process, and the cluster stopped. No data was lost.

**Cause.** Voters drop the epochs of non-members, so a new membership of a node started again at 1. The former voter still sent a higher epoch of the earlier membership.

**Fix.** The epochs of an added member start above its member ID, which follows the log index.

**Test.** `sequencer.TestEpochOfAnEarlierMembershipDoesNotReplaceAVoter`.

**Cost.** Larger epoch numbers in messages; not measured.
