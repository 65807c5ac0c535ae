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
