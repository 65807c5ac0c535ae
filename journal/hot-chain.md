# The hot chain on separate machines

## Problem

The new decision engine passed on one machine. On 48 machines of 2 cores it answered 95,700 of 150,000 offered purchases/s,
1,149 of them on the hot show, and 74,000 of 310,000. The `limit` style carried 305,000/s there, so the servers were not the cause.

An append takes 40 to 100 ms there, and the hot owner has thousands in flight. A tenth of them hold the lock of a promo code.
One conflict on a code cuts the whole chain, so every way in which a lock fails to protect its holder matters.

## Method

A private build counted, per second and process, each conflict by the kind of its grant, the grant's age and the append's latency,
and printed the executor's queues. Runs were single, of 7 to 14 s, at 250,000 to 310,000/s.

## Causes, in the order in which they appeared

| Observation | Cause | Change |
|---|---|---|
| Conflicts only under grants older than 300 ms; 22,000 resumed decisions queued | A decision that had its lock waited behind the backlog until the lock was revoked. The cut lowered the request limit, which lengthened the backlog. | Users of a shared lock run first. Revocations in a run fell from 24,142 to none. |
| 20,000 hot decisions waiting for the show's lock, several times per second | A refusal with a popular code was rarely provable, and its third attempt took the show's lock through the second chain. | Twelve plain retries still escalated 1 to 2 times per second. A run on a snapshot needs no lock. |
| 400 conflicts under valid grants in the second after slots moved | One member that waited for a lock made the leader pass on every draining lock of its chain, to avoid a deadlock. | It does so after 150 ms, and a forwarded command locks like an owned one. In the next two runs, the first two seconds had 4 conflicts, against 1,860. |
| After a change of leader, a million `TokenOutdated` answers per second, for good | An owner answered with its current token, which became the origin's minimum. Each process is both. | It answers with its minimum. |
| The leader's loop 94% busy | Lock frames, and a map lookup per append for key fences, which took 13% of the loop | One lock frame per epoch, at most 500 notice frames/s, and a small table before the map. Together: 82% at a higher rate. |
| Conflicts after timeouts of draining locks | In a saturated store, 12,288 requests per process take longer than 500 ms. | Appends slower than 300 ms lower the limit. |

The last change first used 200 ms and cut the limit to the requests then in flight. That ended all timeouts, but held the hot owner at 1,300 to 4,000 requests, or 12,000 to 30,000/s.

## Result

| Offered, 48 machines | At the switch to the new engine (`49bc544`) | After these changes |
|--:|---|---|
| 150,000/s | 95,700/s | 146,523 and 147,054/s; hot p99 266 and 186 ms |
| 310,000/s | 74,000/s | 150,895 and 273,626/s; 221,764/s without handoffs |

The best run was slow for 8 s and then held the full rate at a p99 of about 300 ms. In the run without handoffs, the hot owner's machine lost
30% of its processor time to the host. The engine of 6f562e1, on the same servers, made 143,643 of 150,000/s at a p99 of 1 to 4 s.
Handoffs won both comparisons at 150,000 and 230,000/s, and lost the one at 310,000/s, so they stay on. Epochs of 20 ms instead of 12 raised the median from 91 to 138 ms.

## Open

- One conflict still cuts the whole hot chain, and a backlog drains only at the owner's spare capacity of about 10%.
  An append that fails on a promo code could commit as an empty placeholder, so that only the members that read its events would run again.
- The coordinator does not move a hot item away from a process with a slow processor.
- The leader sends 2,500 to 3,500 frames/s at any load, and longer epochs hardly change that. Raft's rounds are probably most of the rest; they were not counted by type.
