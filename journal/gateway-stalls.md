# Gateways measure their own stalls

The timer remains, but [stolen-time.md](stolen-time.md) has replaced the comparison.

## Problem

On 48 machines, a gateway that lost a third of its time to the host had check and commit stages of 38 and 18 ms, against the median's 13 and 7.
Five probes a second miss most short pauses. Their mean jitter over 24 rounds (check-stage.md) finds such a gateway only after several seconds, or not at all.

## Decision

A probed node runs a timer of 10 ms and reports its mean lateness per round, skipped expiries included. That is the mean wait of a request that arrives at a random time.
The leader adds 16 times this value to the round trip, and applies the existing comparison over 8 rounds. The jitter rule is gone.
The weight is an estimate that makes an excess of about 2 ms count. No other weight was tried.

Stalls mark a gateway, worst first, only while the others would stay below 75% utilization on average. They also show on an idle gateway, which thus stays marked.

Seconds until a gateway that is stopped half of the time, 15 ms on average, is marked:

| | Jitter of probes | Timer |
|---|--:|--:|
| Simulator, 10 seeds | 2.8 to over 20, median 5.9 | 0.8 to 1.0 |
| Processes, three runs | none in 6, 3.9, 2.5 | 1.1, 0.8, 0.7 |
| Their p99 in ms, over 9 s | not recorded, 50, 29 | not recorded, 34, 17 |

The processes were 3 storage nodes, 7 gateways and 7 clients at 14,000 purchases/s, with the stalls from second 3. Both builds ran at the same time, at a load average of over 200.
The change has not run on separate machines.

## The leader

On 12 machines, a leader whose host took 1.15 of 2 cores kept the leadership. Its machine was 91.5% busy on average, and the rule for a starved leader needs 90% in 8 consecutive rounds.

The leader now runs the same timer. Its stalls are added to its round trip, and those of each voter to that voter's, before the existing comparison. So a successor that stalls is passed over too.

- A busy leader delays its own timers while its successors are idle, which would move the leadership every 30 s. As for a gateway, stalls count only below half of the process's cores.
- A handover delays all commits, so 6 of 8 rounds must be late, where a gateway needs 4.
- The rule for a starved leader stays. Whether the timer also finds a loop that other processes preempt was not measured.

In the simulator a leader that is stopped half of the time, 15 ms on average, hands over within 3 s, and never did before. With processes and pauses of 50 ms
(`measure.py slow-leader`, 10,000/s, one run), the p99 was 270 ms for two seconds and then as without the fault. The change has not run on separate machines.

## Not solved: the owner of a hot item

An owner loses its items if 12 round trips in a row are 50 ms late, or if its queue stays long. Short pauses cause neither. With one of 8 processes stopped for half of 14 s
(`measure.py slow-client`, `decide` at 30,000/s), the p99 was 160 to 410 ms throughout, against 60 to 90 before and after. With one of 4 it was 1.4 to 2.8 s, on a busier machine.

The owner would have to report its stalls as nodes do, which adds a field to the public protocol. Its own callers would still wait for it.
On the 48 machines the median client lost a fifth of its time, so a rule without runs there could move the hot show again and again. [It was built later](stalled-owners.md).
