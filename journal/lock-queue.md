# One lock queue for all writers

## Problem

Five mechanisms arbitrated a contended item, and none of them saw every writer. Beside 500 appends/s with limits, `Decide` fell from
20,000/s to under 100/s. On 48 small machines, the lock of a promo code was held for a whole commit, and the popular codes queued for seconds.

All figures come from a 32-core machine that other jobs loaded (load average 20 to 60), or from the simulator.

## Decisions

- **The queue lives in the sequencer leader.** Every append passes there, so nothing is broadcast, and the leader knows when an item last
  changed. A grant therefore usually saves the holder its read and the partition its lookup.
- **Locks are checked last.** An append that would be refused anyway, such as one for a sold-out show, never waits.
- **There is no quantum.** A holder is told at once that somebody waits, serves what it has queued, and queues again. The time that it
  holds the lock then follows its backlog, without a constant.
- **Waiting appends are resubmitted by their gateways.** Deciding them inside the leader would save a round trip, but a batch is decided once and
  logged with its verdicts, and a second way to commit would need its own recovery.
- **Plain writers share one hold.** A hold for each would lengthen every other writer's wait by a read and an append per plain writer.

### Why nothing deadlocks or starves

- Chains acquire in the order of lock names, and a release never waits for a reply.
- An append keeps its earlier groups while it waits for the next lock, but a group blocks no append.
- A member of a chain can wait for a lock while its chain's last attempt, behind it, keeps another lock draining. Two chains can do that to each other.
  So a lock does not drain for a chain whose members have waited for 150 ms ([hot-chain.md](hot-chain.md)).
- For the same reason, a handoff fails when its chain has waited that long: a follower could hold the lock that the member waits for.
- Letting the members of any lock holder ignore locks would have been simpler. But a busy process always holds some lock, so it would cut the hot chain at will.
- Every hold that others wait for has a timeout, and an append ignores locks after 4 waits or 1 s.

## Handover

| Design | The lock is unavailable from the grant until |
|---|---|
| Release after the results | the holder has its append's result, and its release has reached the leader |
| Release behind the append (draining) | the leader has committed that append |
| Handoff (tentative) | the holder's release, sent with the append, has reached the leader |

All three are in 83ed938: the holder chooses when to release, and the next one whether to accept a handoff.

`BenchmarkHandover` in the simulator (94f54c1): one code, 16 processes, 1,000 commands, round trips of 3 ms, fsync 4 ms, and 5 ms from a grant to the
arrival of the append. Latency in ms, as median and p99. No run had a conflict.

| Uses/s | After the results | Draining | Handoff |
|--:|--:|--:|--:|
| 10 | 30, 103 | 29, 66 | 29, 40 |
| 40 | 187, 356 | 78, 190 | 31, 48 |
| 80 | 289, 485 | 178, 323 | 34, 61 |
| 160 | 300, 562 | 223, 392 | 58, 104 |
| 1,000 | 293, 581 | 231, 438 | 94, 160 |

On real processes, 3 nodes and 16 clients on one machine, alternating runs of 5 s at load averages of 50 to 95. A commit takes about 5 ms
there, so few requests meet a held lock: about 2% of the promo purchases at 60,000/s.

| Workload | Draining | Handoff |
|---|---|---|
| `onsale` at 60,000/s, p99 of the hot show in ms (9e3d12b) | 72, 104, 167 | 57, 185, 10,682 |
| `hot-promo` at 30,000/s, p99 of promo purchases in ms (9e3d12b) | 549, 434, 565 | 573, 356, 889 |
| `mixed-writers` at 50,000/s, p99 of buyers in ms (d0c2e4e) | 184, 334, 1,352 | 299, 225, 287 |

These runs do not separate the two, except by the one collapse. In `mixed-writers` no two writers share a note format, so both columns drain.

**Both are kept.** The handoff is the default between equal code, because only it keeps a popular code near 100 ms at round trips of 3 ms. Every other pair of writers drains.

### Cascades

The price of a handoff is that one process's conflict cuts another's chain. The collapse above, and one in two earlier runs, happened only with handoffs.
In a trace of a milder case, conflicts on shows early in the run failed 26 handoffs, and 18,000 appends then failed through their dependencies.

| Change | Result |
|---|---|
| An executor declines handoffs for 500 ms after a cut (bd8ddde) | Before it, failed states circulated without end |
| The leader drops the notes that derive from a failed append (1ae457d) | Covered by a test; not measured alone |
| A new owner waits until the previous one has finished (f44f38b, 4b64f92) | Removed most of those conflicts. In 10 runs at most 1.003 attempts per purchase; one of them reached only 36,000/s, for an unknown reason |
| Decline handoffs for 1 s after each change of owners | 7 runs without a conflict, but there was no cascade left to prevent. Dropped; it may help after a crash of an owner |

### What a handoff depends on

The first design had the dependent count the foreign events in flight, and the leader answer `wait` if their append was undecided. It was not built:

- The base position of the counts never advances while a lock stays contended.
- A `wait` on the hot chain fails the dependencies of every member behind it, and all those are submitted again.

Instead the gateway holds the dependent back until the leader names the earlier append's position, and uses that as the guard's start.
The notice is sent when the leader decides, not when it commits, which keeps a Raft round out of each step of a queue.

### Proof of safety

Let append A carry a guard on item I, and let its writer leave the note S: the fold of I through A's own events. Let B rely on S.
Claim: if B commits, B's writer decided on the fold of I over the whole log before B.

1. B commits only with a guard on I that starts at P, and with the generation G. Its gateway took both from a notice of leader G
   with the number of the handoff that came with S. Any other end of the handoff fails B.
2. G sent that notice only on giving A's attempt the verdict `committed`, with P as its last position. A duplicate does not count.
3. Only G accepts B, and it does so after deciding A. G's verdicts enter the log in order, and it proposes nothing after a dropped proposal.
   So if B's entry commits, A's has. A generation is a term and a counter, because one term can have several leaders.
   [leader-change.md](leader-change.md) extends this step to later leaders.
4. A passed its own guard, so S is the fold through P. If A relied on a handoff itself, this follows by induction on log order.
5. B's guard admits, after P, only the events of its own chain that it saw, which is the ordinary rule for a chain member.

No step assumes that a lock was exclusive. A committed grant rests on one more fact: the table sees every commit of its leader, a new lock
starts from the conflict window, and a grant is sent only when the positions in it have committed.

A resent request can get a second grant with another note. Step 1 needs the handoff's number for that case; the claim's ID is not enough.

## Mixed writers

The first run of `mixed-writers` sold 17,000 of 50,000/s. A trace of the lock showed a cycle of 400 ms: the other deciders held it for 25 to 100 ms each,
and the plain loops until their timeout, because all of them began to read the hot show's burst only after their grant.

The design had a plain writer get its conflict reply with the lock. That was the wrong guess: the loop must read those events anyway, and can do so while it waits.
Commit 0a81e58 made four changes, which the machine's load did not allow to measure alone:

- A chain that lacked 256 events or more last time reads while its request is queued. The other deciders' holds fell to 4 to 27 ms.
- A conflict reply waits for the lock for at most 20 ms. Some delay remains so that a writer with few retries outlasts a cycle.
- Plain writers get a second commit per hold. With one, a cycle of 56 ms gave them 16 commits/s.
- A hold serves up to 12,288 decisions, not 6,144, which was too few for any cycle above 120 ms.

The cycle is then about 40 ms divided by the share of time that the hot owner is idle, so it depends on that owner getting a core. In twelve runs
at load averages of 61 to 109, buyers got 34,000 to 49,500/s at a p99 of 184 ms to 2.4 s, and the loops 1 to 31 commits/s. The calmest seconds had a p99 of 70 to 110 ms.
The target of 150 ms was not met in a whole run, and no run had the machine to itself.

## Cost in the leader

`BenchmarkCommit`, batches of 512 purchases, busy time of the leader's loop per append, three runs each:

| | ns |
|---|--:|
| Before the lock queue | 558 to 631 |
| No lock exists | 554 to 646 |
| A lock for every tenth purchase, among 50,000; a Go map behind a bit filter (bcfd524) | 1,140 to 1,166 |
| The same with a table that a batch prefetches, inline queues and reused claims (94f54c1) | 834 to 974 |

Nearly all of the cost is cache misses. The three changes were measured only together. A lock use adds 7 bytes per append to the leader's input.

## The storm

The gateway's holder and parked appends were to be deleted. Without them (13c2eba), every contender that has read the latest state is written to disk.
Nine alternating runs of 6 s at 50,000 attempts/s:

| | Commits against a lone writer, median and range | Runs below 0.8 |
|---|--:|--:|
| One candidate per lane | 1.01 (0.64 to 1.53) | 1 |
| Every contender is written | 0.78 (0.66 to 1.00) | 6 |

So a lane still defers the writes of contenders behind one candidate (55844b9), now for one item per append. That orders no writers; it only
waits for a conflict to become known. Taking the leader's lock before each write was not built: it needs the same list in the lane, and one more round trip per commit.

Four later rounds at load averages of 52 to 78, as commits against a lone writer and the bystanders' p99 against its calm value:

| Build | Commits | Bystanders |
|---|--:|--:|
| 6f562e1 | 0.55 to 0.98 | 1.2 to 2.3 |
| The parent of 83ed938 | 0.77 to 0.95 | 0.9 to 3.7 |
| 55844b9 | 0.87 to 1.15 | 1.3 to 2.0 |
| d0c2e4e | 0.68 to 1.05 | 0.7 to 1.9 |
| d0c2e4e without locks for plain writers | 0.70 to 0.91 | 1.5 to 2.5 |

At load averages of 74 to 152, d0c2e4e reached 0.39 to 0.70 and 6f562e1 0.69 to 0.74. The fall since 55844b9 is not caused by the plain writers' locks, and was not traced.

## Open

- Decisions with several contended locks multiplied their waits. [lock-sets.md](lock-sets.md) replaced the order of names.
