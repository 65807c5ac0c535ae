# A change of leader under load

## Problem

A new leader had an empty window and no locks. Commits resumed within a second, but the hot chain was cut for 2 to 12 s, also after a planned
handover. So a slow leader could not be replaced under load either.

## Causes and changes

| Cause | How it showed | Change |
|---|---|---|
| The new leader granted a promo lock while an append under the old hold was still rechecking | By reading: the hot chain has hundreds of such appends in flight, and one conflict cuts it | Gateways reclaim held and draining locks, and the leader grants nothing until they have |
| Every append that relied on a handoff was refused, although the earlier append had usually committed | `TestChangeOfLeaderCutsNoChain` failed at each planned handover | Entries name their generation, and a request its handoff's position |
| A `retry` verdict ended a drain, although the append was about to commit | By reading | Only a commit, a final refusal or the gateway ends it |
| Each rechecked chain member summed the hot tag by itself | 8,000 hot purchases/s for 3 s, and 150,000 hedges on one gateway | Members with equal positions share a lookup. Its gain was not isolated |
| A leader beside three busy loops stayed: its loop was just under 90% busy | Commit stage 50 ms for 12 s | A leader whose process runs for under 3/4 of its loop's busy time counts as slower by that factor. It then handed over 0.9 s after the fault |
| A leader that lost 15% of its time to the host stayed | Loop 89% busy, commit stage 38 ms | Stolen time scales the benchmark. Unit test only. A later leader with the same loss stayed, at a commit stage of 31 ms, since its loop was 65% busy and the rule needs 75% |

The first grace period was a fixed 150 ms, which a busy gateway can exceed. It now lasts while a gateway that has not reclaimed still sends, up to 500 ms.

| Option | Why not |
|---|---|
| Send the lock table to the successor | It helps only a planned handover. Reclaims also cover a crash |
| Keep the window warm on followers | The log would have to carry all keys and tags: about 20 MB/s to each follower, from the busiest machine |
| Keep notes | Each promo code now costs one read after a change, as after a cold start |

### Safety of an earlier leader's handoff

This extends step 3 of the proof in [lock-queue.md](lock-queue.md#proof-of-safety). The committed entries of generation G are a prefix of its proposals. If the head after
the last of them is at least P, the append to which G assigned P has committed there. A voter remembers that head for four generations, and not across
a snapshot. Without it, the dependent is refused as before. A reclaimed hold leaves no note.

## Result

48 machines of 2 cores, 310,000/s, single runs.

| Fault | Style | New leader after | Then |
|---|---|--:|---|
| Leader paused | `limit` | under 0.6 s | All answered. p99 by second: 82, 979, 489, 138, 88 ms |
| Leader paused (three runs) | `decide` | under 0.6 s | The total rate was back in the next second. The hot show needed 3 s in one run; in two it had a backlog before the fault and kept it |
| Leader paused (final build) | `decide` | under 0.6 s | All later arrivals answered. p99 was near 1.2 s for 7 s, while the hot show caught up at up to 74,000/s. It was 200 to 700 ms before, with a slow client machine |
| Three busy loops on the leader | `decide` | 0.9 s | 390 failed dependencies in the whole run, so the hot chain was not cut. But the hot show stayed near 20,000/s: catching up saturated its gateway, and its client was moved again and again |

## Open

- A crash loses the positions that the leader had announced but not replicated: 0, 56, 104 and 10 requests were refused for that in the four runs. Handoffs that are undecided at any change fail too.
  Naming a handoff by its attempt, and not by a position, would let the dependent wait for the new verdict.
- A change of relay lets requests overtake earlier ones. That is harmless now, but costs retries.
