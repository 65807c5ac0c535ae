# The decision engine as a state machine

## Problem

The first engine ([decide.md](decide.md)) was fast only among equal Go processes. Beside 500 other appends/s, it fell from 20,000/s to under 100/s.
It arbitrated an item in five ways, read clocks and sockets, and could not run in the simulator or for another language. Its last commit is be8a467.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| How is user code called? | One batch of folds and runs | A gateway can send it to a worker. A run counts only if its entries still have the versions that it saw, so replies may arrive meanwhile |
| How is a refusal proven? | It follows the versions that it saw | The commits around it delimit their validity. This replaced a ring of past states |
| How is a resent command answered? | Every append stores a receipt, also with a generated key | Replays became rare, and need only checkpoints. Each such record grows by 12 bytes and its result |
| Does a grant advance an entry's position? | No | That would save a partition lookup, but the condition would no longer check the lock |
| Which states are exchanged? | Those of folds that capture no variables, within one executable | `newFold("EUR")` and `newFold("USD")` have the same code. A function without captures has its closure object in the executable, which takes one `unsafe` read to see |
| What if the chain's own appends keep conflicting with a decision? | It moves to a second chain | The sequencer then makes the first one wait like any other writer |
| How are commands encoded? | A binary form compiled by reflection | Only equal executables exchange them. A purchase takes 1.8 µs to encode and decode, against 11.4 µs in verified JSON (busy machine). Results stay JSON, because they are stored |

Kept, for the gains in decide.md: the tag filter, the table of narrow states, and encoding on a second goroutine. Dropped without a measurement of their own:
software prefetching, and the capacity that followed an owner's share of the commands.

## What failed

"Quiet" is a virtual machine with 32 AMD EPYC cores that ran 3 nodes and 16 clients and nothing else. "Busy" is one with a load average of 60 to 130.
Figures are single runs of 4 to 8 s. No run had a wrong answer.

| Symptom | Cause | Change |
|---|---|---|
| Three processes stood still for 500 ms at a time | A decision used a lock while it waited for the reply to an append, which itself waited for a lock | It leaves its locks first |
| 2.2 executions per purchase, and failures without any conflict (busy) | Chains passed each other handoffs that depended on a failed append | No handoffs for 500 ms after `dependency_failed` |
| At 200,000/s the hot show fell to 4,469/s (quiet) | A grant reported the chain's own commit as a change, and the executor forgot its valid writes. The next append conflicted with them | It keeps writes that it can extend. With a request limit that cuts lower: 32,500/s |
| In overload the hot show committed nothing for seconds | A bound on requests does not count waiting decisions. 120,000 of them held promo locks until those were revoked, and each revocation cut the chain | Admission per route |
| At 450,000 offered, 77,000/s committed (quiet, with 47 s of CPU wait for the host) | An owner refuses a command only after it has been forwarded | Shedding at the origin: 211,000/s |
| Shedding with one count per process: down to 9,000/s at 300,000 offered | Probably the commands of the stalled hot show filled the limit, as in [overload.md](overload.md) | Counts by route again. The simpler rule is in eca8278 |
| Decisions with 500 items: median 5 s (busy) | Each took the others' unused locks again and again | Reserving those locks for 250 ms made it 11 s. One lock for all wide decisions: 287 ms, and 44 ms when quiet |
| Three of eight hot items, without forwarding: 662 of 3,000/s (busy) | Probably cycles of handoffs through two locks, which the sequencer cannot see | No handoff for a decision with two contended locks: 2,422/s. An earlier run without the change had 2,086/s, so the gain is uncertain |
| One promo code for 30% of buyers: 2,900 of 30,000/s (quiet) | The code became the route, and its owner locked every show | An optional item is never the route: 19,900/s, and 29,100/s with the later changes |
| 2% of the callers time out within 20 ms, 5% after 0.5 s, and half of those repeat their key: about 2,500 of 12,000/s, without recovery (busy) | The first run was in flight, so the lookup missed it, and the second member with the key cut the chain. Each cut made more callers time out | Commands with one key queue in the executor: 12,000/s, and 2 cuts in 12 s |
| Beside 100 appends/s with limits and 25 conditional appends/s on 20 hot buyers: 26 conflicts in 12 s, and once 10% of 12,000/s for 2.5 s (busy) | A narrow item counted as fresh if it had been refreshed during the call, even before another writer held the route's lock | It is read again if the grant reports a later change: 2 conflicts |

Both handover designs, with their numbers, are in [lock-queue.md](lock-queue.md#handover).

## Results

Quiet, with the ordinary application. p99 is that of the slowest class, in ms. A star marks a run in which the CPUs waited 5 to 46 s for the host.

| Workload | First engine (be8a467) | This engine |
|---|---|---|
| `onsale`, 150,000/s | p99 135\*; 88 µs of client CPU | p99 61\*; 69 µs |
| `onsale`, 200,000/s | | p99 89, 95 and 138\*; 59 to 61 µs |
| `onsale`, 225,000/s | | 221,000/s; p99 91 and 130; 54 to 58 µs |
| `onsale`, 250,000/s | | 245,000/s; p99 195 |
| `onsale`, 300,000 to 310,000/s | 68,000/s\* | 234,000/s, and the rest refused |
| The hot show alone | 99,600/s; p99 154; 71 µs | 99,600/s at p99 80; 103,300/s at p99 53; 102,300/s at p99 231\*; 49 to 63 µs |
| `mixed-writers` | | 49,200 to 49,400/s; p99 96, 116 and 167\*; the loops commit 36, 29 and 18/s |

At 250,000/s, servers and clients take 49 and 52 µs per purchase, which is 25 of the 32 cores. So 300,000/s needs less CPU on both sides. The clients'
profile is flat: a purchase allocates about 7 KB in over 30 places, and the default collector takes a fifth of the time.

| `contention` scenario | `decide` | `naive` |
|---|---|---|
| `write-only`, 50,000/s | p99 24 | p99 20 |
| `write-mostly`, 50,000/s | writers' p99 230, readers' 709 | 53 and 676 |
| `hot-promo`, 100,000/s | 98,600/s; p99 893 with the code, 51 without | 49,900/s, of which 22 with the code |
| `several-hot-items`, 20,000/s | 19,900/s; p99 438 in the first second, then 21 | not run |
| `wide-decisions`, 20,000/s | p99 27, and 127 for the wide ones | not run |
| `untagged-item`, 5,000/s | 4,991/s; p99 17 | not run |

## Size

Without tests. A constant is a named number, not a member of an enumeration.

| | Lines | Constants |
|---|--:|--:|
| Before: `client/decide` | 4,483 | 89 |
| After: the executor | 3,203 | 39 |
| The router | 1,580 | 24 |
| The driver | 586 | 7 |
| `client/decide`: API, codecs, hashes | 1,427 | 5 |
| After, in total | 6,796 | 75 |

The code grew. It gained notes, handoffs, snapshots, a binary codec, limits and counters, and it now also serves other languages.

## Open

- In `write-mostly`, coordination loses: the writers wait while a reader holds the tag's lock. Probably most of that time is the read of the events that it lacks.
- Decisions that need several contended locks from different processes wait for seconds, since each holds one lock while it queues for the next.
- A command keeps its `IsOwned` hint while it waits. After a change of owner it can conflict, and through a handoff cut a hot chain.
- In overload the hot show gets 8 to 9% of the commits, for 17% of the arrivals.

## Several contended items

`go test ./client/decide -run '^$' -bench Shapes -benchtime 1x` offers 5,000 transfers/s between 2 of 200 accounts from 8 clients with `TrustsPeers`, and varies one
parameter at a time. One node and the clients share a process on 8 cores, for 5 s, of which the first is not measured. The retry loop reads only the head, which is its
best case. The plots show the median and range of three runs at `c259de8`. `Decide` committed every transfer in each; the benchmark does not check the log.

![p99 against accounts](plots/shapes-accounts.svg)
![p99 against accounts per decision](plots/shapes-items.svg)
![p99 against processes](plots/shapes-processes.svg)
![p99 against releases running together](plots/shapes-releases.svg)
![p99 against added round-trip time, ms](plots/shapes-round-trip.svg)
![p99 against transfers/s](plots/shapes-rate.svg)
