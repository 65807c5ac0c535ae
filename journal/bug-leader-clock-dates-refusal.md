# One clock dated a final refusal

## Problem

A call with an outdated token continues if it is younger than the fence of its key. The leader alone measured that age. If its monotonic clock gained 1.5 s, a call
that had begun 1 s before the refusal continued and committed. The review of [proof 5](impossibility-proofs.md#5-the-start-of-a-call-is-not-observable) found that no proof covered this clock.

## Options

| Option | Result |
|---|---|
| Correct the leader's clock when it leaves the median, as for timestamps | Not exact: a gain below the threshold, or after the last reading, passes |
| The least age at a majority | Exact, but with five voters it needs two followers' clocks where one suffices |
| Each follower reports the age of the fence | Needs a query per fenced request |
| **The lesser of the leader's age and the greatest age at a follower** | Chosen |

Each acknowledgment has the follower's clock, the time by which it had the entries, and the nonce of its process, since a restart changes the clock's origin. The leader keeps one sample per follower
and entry with fences. Both of a follower's readings lie between the refusal and the reply, so a correct follower measures a lower bound. If the leader's clock is wrong, all followers' are correct.
If a follower's is wrong, the leader's bounds the result. A clock that stops is outvoted by another follower, unless it is the leader's, which only ends calls.

## Costs

- The age is shorter by the way of the entry to a follower and of an acknowledgment back. A call that starts in another process within the network's jitter after a refusal is ended more often. It asks three times.
- A new leader dates all earlier fences from its first acknowledgments. A call that spans the change and meets such a fence ends as `unavailable`.
- An only voter has no second clock. The guarantees assume three.

**Test.** `sequencer.TestOneVotersClockCannotAdmitAnEarlierCall`. Its two cases in which the leader gains failed before.
