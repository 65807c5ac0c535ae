# The latency of an append at the peak

## Problem

At 310,000 arrivals/s on 48 machines of 2 cores, `limit` had a p99 of 90 to 128 ms, depending on the machines. In `decide`, an append took 41 ms
in its gateway and a member of the hot chain 53, where the budget is 25.

## Method

Two clusters differ more than most changes do. A private build therefore changed its settings every 2 s, by the wall clock on all machines, and kept
histograms and the machine's CPU time per setting. Each figure is from one run of 40 to 100 s in the `decide` style, with 2 to 10 periods per setting.
Differences below 1 ms or 0.03 cores are noise, and so is most of the variation of a p99. That build is not in the history.

## Where the time goes

| Step, before these changes | Mean / p99, ms | On the hot chain |
|---|--:|--:|
| Client to gateway and back | 5 | 12 |
| Wait for the epoch | 6.1 / 16 | 1.4 / 11 |
| Lookups, then quorums | 7.3 + 2.1 | 23.6 + 0.4 |
| Of that, inside a replica, with its sync | 1.8 / 7 | |
| Wait for the rest of the epoch | 3.2 / 21 | 2.0 / 21 |
| Commit | 22.7 / 59 | 25.2 / 59 |

Most of a round trip is queueing for cores. A machine is throttled by its host from about 1.4 busy cores, and gateways had 1.2. Nearly half of that is the
network's tunnel, at about 65 µs per packet. A forwarded epoch takes 14 ms at the forwarder, which waits for the slowest of 8 replica sets, and 7 ms to get there and back.

We expected garbage collection in the tail. It is not: 7% of the 100 ms intervals with a collection had a slow append, and 6% of the others.

## What each change gained

| Change | Gain |
|---|---|
| The Go client pauses up to 3 ms between batches | Gateways 1.17 to 1.10 cores, for 0.6 ms |
| Epochs of 16 ms instead of 12 | Gateways 1.21 to 1.13 cores, storage 1.14 to 1.09; 0.7 ms more before the commit, and 3.7 ms less on the hot chain. 20 and 26 ms only added latency |
| Forwarded lookups are hedged after twice the forwarders' latency | Hedges per hot append fell from 10 to 12% to 2 to 3% in three runs, but stayed at 9 to 12% in four others, some with older binaries |
| Prefetching 16 appends at a time | 0.77 to about 0.72 cores in the process, averaged over the three machines that had the hot chain in turn |
| Forwarders are chosen by the leader's table, not by their replies | No measurable latency. The relays of commands no longer get epochs, and a rate threshold is gone |
| A forwarder without an unanswered epoch is preferred | Checks of the hot chain 28 to 25 ms, in a prototype with a slightly different rule |
| A saturated gateway forwards all its epochs | About 80% to 50% of its machine. Doubling its epochs instead gave a cluster-wide p99 of 172 ms against 94 |
| The heaviest client is exchanged for a lighter one | From 83% of one machine to 45% of a fast one, where the hot chain was as fast as other appends: 40 / 70 ms |
| Idle gateways keep their connections; a sudden load shows sooner | First frames had waited 75 ms for handshakes. With all changes, the first second of `limit` had a p99 of 72, 89 and 166 ms |
| Long reads avoid a saturated gateway; hot tags are counted by fingerprint | Not measured alone. They were 7% of a gateway, and 3% of the hot one's process |

## What failed

| Idea | Result |
|---|---|
| Commit batches 3 ms after the first ready append | 0.9 ms less wait, but more work for the leader: commit 24.7 to 27.7 ms |
| Not waiting for an incomplete epoch; epochs of 8 ms | No gain; the second added 0.06 cores to gateways and storage |
| Splitting a hot epoch among 2, 4 or 8 forwarders | Each answered sooner, but the frames saturated the hot gateway: 38, 43 and 51 ms before the commit, against 29 |
| The hot gateway sends directly, or only to the hot replica set | 44 and 31 ms |
| Every gateway sends to one replica of each set, which forwards; epochs of 15 ms | Gateways 1.21 to 0.97 cores, but storage 1.14 to 1.22, and 22 ms against 18. Storage limits long runs, so it was dropped. With more storage machines it may win |
| The same for the hot gateway only, with its short epochs | 49 ms, with frequent stalls |
| Forwarders report each replica's latency; the slowest replica's frame goes last | No gain |
| An idle loop writes its frames itself; raw system calls; four threads | No gain in latency, and at most 0.03 cores |
| A small heap on the hot gateway; pacing responses; dropping late acknowledgments | No gain |
| Choosing the hot gateway by a processor benchmark | It gave 54 to 70 µs on machines whose cost per append did not follow it. That cost is cache misses |
| The commit request beside the prepares | Not built: a commit requires durable quorums, and the lookups' results |

Two mistakes in the exchange of clients showed only on the cluster. A gateway that forwards looks idle, so the hot client was moved to the slowest machines.
And on a starved gateway that client got so few answers that it looked light, and stayed for 6 s.

## Result

Single runs of 34 to 50 s, with the other roles' changes of the same day. All answers were checked.

| Run | Result |
|---|---|
| `limit`, three runs; p50 / p99 of the slowest class | 47 / 91, 53 / 115 and 68 / 128 ms. In the last, the leader's machine was slow and commits took 31 ms instead of 14. None met the limit in every window |
| The first of those had a gateway beside two busy loops, and then one paused | p99 103 ms and 565 ms for one second each; no failure |
| `decide`, two runs | p99 by second 120 to 230 ms, once 330; 285 and 379 in the first second |
| Its hot gateway is paused | The rate is back after 1 s, and the former latency after 3 s |
| Its hot gateway runs beside two busy loops | After 2 and 6 s, without a failure. Before the last fix, 134,000 commands were refused in a run with both faults |

## One machine

The idle append had not become slower. Its median is 1.8 ms if the client's gateway is on the leader's node and 2.0 to 2.3 ms otherwise, at ead39c6 too
(four alternating runs each).

Three nodes still take 3.2 to 3.5 cores at 1,000/s. A purchase causes 12 frames and up to 6 syncs, and writing frames without a goroutine switch changed nothing.
One core would need batches of about four purchases across all lanes, so a wait of several milliseconds for an idle store.

## Open

An average machine spends 14 to 17 µs per member of the hot chain, in a flat profile, and carries about 60,000/s. That leaves no slack, and a backlog
from the first second drains slowly. Only decoding and preparing a chain at several gateways would change that ([chain-gateways.md](chain-gateways.md)).
