# Stalls and starvation of Decide (open)

**Found by** the developers and by independent testers (models): see [fault-campaigns.md](fault-campaigns.md), [decision-tail.md](decision-tail.md) and [decider-status.md](decider-status.md).
None of these loses data or gives a wrong answer. Each has a test that is expected to fail. Four others are fixed: [plain writers](bug-decide-plain-writers-starve.md),
[exceeded limits](bug-decide-exceeded-limits-cut-chains.md), [a long fold](bug-decide-long-fold-blocks-owner.md) and [overload](bug-decide-overload-by-default.md).

| Bug | How it shows | Cause | Test |
|---|---|---|---|
| With `TrustsPeers`, one command that blocks fails others | It blocked for 8 s, ran 4 times on 3 workers, and 30% of the other commands failed with `outcome_unknown`. By default it stays in its process, and 0.4% to 0.9% failed | The origin cannot tell which of its commands in flight blocked two owners, and fails them all | `TestTwoLostOwnersFailAtMostOneCommand` |
| Status forgets a stalled process that reaches no gateway | It disappears after 3 s | A gateway cannot tell it from one that has crashed | `TestStalledMemberThatReachesNoGatewayStaysListed` |

## Priority by age

One attempt was made at bursts behind [exceeded limits](bug-decide-exceeded-limits-cut-chains.md), before those were predicted. While a route had a starving command, it admitted decisions strictly by age, and only as many as commit between two cuts:
that number halved with each cut, and grew with each commit. Two seeds of 20 s each, with bursts of 4,000:

| | Longest wait, default | With `TrustsPeers` | Repeated runs |
|---|---|---|---|
| Before | 17 and 18 s | 12 and 18 s | 216,000 to 248,000 |
| By age | 22 and 23 s | 14 and 15 s | 50,000 to 74,000 |

It wasted far less work and answered more commands, but bounded no wait, so it was not kept.

## Two lost owners

A crashed owner reports nothing, so all commands that were in flight together look alike. No alternative was built:

| Alternative | Why it is worse |
|---|---|
| Send them to a third process, singly or in halves, or run them at their origin | The command that is the cause then ends a third process, or more. The manual promises that it stops after two |
| Send them singly after the first loss | Every ordinary crash then costs one round trip for each of up to 32,000 commands |
| A blocked owner names its running command | It does nothing for a crash, which is the test's case. A gateway knows only the batch of a blocked worker. A blocked fold has no running command, so the commands that need it would go on to block every process |

## Not reproduced

The 178 commands without an answer at the end of the ten-minute run needed 48 machines. So did the stall of the hot show after a slow leader.
The 20 or so in each `catch-up` run were plain appends with limits, at 258,000/s. One run at 30,000/s, with a node killed for 4 s, had none.
