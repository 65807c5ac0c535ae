# Lock sets

## Problem

Transfers among 200 accounts made 580 of 10,000/s, and stayed there after a burst. Two releases that sold baskets answered after 10 s.
A decision took its locks in the order of their names, and kept each while it waited for the next, so waits multiplied.

## Decision

A waiting decision keeps no lock that another writer needs. With two contended locks it could then starve, so only those decisions use a set, and a chain
merges them all into one. A set is a run of ordinary requests that the gateway sends together. The leader still grants each lock by itself.

| Option | Outcome |
|---|---|
| A set for every decision with several locks | Not built. The hot show would wait for the queue of each promo code |
| One set per connected group of decisions | Not built. One set per chain needs no union-find, and the sweep shows no region where that matters |
| Grant a set in one step at the leader | Not built. It would let others use a lock while the rest is awaited; see Open |

## Result

`BenchmarkShapes`, three alternating runs on an idle machine, 8 cores per case. The base is 5,000/s between 2 of 200 accounts from 8 clients. The table gives p99 in ms;
"timeout" is 2 s. c259de8 also has the coordinator's rule that gives linked items fewer owners, so the columns do not isolate the sets.

| Shape | `Decide` at ead39c6 | At c259de8 | Limits | Retry loop |
|---|--:|--:|--:|--:|
| accounts: 8 | 13 to 15 | 12 to 14 | 5 to 6 | timeout |
| accounts: 50 | 407 to timeout | 13 | 6 to 8 | timeout |
| accounts: 200 | 18 to 20 | 19 to 20 | 6 to 7 | 36 to 44 |
| accounts: 2,000 | 39 to 40 | 20 to 21 | 8 to 13 | 15 to 17 |
| accounts: 20,000 | 40 to 41 | 20 to 21 | 5 to 6 | 12 to 15 |
| accounts per decision: 1 | 17 | 18 to 20 | 6 to 8 | 20 to 23 |
| accounts per decision: 4 | timeout | 13 to 14 | 7 to 10 | timeout |
| accounts per decision: 8 | timeout | 15 to 17 | 8 to 12 | timeout |
| processes: 1 | 8 | 9 | 5 to 9 | 32 to 34 |
| processes: 2 | 17 | 15 to 17 | 7 to 9 | 34 to 36 |
| processes: 16 | 19 to 21 | 20 | 6 to 9 | 33 to 52 |
| releases running together: 2 | 23 to 25 | 26 to 30 | 7 to 10 | 42 to 43 |
| releases running together: 4 | 1,580 to timeout | 27 to 35 | 5 to 8 | 33 to 55 |
| releases running together: 8 | timeout | 29 to 132 | 6 to 8 | 32 to 61 |
| added round-trip time, ms: 2 | 35 to 37 | 27 to 40 | 9 to 11 | 93 to 232 |
| added round-trip time, ms: 5 | timeout | 33 to 35 | 12 to 13 | 251 to 603 |
| added round-trip time, ms: 20 | timeout | 79 to 126 | 25 to 27 | timeout |
| transfers/s: 500 | 14 to 15 | 8 | 6 | 9 to 19 |
| transfers/s: 2,000 | 17 to 18 | 16 to 17 | 5 to 6 | 16 to 33 |
| transfers/s: 10,000 | timeout | 14 to 15 | 7 | 55 to timeout |

With little contention the retry loop is faster: its median is about 6 ms against 14. It neither forwards nor locks, and this one reads no events.

## Each step

Unless stated, these are single runs on a 32-core machine at load averages of 30 to 60. Trust the counts more than the times.

| Step | Before | After |
|---|---|---|
| Sets alone (5a70624), with 20 ms round trips and 8 owners | 55 to 78/s (idle machine) | 4,812/s, p50 609 ms |
| Remember for 1 s that a lock is contended, which saves a futile first round | p50 609 ms | 358 ms. With fewer owners later, 70 ms on the idle machine |
| Lock or reread the items beside the route after a foreign write | Baskets of two releases: 2,852 of 8,000 answered | All, p99 396 ms |
| End a hold after 125 ms, not after 12,288 decisions | Simulated deploy with baskets: about 5 revocations/s, no recovery in 12 s | No revocation; recovery in 3 s |
| Lock the route of a transfer after a conflict on any route | 2,025 conflicts in 25,000 transfers among 2,000 accounts | 49 |
| A rare reader of a write-mostly item reads first, and locks once | 4,400 and 7,000 of 60,000 appends waited | 2,200 and 3,500, including each process's first reader, which has yet to learn it. The writers' p99 was 74 and 75 ms, against 72 and 226 |

**Wrong guess: the baskets were no locking problem.** Sets changed nothing there. The counters showed 70 lock requests and 11,000 appends per second for 1,000 commands.
A release without peers took itself for the only writer of each gift card. A cut reveals only its first stale card, so each round trip committed a few commands and ran thousands.

**A fault of the first version.** Deferred decisions entered the next set unexamined. A show that had been contended once could so pass from set to set together with the
most popular promo codes. This was found by reading, after a run on 48 machines in which a former owner finished 10 to 80 commands/s; that run also lacked the third and fourth steps.

### Recovery from a deploy with baskets

The simulated progress test with 16 seeds, whose decisions cost 2 ms each. The test allows 500 repeated runs.

| Variant | Seeds that recover | Slowest, s | Seeds over 500 repeated runs |
|---|--:|--:|--:|
| Undecided handoffs for sets | 15 | 5 | 3 |
| The deadlock guess after 40 ms; after 450 ms | 15; 15 | 5; 10 | 4; 4 |
| Always lock the route | 16 | 7 | 0. Rejected: the on-sale would need a lock per purchase |
| Sets and routes always await the verdict | 16 | 4 | 2 |
| They do so for 2 s after a cut (chosen) | 16 | 4 | 1 |
| Later, with the changes under "Late members" | 16 | 9 | 1 |
| And after a conflict on a route, lock all routes that others have ever written (chosen) | 16 | 4 | 0 |
| Instead lock all routes then; instead remember contention for 10 s | 15; 16 | 9; 9 | 1; 1 |

The variants were chosen on these same seeds, and any change of timing moves the outliers. Expect about one seed in 16 to fail again.

## The on-sale's promo locks

On 48 machines of 2 cores, one run of 16 s each. Which machine leads differs between runs, and dominates them.

| Variant | Arrivals/s | Mean lock request at the gateway, ms | Leader's loop busy |
|---|--:|--:|--:|
| Undecided handoffs for all | 130,000 | 28 | 0.71 |
| Long chains await the verdict | 130,000 | 27 | 0.62 |
| Also 8 times the notice frames, and 4 times the request frames | 130,000 | 21, but commits took 39 ms instead of 19 to 27 | 0.73 |
| A later build, with cheaper commit batches | 200,000 | 23 | 0.51 |
| The same with 8 times the notice frames | 200,000 | 42 | 0.86 |

- The pacing stays: frames are what the leader lacks. The budget of 10 ms is missed. Only 2 to 3.5 ms of the mean is spent in a lock's queue.
- Awaiting the verdict raised that part from 2.0 to 3.1 ms. These runs show no gain from it: the hot p99 was 444 ms against 157, in a run with profiling and a slower gateway.
  It stays because it removes the hot chain's dependency on other gateways, which matters under faults. That was not measured.
- At 130,000/s the lock table took 0.07 cores of the leader, and locks about 4% of an owner. A batch now names its writer and note format once; that was not measured alone.
- Under overload, appends took over 500 ms, their drains expired, the next holders conflicted, and the repeated work kept the overload going.
  A drain now lasts 2.75 s while its gateway responds, and a long chain repeats a failed lock request. Both have tests, but no run of their own.

### Late members

At 310,000/s the hot chain stalled twice for 1 s. The likely sequence: a promo lock is revoked, the member that used it arrives, and waits for a pass through the queue with the whole
chain behind it. After 150 ms the guess at deadlocks then passes on all of that chain's draining locks, and other owners conflict. Three changes, measured together, with one
run each and other changes to the engine between them: a long chain has 1.5 s to release; a revoked holder's members do not wait; the guess spares uninvolved writers.

| | Purchases/s | Revocations | Appends that waited | Conflicts |
|---|--:|--:|--:|--:|
| Before, 16 s | 288,000 | 192 | 121 | 473 |
| After, 20 s | 297,000 | 2 | 1 | 93 |

**A second fault.** The leader at first postponed the revocation of a set's locks for as long as the set was incomplete, trusting the gateway's timeout. After lost
releases the remains of a set waited for ever. The random simulation found it, and the wait now ends after 2 s.

## Open

- The guess at deadlocks (150 ms) remains. Sets cannot form a cycle, but a member that writes an item without its lock can wait for a set, which waits for a lock that drains behind that member.
  If the member has a guard on the item it nearly always conflicts afterwards, so failing it at once would be better than either.
- While a hot item and a popular promo code are both contended, other writers of the hot item wait for that code's queue.
- The write-mostly item was not compared again with locks disabled.
- With two releases, transfers among 8 hot tags and several cuts per second (exceeded limits, duplicate keys, cancellations), single commands wait 10 s and more.
  Serving the oldest first halved that without transfers, but did not bound it.
