# A leader with a full disk stopped changing the voters

**Found by** an independent tester (a model), as a lead. A developer (a model) reproduced it in a unit test.

**How it showed.** The leader's disk was full, and both followers were drained. Neither drain finished. No data was lost.

**Cause.** A leader with a stalled write only tried to hand over, and only to a voter that stays. There was none, and it promoted no learner that could have become one.

**Attempt.** Continuing the change without a successor added the learners, but they stayed at index 0: they need a new snapshot, which the leader cannot write. Both cases still failed, so it was undone.

**Fix.** Without a voter that stays, it hands over to a caught-up one that is leaving. That one adds the successors, and then hands over to one of them.

**Test.** `sequencer.TestVotersChangeWhileTheLeadersDiskIsFull`, whose two cases that drain both followers failed before. It was not staged on real processes.

**Cost.** One more change of the leader in that case.
