# A chain member committed before the member that it follows

**Found by:** independent tester (a model), record of requests.

**How it showed.** While another chain held a lock of member 1, member 2 with `follows: 1` committed first, in 10 of 10 pairs.

**Cause.** The gateway submitted a follower as soon as its predecessor was submitted. The leader did not know the link, so a `wait` or `retry` verdict moved only the predecessor.

**Fix.** The commit request names the unfinished predecessor, and the leader answers `retry` until that has committed or been refused for good. The first fix only held the follower in the gateway until its predecessor had finished. A reviewing tester (a model) showed that 3,000 such members then took a round trip each and timed out, and that a follower still passed a check.

An independent tester (a model), core, then showed that a failed dependency did not count as refused for good. In a chain of pairs, each round trip settled one pair and resubmitted
the rest, and 2,600 of 3,000 members timed out. The leader now also knows which members fail their dependents. A used key does, unless it is generated, and so the member's own.

**Test.** `TestFollowerOfAMemberWithAFailedDependencyNeedsNoRetry` in the sequencer, `TestMemberNamesTheMemberThatItFollowsUntilThatHasFinished` in the gateway, and `TestRequestIsRetriedUntilItsPredecessorIsDecided` in the sequencer.

**Cost.** One field and one flag in a commit request, in wire version 10. The follower of a member that waits, or is fenced, is submitted again.
