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
