# Decide: chains, forwarding and turns

## Problem

A read-then-append loop commits once per round trip on one tag. The on-sale needs 50,000 purchases/s on one show,
arriving at many processes, with the plain condition. A tenth of them also use a promo code that links the hot
show to every other one.

Unless stated, figures are single runs of `tagstore bench onsale` with 3 nodes and 16 processes, on a 32-core machine that
other jobs loaded heavily (load average 25 to 90). They rank the options; the latencies are not the product's.
No run reported a wrong answer.

## What each mechanism gains

60,000 arrivals/s for 6 s, of which 10,000/s are hot, at commit 091e369 (`--disable-chains` and so on):

| Mechanisms | Hot purchases/s | Hot p99 | Executions per purchase | Client CPU per purchase |
|---|--:|--:|--:|--:|
| Cached folds only | 112 | no answer | 2.12 | 385 µs |
| Chains only | 682 | 11.3 s | 7.45 | 126 µs |
| Forwarding and turns | 113 | no answer | 1.003 | 315 µs |
| Chains and turns | 754 | 11.3 s | 1.30 | 125 µs |
| Chains and forwarding | 9,910 | 322 ms | 1.098 | 82 µs |
| All three | 9,883 | 170 ms | 1.002 | 61 µs |

Chains and forwarding are worth little apart. Turns remove the remaining conflicts, each of which cuts a whole chain.

## Decisions

- **Owners come from rendezvous hashing over process IDs**, computed by the sender. A table of owners at the gateway
  could balance load, but losing the gateway would move every tag. The gateway only relays opaque batches.
- **One gateway relays for everybody**, not one per tag. Frames cost far more than the commands in them: client CPU
  was about 7 cores at both 150,000 and 250,000 purchases/s. A gateway per tag was not built or measured.
- **The route is chosen per fold, then per item.** By item alone, a popular promo code attracts the purchases of
  cold shows, and its owner then writes it without a turn.
- **Turns are taken on every item outside the route**, not on items known to be hot. With Zipf 0.6 over 50,000
  codes, collisions are spread over a long tail.
- **A refusal is confirmed at one position** from a ring of recent states. A private read per refusal would fetch
  hundreds of the hot show's events each time.
- **A refusal after an unanswered run is `outcome_unknown`**, unless the decider declares refusals final. A paused
  owner can wake after a refund and commit the command, and no write-free way to fence its key exists.
- **A key is probed with a chain member whose dependency was never sent.** A probe that exceeds its own limit was
  the first idea, but the gateway prepares such an append on disk.

## What failed

| Symptom | Cause | Change |
|---|---|---|
| At 100,000/s the hot show fell to 3,900/s and stayed there after the load ended | The cache evicted the promo entries of waiting decisions, so a process conflicted with itself while it held the turn | Entries in use are pinned. Conflicts after start-up went from up to 13 per half second to none |
| The same; the first guess was turns that expired after 500 ms in a backlog | Only part of it: admission before turns, and expiry after 2 s, gave 7,000/s | Kept, since every expiry can cut a chain |
| 12,000/s of 150,000/s, with owners changing all the time | Long passes delayed heartbeats, and each change of owners lengthened the passes | Heartbeats come from the sending goroutine while the engine makes progress |
| In overload the hot show got under 1% of commits | Its commands waited in two FIFO queues in turn, and each refused append failed the chain behind it | Queues are ordered by arrival; chain continuations pass a reduced gateway quota |
| A few hundred hot commits in the first second | The admission window started small, and other processes' first appends cut the owner's first chain | Full initial window; forwarding is checked again before execution. 24,000 of 25,000 in the first second |
| Latency grew with the length of the run | Suspected: each process read every event of each promo code, by estimate up to 1.5 events per purchase | The turn carries the folded state |
| The hot owner's goroutine was saturated at 42,000/s on slower cores | It also served a sixteenth of the other shows, and encoded every append | Dedication, a second goroutine for encoding, and handing back commands of lost tags. At 250,000/s, alternating three times, hot p99 went from no answer, 391 and 213 ms to 2,523, 132 and 198 ms |
| After a lost gateway the hot show stayed near 5,000/s | Each resent command that had already committed cut the whole chain. Without any gateway, every process also loaded the hot show | Resent keys are probed first, and the group waits for a gateway. After a 2 s stop of all nodes at 130,000/s the backlog drained in about 4 s, with 7,685 commands refused as overloaded; before, it lasted to the end of the run |
| A second dip when the gateway returned | The group moved back, to outdated turn states | The group follows its majority and stays. Refusals also search the history in steps of 128; neither was measured alone |
| Huge pages for the Go heap | No gain was visible under this load | Dropped |

## Client cost

Near saturation the clients spent 55 µs per purchase at first and 29 to 39 µs at the end, load generator included.
The goal was under 20 µs. These changes were measured only together, because the noise exceeded each one's effect:
one frame per pass (`Client.Batch`), passes 3 to 8 ms apart under load, no key lookup for a fresh key
(`KeyCreatedAfter`), no caching of single-use items, the tag filter, and decoding off the engine's goroutine.
Before encoding moved to a second goroutine, about 58% was on the engine's goroutine. The profile is flat: allocation and collection take about a
fifth, and system calls and wake-ups about as much.

## Faults and other runs

At commit 07a255e:

| Run | Result |
|---|---|
| One show (`--hot-share 1`), 16 processes | 51,418 purchases/s, p99 77 ms, 1.000 executions each |
| The same, 100 processes | 51,484/s, p99 144 ms (limit missed), 1.006 executions each |
| The same, 16 processes, 60,000 seats | Sold out exactly; 506,167 true refusals at p99 37 ms |
| The hot owner killed at 150,000/s | Hot sales paused for 524 ms |
| The full workload at 305,000 arrivals/s | 228,240/s, 18,108/s hot: missed on the shared machine |

## Open

- With 100 processes the clients spent 85 µs per purchase at 120,000/s and missed the latency limits. Batches are
  small, and a popular code's turn passes through up to 100 processes. Granting it first to the longest chain, or
  routing cold shows by promo code with a turn, might help.
- When the store is saturated, the hot show gets about one process's share of it, not its share of arrivals.
- A new owner starts from a snapshot, so it has no tag filter for that item and reads each narrow item.
- One promo code for 30% of buyers was not measured.
