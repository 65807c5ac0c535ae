# Fewer balancing rules

## Problem

The [balancer](balancing.md) had grown to eight rules. In runs on 48 and more machines, the logs had 46 handovers of the leadership, up to four in 30 s.
The benchmark of the voters caused nearly all that were examined, not round trips: one machine's result varied from 45 to 129 µs, more than the machines differ. One at peak halved a second's commits.
The aim was two rules: a client picks the less utilized of two gateways, and a slow leader hands over.

## Rules

| Rule | Gain by itself | Decision |
|---|---|---|
| Moves by load and count, planned by the leader | 16 heavy clients on 19 gateways, or 100 on 110, have one each after two rounds, with at most one move per client (simulated) | Kept |
| Two random choices instead | In a model of 1,000 trials with current loads and one choice per round, that takes 4 rounds at the median and 13 at p99; for 100 clients, 13 and 32 | Not built. With few spare gateways, both choices are usually taken |
| Redirect of a new client | Not measured. Moves are bounded to 32 per gateway in 600 ms, so 1,000 clients of one endpoint would need 19 s | Kept |
| Fallback | A lost zone's clients spread without the leader | Kept |
| Slow gateway or leader, by round trips | See [the measurements](balancing.md#measurements) | Kept |
| Shedding of long reads | None recorded since gateways stopped forwarding writes | Deleted |
| Relocation and exchange of a main client | None recorded. A gateway now has 0.72 of 2 cores busy at peak, and the rule started at 75% | Deleted |
| Fastest voter, and its choice by `init` | The leader's loop is now 24% busy at peak, so its speed no longer limits the rate | Deleted. Voters come from the machines with the most cores |
| Starved leader | Found a leader beside three busy loops in 0.9 s, when its loop was most of its process | Kept without the benchmark |

The cheaper loop no longer meets the condition for a starved leader when its machine loses half of its time. So a leader is also starved with under a third of a saturated machine;
a healthy one has 52% of its machine's busy time. That condition ran only in the simulator. The deleted rules are last in 8af10761.

The balancer has 1,058 lines instead of 1,347 at the fifth release, and the relays 601 instead of 947.

## Open

The first 2 s of a run on 48 machines had a p99 of 600 ms. The guess was that two clients shared a gateway. But the clients connect 6 s earlier, and in the examined run the
leader marked two gateways as slow 1.5 and 1.7 s after the start, and exactly two client processes had such a p99. A starved machine answers promptly until it has work. This is not fixed.
