# By default, a backlog lowered the goodput of contended items (partly fixed)

**Found by** the developers (models), with an on-sale of 80,000/s and an outage, after [the earlier fix](bug-decide-turns-wait-for-reads.md).

**How it showed.** With 16 processes and no `TrustsPeers`, the hot show fell from up to 12,000 purchases/s to 0 to 3,000. Its accepted commands waited for up to 36 s.

**Causes**, from a trace of each request and each turn:

1. A turn takes a grant, a read and a commit in sequence. With a backlog, each process kept at least 1,024 requests in flight, so each of those steps waited behind 16,000 others. A pass took 2 to 12 s, and the longer round trips caused more conflicts.
2. A set kept promo codes and other shows while it waited for the hot show. They thus got its queue, and their commands ran inside its turns. A third of the hot show's appends were cut.

**Fix.** An executor with a late lock is *congested* (`internal/decide/congestion.go`). It then has a small window, and requests a second lock only during the turn of its route (`reservation.go`).
Both only schedule requests, so no condition changes.

**Tests.** `TestIsolatedSaleOnASaturatedStoreRecoversFromAnOutage` in the simulator, and `congestion_test.go` and `reservation_test.go` in `internal/decide`.
Without the fix, the first made 54% of its arrivals, with waits of up to 13.5 s, and in its other seed a command had no answer after 23 s. With it, three seeds made 78% to 80%, and commands without a code waited at most 3.0 to 4.6 s.
With congestion forced and a base window of 4, `TestIsolatedApplicationsAnswerExactlyUnderFaults` passed 300 seeds, with 10,741 reservations.

## Each part by itself

Prototypes that were always congested ran 80,000/s for 28 s, with an outage of 3 s after 11 s, once each. The host was busy, and most of all in the second run. Rates are in thousands per second.

| Variant | Seconds 20 to 27: all; hot show | Attempts per purchase | Longest wait of a hot command that the rule refused |
|---|---|---|---|
| Before | 29 to 72; 0 to 3 | 1.29 | 36 s |
| Reservations | 24 to 51; 0 to 1 | 1.16 | 36 s |
| Base window of 128 | 34 to 48; 0 to 4 | 1.20 | 32 s |
| Both | 49 to 62; 2 to 7 | 1.06 | 24 s |
| Both, with a base of 48 | 40 to 60; 5 to 9 | 1.05 | 16 s |
| Both, with a base of 256, and a set after 3 expired reservations | 55 to 71; 0 to 4 | 1.06 | 36 s |

**Tried and dropped.** Reading a set's items again after a long wait left the cuts as they were: 8,131 of 40,000 hot appends, against 6,433 of 44,000.
Requesting uncontended codes before the turn gained nothing in the simulator.

**Cost.** A congested process has 64 to 256 requests in flight, plus the successes of 20 ms. If the store is slow for another reason, that lowers the rate of its other items:
at load averages of 70 to 90, runs with the small window made 10,000 to 29,000/s, and one without it 8,000 to 33,000/s. An accepted command with a second contended item can now get `overloaded`.
Commands with the most frequent code wait longer than with sets: up to 17 s instead of 14 s in a simulated sale of 16 processes, none of which was refusing commands.

## The first case again

80,000/s for 80 s, with all nodes down for 3 s after 40 s, on a 32-core machine without other work. A watchdog ended a run at 10 GB of resident memory.
The ratios compare seconds 55 to 79 with seconds 5 to 34. Every answer of the complete runs agreed with the log.

| Build | Collector of the benchmark | Ratio: all; hot show | Hot purchases/s after the outage |
|---|---|---|---|
| `375c9ca`, before the fix | Default, and `GOGC=60` | The watchdog ended both runs, after 52 and 63 s | |
| `ac249e5` | Default | 1.07; 1.75. The watchdog ended two other runs, after 52 and 58 s | 9,000 to 12,000 |
| `ac249e5` | `GOGC=60` | 1.02; 0.91, and 1.03; 1.22, and 1.02; 1.29 | 1,000 to 10,000 |
| `ac249e5`, `TrustsPeers` | Default | 0.99; 0.93 | 11,000 to 12,000 |

So the default returns to its own rate, but that is often under half of the hot show's 13,000 arrivals/s, also before the outage. The high ratios come from low earlier rates.

**Memory.** The three nodes stayed at 3.2 to 4.2 GB together, and the benchmark's checker grew by 3 to 5 MB/s. The 16 clients grew to about 6 GB, and shrank once the backlog had ended.
Without an overload, a client's live heap was 40, 57, 95, 127, 136 and 143 MiB at intervals of 20 s. Most of it was the filter of narrow items and the cached entries, which have limits. By default each process fills both with all shows.

## The origin confirms before the commit

`19ea217` has a prototype in the simulator, which `a155191` removes. An owner decides without waiting, and sends each event to all processes. Each folds it, the origin decides again on its own state, and the owner appends the confirmed prefix.
It ran the load of `TestIsolatedSaleWithMutableStatesRecoversAtTheLoadOfTrustingPeers`, in three seeds. The engine ran two seeds, before this fix.

| Design and states | Buyers served within 250 ms before the outage | First second of at least 90% after it |
|---|---|---|
| `TrustsPeers`, either kind | 95% to 98% | 4 or 5 |
| Default, values | 89% to 90% | 8 or 9 |
| Default, mutable | 77% to 83% | None of 12 |
| Confirmation, values | 96% to 100%, with the hot owner 69% to 73% busy | 2 or 3 |
| Confirmation, mutable | 93% to 103% of the mean arrivals, with the hot owner 96% to 97% busy | 3 |

So the earlier argument, that an owner adds nothing to the lock queue, was wrong: it removes the turns. But these are upper bounds. The prototype does not use the executor or the router, and has no conditions, cuts, second items, lost states, differing rules or paused origins.
It also refuses arrivals after 1 s of backlog, which the engine at this rate does not. Building it into the engine is untried.

## Still open

At 80,000/s, accepted commands of the hot show that the rule refused had a median of 0.7 to 2.5 s, a p99 of 10 to 12 s and a maximum of 15 to 25 s.

The test with mutable states still fails. That is a lower capacity, not a collapse: 86% to 91% of its commands had committed at its end, but the hot ones took over 250 ms.
With states that can always be copied, which removes all 13 to 24 refolds, 96% to 98% had, and it still fails.
