# Transfers and a deploy missed their targets on a loaded host

**Found by** the developers (models), in two testers' programs that the previous release passes.

**How it showed.** On a shared host, eight Go clients missed 90% of 5,000 transfers/s between hot accounts. Two TypeScript processes with baskets had a p99 of 1.4 s instead of under 1 s during a deploy.

**Comparison.** `76334a0` and the current code ran alternately. The table counts the runs that passed. The cores are those of the three nodes and all clients together.

| Program and host | `76334a0` | Default | `TrustsPeers` |
|---|---|---|---|
| Baskets, shared host, load average 42 to 99 on 32 cores | 4 of 4; p99 76 to 689 ms | 4 of 4; p99 103 to 416 ms | |
| Transfers, shared host, load average 21 to 71 | 3 of 3 | 3 of 3 | 3 of 3 |
| Transfers, quiet host, 12 cores | 3 of 3 | 3 of 3 | |
| Transfers, quiet host, 4 cores | 6 of 6 | 3 of 3 | 3 of 3 |
| Transfers, quiet host, 2 cores | 6 of 6 | 1 of 3 | 3 of 3 |

The two failures had 4,446 of 5,000 and 1,519 of 3,000 commits/s within 1 s, each in one of four measured periods. Both runs recovered after their burst.

**Cause.** The failure of the baskets did not repeat. The transfers fail only without `TrustsPeers` and without spare processor time.
That is the cost of [the new default](bug-decide-foreign-settings.md), in which each process reads and folds the events of all others. Nothing was changed.
