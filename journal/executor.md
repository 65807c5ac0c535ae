# Refusals, the window and the serial time of the executor

## Refusals as chain members

The executor used to prove a refusal itself, from the ranges of positions in which each version had been exact. Three fallbacks
covered a failed proof, and the fence of the key took another round trip. A refusal is now a member without events, and all of that is deleted.

| Hot show on 48 two-core servers, p50 / p99 in ms | Purchases | Refusals |
|---|--:|--:|
| Before, 130,000 arrivals/s | 82 / 157 | 136 / 299 |
| After, 200,000 arrivals/s | 109 / 241 | 107 / 221 |

These are single runs at different rates and commits, so compare only within a row.

- The plan was that nothing waits for a refusal. But the next purchase can overtake it at the gateway, and then fails its condition.
  So that purchase `follows` it. Ordering all members behind all checks would have tied unrelated routes together.
- Only the route is ordered. A check can still be overtaken on a promo code, and then runs again: about 7 per second at 310,000 arrivals/s. That cuts no chain.
- The first version stored the check's key in the conflict window. The simulator found a refused key that was then reported as committed.
- If the reply to a check is lost and the next run accepts the command, the call meets its own fence, and cannot commit. It first ended with `fenced`, which the rolling restart test reported as a false refusal. In Go it now ends with `unavailable`, like any lost reply. To let it continue, a fence would have to name its call.

## Partitions without a quorum

With 32 of 64 partitions down, three of four purchases failed inside the chain, and each cut it. Clients do not know the partition of a tag, and
giving them the cluster's hash key was rejected. A lookup now names tags, and the gateway answers from what it knows of its peers.
Of 10,000 purchases, `Decide` commits 2,598 where limits commit 2,548; before, it committed 14% of those. With screening alone
it was still 348, because the backlog limiter, since deleted, took the waiting commands for an overload.

Screening only after a run was a mistake: each discarded run invalidated the rest of its batch. In the simulated outage, screening first took the repeated runs from 752 to 176.

## The window

The limit that rose and fell with each reply, between 2,048 and 12,288, became the number of successes in the last 300 ms, at least 4,096.
Counters per second on separate machines then showed how a sale collapses. No chain was cut while the leader kept up. Once it was saturated, each owner filled its window,
handoffs failed, and each owner had 5 to 20 cuts a second for the rest of the run. The likely cause is the tail of appends passing the 500 ms after which a handoff expired.
The window is now 1,024 plus the successes of 200 ms. The added constant keeps an owner with a longer path from losing its whole share.

With the leader paused for 3 s at 200,000 arrivals/s, this window left 45,330 commands unanswered, and one of at least 4,096 left 65,145 (one run each).
In both, promo conflicts cut the hot chain for 2 s, probably because a new leader knows no locks. The larger window only made each cut longer.

The window still has two uses, for requests and for the started commands of one route. One count for both would let a route that is loading stop all others.

## What a cut costs

The same counters found three things that made cuts worse.

- After a cut, the filter still had the bits of the failed events, so each repeated decision read its narrow item. An entry now remembers that its own write has failed.
  The first version assumed that for every cut member. The simulator found wrong decisions within 300 seeds, because a member with an unknown outcome can commit.
- A check leaves its item's event count unchanged. Its success therefore looked as if the next handoff had missed a commit, and the executor cut its own chain.
- A second conflict on a promo code locked the show. The route is now spared three times.

310,000 arrivals/s on 48 two-core servers for 16 s, with per-second counters compiled in and no wrong answer. The router and the gateway also changed between the pairs, so this does not isolate these fixes.

| Run | Purchases/s | Hot | Unanswered | Hot purchases; refusals, p50 / p99 in ms |
|---|--:|--:|--:|---|
| Before | 276,800 | 24,400 | 387,708 | |
| Before, with large batches evaluated on a second goroutine | 284,300 | 32,800 | 225,484 | |
| After | 301,100 | 47,000 | 33,743 | |
| After | 303,000 | 48,500 | 0 | 75 / 299; 75 / 213 |

The second goroutine was not kept: in seconds without cuts, its owner was no faster, on another machine. In the third run the hot show seems to have moved in the
first second. Locks were revoked, all owners had promo conflicts, and recovery took 12 s. A move under load remains the open cause of cuts.

## Serial time

`BenchmarkHotRoute`, in µs per purchase, old and new side by side three times on a loaded machine. The profile is flat and consists of cache misses.

| Change | Before | After |
|---|--:|--:|
| Hash a narrow item once, load filter words and table buckets in groups | 8.2 to 8.7 | 6.5 to 7.4 |
| Free lists for decisions, members and narrow entries (1,747 to 496 bytes) | 6.7 to 7.7 | 6.4 to 7.2 |
| Hash tables that can be prefetched, and replies applied in groups (processor time) | 6.2 to 6.4 | 5.2 to 5.6 |
| The free list for narrow entries alone, tried again | 5.2 to 5.6 | 5.1 to 5.7 |

The free list for entries was dropped, which leaves 912 bytes. Its first version also broke requests that shared an entry's tags.
Having no entry at all for a provably empty item was not built. A second purchase by the same customer must find the first while it is in flight,
so an index remains, and removing the entry's allocation had gained nothing.

## Size

Package `internal/decide` without tests. It includes lock sets, which grew at the same time.

| | Third release | Now |
|---|--:|--:|
| Lines | 3,324 | 4,459 |
| Methods of `Executor` | 95 | 65 |
| Other large types | `entry` 17 | `itemStore` 27, `locker` 23, `entry` 18, `scheduler` 15 |
| Constant durations | 8 | 9 |

So the engine is divided better, but it is not smaller: mutable states, lock sets, reading ahead, screening and prefetching outweigh what was deleted.
