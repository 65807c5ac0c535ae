# Twice the capacity

## Problem

At twice the capacity, goodput was 86 to 94% and answers took 3 s. The guess was the gateway's quota, but the gateways
refused only 9,000 appends in a run with 1.4 million failures. The queue was in `Decide`: each process accepted 131,072 commands
and forwarded them, and the owners, the scarcest resource, did the refusing.

## Options

| Option | |
|---|---|
| A smaller fixed limit, or a limit on a command's age | Not built: a failover at peak, or a batch job's burst, would fail requests |
| Refuse at the origin once its backlog has grown while answers flowed | Kept: a stall has no answers, and a burst stops growing |

The first version waited for 1 s of growth. That is 2 s now, as a margin for a slow recovery. It also let one item's
existing backlog refuse all other commands; that excess no longer counts.

Single runs on a shared machine. The first two rows are minutes apart, and the second also has owners balanced by load.

| Version | Offered/s | Purchases/s | Hot purchases/s | Hot refusals' p50 | Follower lag p99 | Highest rate near saturation |
|---|--:|--:|--:|--:|--:|--:|
| Fixed limit, 6 s | 650,000 | 234,458 | 9,130 | 5.3 s | 3.0 s | not run |
| Shedding after 1 s, 8 s | 650,000 | 273,321 | 36,528 | 0.9 s | 0.8 s | 305,272 |
| Shedding after 2 s, 10 s, `204778a` | 700,000 | 342,952 | 40,371 | 0.6 s | 0.8 s | 371,180 or more |
| The same, `2e25865` | 780,000 | 381,776 | 35,300 | 0.4 s | 0.8 s | 338,291; 410,015 in its best second |

## What remains

Shedding needs a backlog of 2 s, so the first seconds of an overload still queue. A slight overload reaches that late: at
420,000 offered, the hot show's median was 2 s, and the rate fell from 410,000 to 289,000/s within ten seconds.

## Streams pause instead of being refused

On 48 machines of 2 cores at 310,000/s in the `limit` style, the loss of the leader left a backlog of one second, and the
cluster never recovered. A lane refused what exceeded its quota, clients resent it 50 ms later, and a gateway spent 42% of its
processor time on decoding calls, most of which it refused. The admitted appends waited long enough to cause resends, hedges and expired checks.

A stream now stops being read at half of the lane's limit, so flow control keeps the backlog in the client.
The limit shrinks when the fastest append waits 100 ms longer than it does without a backlog. Single runs, 420,000/s offered:

| Version | Purchases/s |
|---|--:|
| Refusals; the limit shrinks above 400 ms | 251,317 (profiled) |
| Pauses; above 400 ms | 291,796 |
| Pauses; above a fixed 120 ms, which would throttle a cluster with long round trips | 353,561 |
| Pauses; 100 ms above the base latency (kept) | 327,283 (profiled) |

After the loss of the leader, p99 now returns to its former level in 7 s. A send window in the Go client was the alternative. It was not
built, because every other client would need the same.

That quota was later replaced by [one controller](credit.md).
