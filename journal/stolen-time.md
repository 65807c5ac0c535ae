# Machines whose host takes their time

## Problem

In ten minutes on 48 machines, the leader lost a fifth of its time or more in 115 seconds, and handed over once. In three further runs, gateways were marked as slow only once they had lost
35 to 50%. The rule of [gateway-stalls.md](gateway-stalls.md) needed a timer that was 2.3 ms late in most of eight rounds. A timer runs on whichever core the host grants, so it misses most stolen time.

## What stolen time looks like

From each machine's `/proc/stat`, per second, in two runs at 310,000/s (210 s). A gateway's latency is its own, from the request to the answer.

| Share that the host took | Clients of the gateway | Samples | Mean latency, ms | Calls over 64 ms |
|---|--:|--:|--:|--:|
| Under 10% | 1 | 1,511 | 34.0 | 0.8% |
| Under 10% | 2 | 223 | 34.8 | 0.9% |
| 10 to 20% | 1 | 627 | 38.3 | 2.0% |
| 20 to 30% | 1 | 397 | 42.3 | 5.7% |
| 30 to 40% | 1 | 136 | 50.6 | 18% |
| 40 to 50% | 1 | 57 | 63.3 | 37% |
| More | 1 | 30 | 85.6 | 65% |

- A second client costs a healthy gateway nearly nothing. So a gateway is worth leaving even when no idle one is better.
- It lasts. After 3 s at 20 to 25%, the next 10 s averaged 21%. After 3 s under 5%, they averaged 4%.
- An idle machine shows it too, since each wakeup waits for the host. With a client it lost about 1.4 times as much. Dividing by the busy time would overrate it several times.

The leader is more sensitive, and all calls wait for it. From four runs, with the median gateway's mean per second:

| Share that the leader's host took | Under 5% | 5 to 10% | 10 to 15% | 15 to 20% | 20 to 25% | More |
|---|--:|--:|--:|--:|--:|--:|
| Seconds | 387 | 78 | 39 | 15 | 12 | 7 |
| Commit stage, ms | 9.5 | 13 | 18 | 22 | 30 | 44 |

## Decision

A node reports the greater of its timer's lateness beyond 1 ms, which is the runtime's resolution, and 5 ms times the stolen share. The message is unchanged, and an earlier release only looks 0.5 ms worse.
The leader averages that over about 16 rounds. A node stalls if it exceeds 1.5 times its reference by the equivalent of 15%. The reference is the successor, or the gateway at the lower quartile.
It must be on another machine, so the nodes of one busy host never judge each other. Round trips keep their own rule.
A process that uses half of its cores omits its timer, which it delays by itself. Its stolen time still counts: a leader used up to 47% with `decide`.

The thresholds come from a replay of the recorded shares, with the table above as the cost. It is a model, without the cost of a move.

| Margin | Reference | Moves of 16 clients per minute | Calls over 64 ms | Handovers in ten minutes | Seconds with a leader at 20% or more |
|---|---|--:|--:|--:|--:|
| No rule | | 0 | 7.5% | 0 | 35% |
| 25% | Median | 4 | 5.3% | 3.7 | 9% |
| 15% | Median | 14 | 3.4% | | |
| **15%** | **Quartile** | 22 | 2.1% | 6.0 | 5% |
| 10% | Quartile | 39 | 1.8% | 8.1 | 4% |

A margin of 10% for the leader alone was built and reverted. It found a stopped leader after 1.3, 3.0 and 2.9 s instead of 2.0, 3.0 and 2.6, and bursts of 600 ms caused handovers.
The replay let a former leader return if it had been clearly better as a leader. The code keeps the simpler pause of 30 s, which also bounds flapping.

## Measurements

Ten processes on four cores, `totals` at 25,000/s, with 2 ms added to each round trip. One process is stopped for a fifth of the time, 8 ms on average. Three alternating runs each.
That exercises only the timer. The stolen share is tested in the simulator.

| Stopped | Found after, before | Now | p99 of the 15 s, before | Now |
|---|--:|--:|--:|--:|
| Leader | not in 11 s | 3.0, 2.6, 2.4 s | 52, 50, 55 ms | 37, 39, 39 ms |
| Gateway | 7.3, 8.2, 9.6 s | 3.4, 3.6, 3.1 s | 43, 49, 43 ms | 39, 33, 32 ms |

On 48 machines with mostly quiet hosts, a leader that lost 12% with `decide` handed over 2.6 s after the start. The commit stage fell from 20 to 8 ms, and the p99 by second was 115, 134 with the handover, and 99 ms.
Two runs of 45 s without injected faults marked one and two gateways. The rule has not run on busy hosts.

The local gateway's runs ignore the load of the machine, which had other users. With it, the other three gateways seemed to lack capacity: neither build moved a client, except the new one once.
