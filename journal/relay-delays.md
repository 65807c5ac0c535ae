# Relays are chosen by their delays too

## Problem

At 310,000 arrivals/s on 48 machines, `decide` with `TrustsPeers` had a median of 87 ms and a 99th percentile of 450. `totals` had 44 and about 100.
The suspects were extra round trips to the store, conflicts, and a leader whose loop was 62% busy. **All three were wrong guesses.**

| In that run | |
|---|---|
| Attempts per purchase | 1.0001 |
| Mean time at an owner | 45 to 61 ms at 14 of them; 69 at the hot show's, and 82 at one other |
| Mean transit, to the owner and back | 35 ms from one half of the processes and 56 from the other, at most 300 and 440 to 530 |
| Cores stolen from the four relays | 0.45, 0.89, 0.93 and 1.37 of 2; from the other 15 gateways a median of 0.1, and at most 0.65 |
| The 19,482 `overloaded` calls | All in one client process, whose host took 2.1 cores |

From the code, a purchase needs these sequential requests to the store after its transit.

| Purchase | Requests |
|---|---|
| A cached show, also the hot one | The append. The tag filter gives the customer's state |
| A show that its owner has not read | One read, then the append |
| With a promo code | The lock, which brings the state and overlaps the first read of the show, then the append |

Relays went to the gateways without appends, and those were the most starved ones. A relay lost its role only after eight round trips in a row with 50 ms of excess.
Pauses of tens of milliseconds never cause that. Round trips also miss them: a paused gateway sends nothing, and afterwards echoes its latest frame, which has hardly waited.

## Decision

A gateway keeps the mean one-way delay of each session's frames, weighted by the sender's time, and adds its difference from the echoed frame to the echo. The clock offset cancels.
The coordinator smooths the members' median of the corrected round trip, and adds a relay's excess over the best one to its cost in appends. It is a cost and no exclusion, so a group keeps its number of relays when all are slow.

The broker's test network has five gateways, a round trip of 2 ms and commits of 20 ms. A starved gateway runs half of the time. Each figure is the mean and maximum latency in ms, from second 6 to 12 of the starvation.

| Starved gateways, mean pause | Before | After |
|---|--:|--:|
| None | 24.6 / 26 | 24.6 / 26 |
| The relay, 5 ms | 30.7 / 87 | 24.6 / 26 |
| The relay, 15 ms | 39.5 / 123 | 24.6 / 26 |
| The relay, 30 ms | 49.8 / 197 | 24.6 / 26 |
| Three, 15 ms | 39.4 / 127 | 24.6 / 26 |
| All five, 15 ms | 40.2 / 151 | 40.2 / 151 |

| Variant | Result |
|---|---|
| One time constant of 2 s, and 30 s for a former relay | The starved gateway was active again after about 18 s |
| A tolerance of 2 ms instead of 1 | The relay with pauses of 5 ms stayed |

With processes on one machine whose load average was over 100: 3 storage nodes, 7 gateways and 4 clients, at 20,000/s for 15 s. Three gateways were stopped for half of the time, 15 ms on average. The builds alternated.

| | Before | After |
|---|--:|--:|
| Mean transit, ms | 21 / 21 / 24 | 5.7 / 5.9 / 5.8 |
| Median of other shows | 23 / 32 / 34 | 15 / 22 / 15 |
| Their 99th percentile | 136 / 132 / 141 | 93 / 109 / 79 |

The rest of that tail belongs to one or two owners that kept appending through a starved gateway. The change has not run on many machines.

## Tried on the leader, and not kept

`-bench LeaderLoop/decide`, in ns per request, with the builds running at the same time. About a quarter of that time is cache misses: on the locks, on the boundary of a guard's position, and on the link of its tag.

| Change | Before | After |
|---|--:|--:|
| Prefetch instructions for the buckets of locks, one group ahead | 652 / 803 / 704 | 670 / 830 / 689 |
| No boundary is loaded for a tag without a live posting (minimum and median of nine) | 562, 631 | 560, 575 |

Neither is clearly above the noise. Runs for chain members were not built: the commit stage took 12 ms in that run, and 8 to 11 with `totals`.

One show alone at 100,000/s was answered completely in one run of 10 s on that machine, with a 99th percentile of 168 ms.
Its owner took 15 µs per purchase, of which 6.6 in the executor's loop. No function had over 4% by itself.
