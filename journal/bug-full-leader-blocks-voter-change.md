# A leader with a full disk stops changing the voters (open)

**Found by** an independent tester (a model), as a lead. A developer (a model) reproduced it in a unit test.

**How it showed.** The leader's disk was full, and both followers were drained. Neither drain finished. No data was lost.

**Cause.** A leader with a stalled write only tried to hand over, and only to a voter that stays. There was none, and it promoted no learner that could have become one.

**Attempt.** Continuing the change without a successor added the learners, but they stayed at index 0: they need a new snapshot, which the leader cannot write. Both cases still failed, so it was undone.
Left to try: hand over to a voter that is leaving.

**Test.** `sequencer.TestVotersChangeWhileTheLeadersDiskIsFull` is expected to fail in its two cases that drain both followers. It was not staged on real processes.
