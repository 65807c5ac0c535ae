# By default, all writers of an item waited while one read and folded (partly fixed)

**Found by** the developers, after [the default had changed](bug-decide-foreign-settings.md).

**How it showed.** In the simulator, four processes without `TrustsPeers` did not recover from an outage of 3 s: after 12 s, under half of the buyers had an answer within 250 ms.
On real processes, an on-sale of 80,000/s does not return to its rate.

**Causes**, from a trace of each turn of the hot show's lock:

1. A process read the show while it waited only from 256 events per pass of the queue. With fewer events and a slow fold, it folded those of all other processes during its own turn.
2. A turn was one batch, whose appends left at its end. So the next holder could fold none of them before its grant.
3. Every customer who had bought through another process needed a read after the grant. In a trace of 16 real processes, 40 of 40 turns had such reads, 2 to 26 each.

**Fix.**

| Step | Result |
|---|---|
| Also read during the wait once folding has taken a measurable time (`catchup.go`) | 20 of 24 seeds recover, to about 90% of the buyers |
| Also limit a batch that others wait for by its time | 24 of 24 seeds |
| Load narrow items during the wait, and advance them by the route's events (`watch.go`) | 1 of 30 turns had a read of a customer |

**Tests.** `TestIsolatedSaleRecoversFromAnOutageAtTheLoadOfTrustingPeers` was an expected failure. Its seed chose between value states and mutable ones, which now have a test each.
`TestEntryWithASlowFoldIsReadWhileItsLockIsRequested` and `watch_test.go` are in `internal/decide`.

**Cost.** A process with a slow fold keeps a read in flight while it waits. A slow decider has smaller batches.

## Still open

This is the state before [the fix of congestion](bug-decide-congestion.md), which has the later figures.

**Mutable states** do not recover at this load (`TestIsolatedSaleWithMutableStatesRecoversAtTheLoadOfTrustingPeers`). Each process folds every event into two copies,
and the simulated decider often loses one and folds the log again. Deferring the second copy during a turn did not help in 3 of 3 seeds.

**Baskets** miss the limit at this load without a fault, also with value states, as a reviewer (a model) found. In 6 seeds, 44% to 71% of the buyers had an answer within 250 ms, instead of 90%
(`TestIsolatedSaleWithBasketsKeepsTheGoodputOfTrustingPeers`).

**The on-sale of 80,000/s** still collapses before its outage. On a nearly idle machine it kept its rate for 3 s, with a pass of 1 s. Then conflicts on promo codes
cut most turns, while the sets of locks grew from 10 to 1,000 and a pass to 6 s. A set keeps its promo codes for a whole pass, and an append ignores locks after 1 s, which is the probable cause.

The other runs had load averages of 35 to 270.
A turn still needs a read, a commit and a grant in sequence, and each waits behind all other traffic. With 16 processes a pass then took 7 to 13 s.
A busy node also runs a large read twice, first with a small page: 243 ms on average, against 107 ms for a small read. With `memory` at 1 GiB, a third of the hot show's large reads got no full page, and returned about 39 events.

Smaller sales recover: 6,000/s from 16 processes on four shared cores, with an outage of 3 s, in one run each.

| | Hot purchases: p50, p99 | Attempts per purchase |
|---|---|---|
| Before | 1.4 s, 14.0 s | 1.19 |
| After | 0.9 s, 10.0 s | 1.14 |
| Not kept: request the other locks only after that of the route, and join a set after two missed turns | 1.9 s, 10.7 s | 1.19 |

With that last design, the sale of 80,000/s returned to 72% of its rate and to 51% on the hot show, at a load average of up to 270. It was not run on an idle machine.
Notes that carry a turn's events would remove the read. They are untried, as is a read that asks for a full page at once.
