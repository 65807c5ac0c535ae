# Decide: chains, forwarding and turns

This is the first engine, up to be8a467. [decision-engine.md](decision-engine.md) has its successor.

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
- **A refusal after an unanswered run was `outcome_unknown`**, unless the decider declared refusals final. A paused
  owner can wake after a refund and commit the command. Fences replaced this; see [keys.md](keys.md).
- **A key was probed with a chain member whose dependency was never sent**, until the store got a key lookup. A probe that exceeds its own limit was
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

## Second round

Figures are single runs of 3 to 10 s on the same shared machine, where equal runs differed by up to five times in p99.
"Delayed" means a temporary patch that added 6 ms to each relayed frame, 6 to 8 ms to reads and 8 to 12 ms to appends.

### Where the time went

A trace of every 32nd decision at 250,000/s showed a median of 38 ms, of which the append took 18. The rest was four waits
for a pass and two for a gateway frame. Of the slowest 2% at the owner, 56% had a promo code (36 ms for its turn), 39% were
plain purchases (70% of them with a read), and 5% were refusals.

**The slow first second was not Decide's.** Cold caches and cut chains were the suspects. But new processes with new tags
had p99 46 ms on a cluster that had served for 4 s, and 130 ms on a new one.

Hashing can give several hot shows to one owner, and dedication did not correct that: one run had 49,000/s on one process and at most
9,000/s on each other. That may explain the p99 of 3.8 s on separate machines; it was not reproduced there.

| Change | Commit | Gain by itself |
|---|---|---|
| Gateway frames start the passes | ea099a1 | Median at 150,000/s: 28 to 20 ms; delayed, 61 to 49 ms. Client and server CPU rose 5 to 10% |
| The sender requests the owner's turn | ea099a1 | Mean wait for a turn: 6.3 to 0.6 ms; delayed, 18.4 to 6.0 ms |
| Overloaded owners shed keys | 582f2be | The second busiest owner has 7% of the commands, not 11 to 14% |
| At most 16 owners | 582f2be | 100 processes: 183,000/s at 83 µs, where 98,000/s at 170 µs had been measured |
| Appends in flight follow an owner's share | 582f2be | At 600,000 arrivals/s the hot show gets 14.7% of the commits for 16.7% of the arrivals. Not measured alone |
| An optional item is never the route | 582f2be | One promo code for 30% of 150,000 buyers/s: 18% failed before, none after |
| A turn on an item that was only read ends at once; waiting for a turn takes no capacity | b8516c0 | The same load: first-second p99 983 to 171 ms, then 23 to 27 ms |
| The filter grows by shards, to 64 MiB | b8516c0 | False positives: 0.2% at 1 million tags, 1.2% at 21 million, 1.9% at 30 million |
| Reservations | 2c25a51 | See below |
| Implied condition items are not sent | 70c138b | About 1.2 µs of server CPU per purchase, in two pairs of runs |
| Stored states of narrow items | fcfbf89 | 200,000 buyers: reads for 4% of plain purchases, not 14%; p99 of hot refusals 123 to 47 ms. About 1 µs more in clients, 0 to 3 µs less in servers |

Several relays (02b5b40) are covered by a test of their choice only: their gain was not measured.

A narrow state needs a 92-bit hash. With 8-byte slots the table would be smaller, but by calculation it would confuse two
buyers about once in eleven years at the peak rate, and the store could not detect that.

### Client CPU

`pprof` does not show the runtime's monitor thread. `perf` put it at 13% of the clients' time, and scheduling at 18%.
Most of the rest is cache misses.

| Change | Result |
|---|---|
| Raw system calls on client sockets, which do not wake the monitor thread | 41.5 to 35.8 µs. A timer slack of 1 ms gained as much, but a library cannot impose it |
| Small batches are encoded on the engine's goroutine | 35.8 to 33.4 µs |
| Benchmark workers that share cores use only the threads that they need | 36.9 to 30.2 µs. This tunes the load generator, not the product |
| Pools for decisions, members and entries (b8516c0) | 1 to 8% **slower** in three pairs; removed in c15a4fa |
| Loading a batch's memory ahead, and decoding turn states off the engine | The hot owner's serial time: 9.4 to 7.2 µs per decision (7.5 with narrow states) |
| Decoding commands on the engine; huge pages; a frame interval of 4.8 ms | No gain beyond the noise, or a loss of latency. Dropped |

At 300,000/s the clients now spend 22 to 26 µs per purchase; the goal was 18. Much of it is per pass: at 565,000/s it is 16.5 µs.

### Plain clients on the hot tag

Beside one read-then-append loop, `Decide` committed almost nothing of 50,000 commands/s. The plain writer learns of its own
commit first, so it wins every race; only the opposite starvation had been handled. Reservations fix that. Three versions failed:

- Every process reserved a starved key, not only its owner. Their short reservations used up the gateway's allowance.
- Conflicts were counted per command, but a different command leads the chain each time.
- Reservations grew with every conflict. The equally long ban after one then cost more than it had gained.

`Decide` now commits 42,000 to 50,000/s, at a p99 between 0.1 and 1.5 s. One plain loop commits 20 to 110/s, and 64 loops 15 to 70/s together.

### Other runs

| Run | Result |
|---|---|
| 310,000 arrivals/s, 10 s (cf0b0f9) | 304,363/s, 50,251/s hot; p99 48 ms hot and 42 ms other; 21.7 µs. Beside heavy test load: 241 and 307 ms |
| The same, delayed | 303,565/s; median 45 ms, p99 81 to 84 ms, p99.9 at most 277 ms. Beside heavy test load: p99 614 to 811 ms |
| 100 processes, 310,000 arrivals/s, 8 s (fcfbf89) | 304,421/s, 50,362/s hot; p99 47 ms hot and 39 ms other; 33 µs |
| One show, 150,000 arrivals/s, 4 s (70c138b) | 148,904/s, p99 53 ms |
| One show, 100,000 arrivals/s, owner killed after 3.7 million events (fcfbf89) | p99 27 to 55 ms until then. 33,517 purchases in that second and 102,726 in the next; the backlog was gone after 3 s |
| Hot owner killed at 280,000/s (02b5b40) | No dip in any second; p99 192 ms in one |

### A stopped home gateway

At 310,000/s, two of three `stop-gateway` runs left the hot show slow for 3 s, and 13,000 to 23,000 commands failed.
Moved owners, lost caches and expired turns were the suspects. A trace of every heartbeat showed another cause: when the home
gateway's session ended, every process ran its waiting decisions without their turns. They conflicted on promo codes, and each
conflict at the hot owner cut its whole chain. A cut purchase also needs a read, since the filter already has its buyer.

The waiters now request their turns at the new home gateway. Single runs at 150,000/s with the home gateway stopped;
the machine's load differed, so only the counts compare:

| | Conflicts after the fault | `dependency_failed` after the fault | Executions per purchase |
|---|--:|--:|--:|
| Before | 185 | 37,174 | 1.028 |
| After | 0 | 5 | 1.001 |

Forwarded commands still wait 0.8 s for the session timeout. Halving it once another member had moved showed no gain in one run,
and was dropped. In that run the hot owner also appended through the stopped gateway, and its commits paused for 1.2 s. An owner
then changed its claim during the burst of resent commands, and about 90 conflicts followed, none at the hot owner.

## Open

- A code for 30% of buyers that is never used up gives its commands a median of 420 ms. Its turn passes through 16 owners,
  each with a large batch. That run's answers are unchecked, since the checker assumes the limit. Fewer owners should help.
- A new owner has neither filter nor narrow states for the hot item, and reads for every decision from then on.
- A ten-minute run was not made on this machine; the longest was 42 s.
