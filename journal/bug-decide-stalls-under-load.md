# Stalls and starvation of Decide (open)

**Found by** the developers and by independent testers (models): see [fault-campaigns.md](fault-campaigns.md), [decision-tail.md](decision-tail.md) and [decider-status.md](decider-status.md).
None of these loses data or gives a wrong answer. Each has a test that is expected to fail.

| Bug | How it shows | Cause | Test |
|---|---|---|---|
| A command is overtaken behind frequent cuts | In the simulator, with 150 callers, two versions, bursts of 4,000 and one command in 12 over a limit, the longest wait was 12 to 18 s, with or without `TrustsPeers` | A route commits about 12 commands per cut and round trip, so a traced command spent 13 s in the backlog. It then needed a lock, rejoined its chain last 26 times, and was overtaken for 5 s | `TestNoCommandIsOvertakenBehindFrequentCutsInABurst` |
| A sale with baskets does not recover from a deploy within 10 s | 1 of 48 seeds of `DeployWithBaskets`; 8 of 8 with 10,000 earlier events | Probably: after a cut, a state without an exact copy is folded from the log, which blocks its process until its other locks are revoked, and that cuts again | `TestSaleWithBasketsAndAHistoryRecoversFromADeploy` |
| With `TrustsPeers`, one command that blocks fails others | It blocked for 8 s, ran 4 times on 3 workers, and 30% of the other commands failed. By default it stays in its process, and 0.4% to 0.9% failed | The origin cannot tell which of its commands in flight blocked two owners, and fails them all | `TestTwoLostOwnersFailAtMostOneCommand` |
| Status forgets a stalled process that reaches no gateway | It disappears after 3 s | A gateway cannot tell it from one that has crashed | `TestStalledMemberThatReachesNoGatewayStaysListed` |

## Priority by age

One attempt was made, at the first bug. While a route had a starving command, it admitted decisions strictly by age, and only as many as commit between two cuts:
that number halved with each cut, and grew with each commit. Two seeds of 20 s each:

| | Longest wait, default | With `TrustsPeers` | Repeated runs |
|---|---|---|---|
| Before | 17 and 18 s | 12 and 18 s | 216,000 to 248,000 |
| By age | 22 and 23 s | 14 and 15 s | 50,000 to 74,000 |

It wasted far less work and answered more commands, but bounded no wait, so it was not kept. The wait follows from the backlog that a route accepts, divided by a rate that the cuts set.
A next attempt should keep commands that will exceed a limit out of the chain, or refuse a burst by its expected wait.

## Seeds

With 48 seeds instead of 2, the progress tests failed 3 times in 768 runs. Beside `DeployWithBaskets`, `Restart` repeated one run and `GatewayMoves` two, where they allow none.
In the first, a slot returned to an owner that had an older state cached. Which seeds fail changes with any change of timing.

## Not reproduced

The 178 commands without an answer at the end of the ten-minute run needed 48 machines. So did the stalls of the hot show in overload and after a slow leader.
