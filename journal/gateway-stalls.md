# Gateways measure their own stalls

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

## Not solved: the leader

On 12 machines, a leader whose host took 1.15 of 2 cores kept the leadership. Its machine was 91.5% busy on average, and a handover needs 90% in 8 consecutive rounds.
The other voters were gateways, with a median of 53%, and a successor must be below 50%.

Stalls do not count for the leader yet. A busy leader delays its own timers while its successors are idle, so the leadership might move every 30 s. That needs a run on separate machines.
