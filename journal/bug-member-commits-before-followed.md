# A chain member committed before the member that it follows

**Found by:** independent tester (a model), record of requests.

**How it showed.** While another chain held a lock of member 1, member 2 with `follows: 1` committed first, in 10 of 10 pairs.

**Cause.** The gateway submitted a follower as soon as its predecessor was submitted. The leader does not know the link, so a `wait` or `retry` verdict moved only the predecessor.

**Fix.** A follower of a member with events is submitted when that member has finished. `Decide` only follows checks, which write nothing and never wait for a lock, and those keep the earlier rule.

**Test.** `TestMemberIsSubmittedAfterTheVerdictOfTheMemberThatItFollows`.

**Cost.** One round trip to the leader for such a follower; none in `Decide`.
