# The cost of a handover, and of one lost machine

## Problem

A planned handover was believed to cost a second or two at a p99 of 500 ms, which would make [frequent ones](stolen-time.md) harmful. The suspects were the empty conflict window,
the search for the new leader, resend timers and the reclaiming of locks.

## A handover between healthy machines

`BenchmarkMachineFault` simulates 5 voters, 15 storage nodes and 3 gateways with round trips of 3 ms and epochs of 15 ms. Every append looks up its key and its condition. Four seeds, in ms:

| The second with | p99 | Longest |
|---|--:|--:|
| No fault | 27 to 28 | 29 to 30 |
| A handover | 42 to 47 | 53 to 58 |
| A silent follower, or one that is 100 ms slower | 27 to 28 | 29 to 32 |
| A silent storage node | 27 to 28 | 29 to 34 |
| A silent leader | 365 to 380 | 373 to 391 |

So the guess was wrong for plain appends. The successor announces itself to all nodes, and a lane then resends at once: no timer expires. Raft needs about four round trips, and the repeated lookup the rest.
With processes at 30,000/s, the p99 of the seconds with a handover was 35 to 42 ms instead of 28.

Two handovers on 48 machines at 310,000/s agree. The successor led 13 and 9 ms after the start of the transfer. The p99 by second was 187, 225, 223, **187**, 93 ms and 123, 224, **177**, 102 ms,
with the new leader's first commits in the bold one. The long latencies belong to the slow leader's last seconds, in which the commit stage took 40 to 50 ms.

One timer did count. A new leader grants no lock until each lane with a lease has named its generation, which an idle lane learned only from its next heartbeat. It now sends one when its path changes.
The first command on a shared item takes 23 to 26 ms instead of 92 to 110 (six seeds).

| Option | Why not |
|---|---|
| Send repeated lookups at once, not with the next epoch | Built. The longest append took 48 to 54 ms instead of 53 to 58. But it adds unpaced frames whenever the window is overrun, which is under overload |
| Send the end of the window to the successor | It needs a new message, and can save only the repeated lookup, about 15 ms |

## One machine fails

Ten processes on four cores with 2 ms added to each round trip, before [stolen-time.md](stolen-time.md). `totals` at 30,000/s and `decide` at 25,000/s, one run each, and no failed call.
The cells have the p99 in ms of the second of the fault and of the next two. Without a fault it is 28 and 40 to 75.

| Fault | `totals` | `decide` |
|---|---|---|
| Leader stopped | 399, 49, 27 | 391, 83, 56 |
| Leader 100 ms slower | 432, 569, 27 | 831, 803, 173 |
| Leader stopped half of the time | 100, 110, 27 | 97, 127, 57 |
| Gateway stopped | 483, 108, 32 | 639, 226, 36 |
| Gateway 100 ms slower | 313, 285, 25 | 451, 492, 72 |
| Gateway stopped half of the time | 72, 97, 25 | 103, 110, 37 |
| Storage node stopped | 30, 30, 30; longest 46 | 74, 60, 58; longest 135, and 115 without a fault |
| Storage node killed | 29, 30, 28; longest 51 | |

In one run of `totals` on 48 machines at 310,000/s, a paused leader cost two seconds with a p99 of 483 and 473 ms, and a paused gateway one with 510.
At half speed, the worst second had 109 ms for the leader and 57 for a gateway. A paused storage node left the p99 under 50 ms.
Another was killed while that one was still catching up, and four seconds had 1.0 to 3.8 s, spent waiting for a quorum. The two probably shared a replica set.
