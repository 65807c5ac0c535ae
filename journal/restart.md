# The restart of all servers under load

## Problem

On 48 small machines, the full rate returned 4 to 7 s after the start of all servers, and up to 220,000 calls failed after an outage of 3 s.

Method: three nodes of two threads with TLS, and two client processes of 19,400 arrivals/s each, all on five cores of a machine with a load average of 20 to 100.
The nodes were killed after 14 to 40 s, and started 3 s later. "Cold" runs also evicted their files from the page cache. Times are seconds from the start, for the slowest node.

| Wait | Before | Cause | After |
|---|---|---|---|
| Until the listeners open | 0.5 to 1.1, once 2.0 and 4.9 | The heap is mapped first, and the host has reclaimed that memory. In some starts `make` also cleared all of it | 0.1 to 0.3 |
| Comparison of logs, election, registration | 0.25 to 0.35 | | The same |
| Copy of the last segment, replay, metadata of the index | 0.6 | Up to 64 MiB of log, and one cold read after the other | 0.25 to 0.35 |
| The index catches up | 1.3 to 2.5 | It applied 1.5 million appends | 0.6 to 0.9 |
| The first lookups | About 1 | Each reads pages of three routing tables, in turn | 0.2 to 0.5 |

Redials (at most 160 ms), the gRPC backoff (600 ms), leases and the empty conflict window all end before the index has caught up. The TypeScript and Python clients pause for at most 500 ms, by their source.

## Each change

Cold, `totals`, three rounds over the consecutive commits. The noise is about 0.5 s.

| Commit | First 1,000 commits | 40,000 commits | Kept |
|---|---|---|---|
| Before | 2.8, 3.4, 4.1 | 3.5, 4.2, 4.7 | |
| The heap is mapped in the background (de2462b6) | 2.7, 2.2, 3.5 | 3.4, 3.3, 4.1 | Yes |
| Direct reads ahead for the index (5d703e8b) | 4.2, 2.5, 2.5 | 4.9, 3.0, 3.9 | No |
| Memtables flush in turn, once per 524,288 entries and core (15d2533e) | 1.9, 2.0, 3.3 | 2.8, 3.0, 4.5 | Yes |
| The log's end and the routing tables are preloaded (80df5aad) | 2.7, 2.4, 1.5 | 3.6, 3.3, 2.7 | Yes |
| A cold index splits a large request among 16 readers (6497dbe1) | 1.8, 1.6, 2.4 | 2.8, 2.3, 3.4 | Yes |
| A checkpoint per 8 MiB and core (934f060a) | 1.4, 1.5, 2.1 | 2.3, 2.1, 3.8 | Yes |
| Lookups that all replicas refuse are repeated every 50 ms (43ff9821) | 1.8, 1.7, 2.6 | 2.9, 2.5, 3.7 | No |

The runs at 4.2 and 2.7 lost over a second to the clearing of the heap. It did not recur in 45 starts of a node after its fix. The gain of the split is within the noise, and rests on two rounds of three.
The checkpoints shortened the replay itself from 0.21 to 0.46 s to 0.07 and 0.12.

Five cold restarts each of one store of 3.5 million purchases, without a backlog:

| | Registration until the index has caught up | p50 of the next second's purchases, ms |
|---|---|---|
| Direct reads and the preload | 0.87 to 1.09 | 6 to 16 |
| Without the preload | 0.98 to 1.23 | 231 to 315 |
| Without direct reads | 0.60, 0.66, 0.70, 1.24, 1.32 | 6 to 10 |

Direct reads spare the page cache its first touch of memory, which costs 2 ms per MB in some runs and little in others. The means were equal.

The earlier flushes cost 30.9, 32.2 and 32.2 µs per purchase on the servers, against 31.1, 30.0 and 32.1, in 35 s at 77,600/s. Their further merges in a long run were not measured.
Keeping a copy of the memtables on the disk was not tried: it would add two thirds to the log's writes, or not survive a power loss.

## The order of service

**Go client.** A resend, and the second request of a command, joined the end of the queue, behind up to 100,000 newer calls. They now have a queue of their own, in the order of their calls, which is sent first.
A resend whose partition fails while others serve still goes to the end, or such calls could take the whole window.

**Deciders** refused nearly every command from the second second of an outage on, because their queues were 1 s old. Three changes, of which the first alone left 0 to 129,000 refusals in four runs:

1. The age of a queue refuses nothing while the store serves no request, and for as long afterwards.
2. The call window grew by an eighth in every period without an answer, and so passed the whole backlog on to the executors. It now pauses from 0.4 to 6 s, and the backlog waits in front of it, in order.
3. The coordinator dismissed an owner whose process stalled while it worked off that backlog, in both traced runs. The move cost 1 to 3 s of the rate. Such stalls are not reported, for at most 10 s.

## Result

Three alternating runs each. The later binary also has other work of those hours.

| | First 1,000 commits | 120,000 commits | Failed calls | Overtaking hot purchases |
|---|---|---|---|---|
| `totals`, cold, before | 3.2, 2.7, 3.7 | 4.4, 3.6, 4.9 | 0, 0, and 1,507 dropped arrivals | 34,794; 27,372; 31,631 |
| After | 1.7, 2.0, 1.9 | 4.1, 3.8, 3.6 | 0 | 364; 0; 61 |
| `decide`, before | 2.4, 2.4, 2.4 | 5.1, 5.0, 5.1 | 181,659; 189,334; 162,839 | 35,490; 41,301; 42,820 |
| After | 1.2, 1.7, 1.8 | 2.8, 4.2, 4.0 | 0 | 8,978; 25,309; 27,773 |

On 48 small machines at 5db31276, two outages of 3 s at 310,000 arrivals/s with `totals` failed no call. The first second after the start committed nothing, the second 280,000 and 131,000, and the third 997,000 and 725,000.

## What remains

- With a cold page cache, the second after the first commits has only about the rate of the arrivals, and the backlog ends little earlier than before. The totals of popular tags are read from the runs again, which are too large to preload.
- With `decide`, each process is served in order, but the processes work off their backlogs at different rates. That is the likely cause of the remaining overtaking.
- The store opens its files only after the registration, 0.3 s after the start.
