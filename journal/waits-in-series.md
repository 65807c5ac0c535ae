# The waits in series

## Problem

At the peak on 48 machines of 2 cores the median purchase took 49 ms, against a limit of 13, on machines that were 60% idle.
It waited for the client's pause, the lane's epoch, the replicas' group commit and the leader's one entry in flight.
Shorter timers had been rejected on one run each, under more noise than their effect.

## Method

A temporary build changed its settings every 3 s, by the wall clock, in all servers and clients at once. So every variant met the same machines and hosts, five to eight times in a run.
Each figure is the median of the 8 to 16 whole seconds of a variant. `totals`, 310,000 arrivals/s, TLS, no violation. Stages are means in ms, and cores are the median machine's.
The hosts took 0.1 to 0.3 cores of the median gateway and storage machine, and 0.3 to 0.5 of the median client, alike in all rows of a table.

## Each change alone

| Change | p50 | p99 of a second | Epoch, check and quorum, commit | Busy cores: gateway, storage, leader |
|---|--:|--:|---|---|
| None | 50.6 | 137 | 9.2, 18.7, 10.3 | 0.75, 0.66, 0.93 |
| No group commit, instead of 8 ms | 44.2 | 112 | 8.6, 14.6, 9.3 | 0.76, 0.82, 1.00 |
| Epochs of 7.8 ms, instead of 15.6 | 45.6 | 115 | 6.6, 17.0, 10.0 | 0.84, 0.75, 1.10 |
| An incomplete epoch does not delay the next | 49.4 | 119 | 8.2, 18.6, 9.3 | 0.77, 0.71, 1.05 |
| Three Raft entries in flight, instead of one | 48.3 | 128 | 9.2, 18.3, 8.8 | 0.76, 0.70, 1.16 |
| The client pauses for 2 ms, instead of 6 | 47.5 | 117 | 9.0, 17.9, 9.9 | 0.77, 0.66, 0.99 |
| Ready rows may commit after 6 ms | 51.3 | 146 | 9.4, 18.8, 10.5 | 0.75, 0.67, 1.04 |
| One thread a node, and two on the leader | 58.6 | 129 | 9.7, 24.3, 11.0 | 0.72, 0.63, 0.97 |
| Four threads a node | 49.3 | 143 | 9.1, 18.5, 10.0 | 0.77, 0.70, 0.99 |
| The first five together, with epochs of 9.6 ms | 40.4 | 114 | 5.0, 15.2, 9.7 | 0.91, 0.98, 1.30 |

## Beyond that

The base here has no group commit, epochs of 9.6 ms that never wait for the previous one, one entry in flight, and a client's pause of 2 ms.

| Change | p50 | p99 of a second | Epoch, check and quorum, commit | Packets/s: gateway, leader |
|---|--:|--:|---|---|
| None | 40.1 | 103 | 5.0, 14.6, 10.1 | 6,700, 9,700 |
| Epochs of 12.5 ms | 42.5 | 98 | 6.6, 14.9, 9.2 | 5,400, 8,200 |
| Epochs of 6 ms | 44.9 | 113 | 3.2, 17.3, 15.2 | 9,800, 12,600 |
| The same, but each waits for the previous | 42.5 | 128 | 5.6, 13.9, 11.8 | 6,300, 9,800 |
| Rows commit when their own partitions are ready, every 2 ms | 44.3 | 117 | 5.0, 13.6, 15.0 | 7,000, 12,500 |
| Two replicas get each check | 41.3 | 108 | 5.0, 15.2, 10.5 | 6,800, 9,600 |
| The slowest replica of each set gets its frame last | 40.6 | 99 | 5.0, 14.6, 10.9 | 6,800, 9,400 |
| A group commit of 2 ms | 41.1 | 95 | 5.0, 15.4, 10.2 | 6,800, 9,600 |

**Every further packet now costs more waiting than it removes.** One takes about 60 µs of a machine, and the leader's and the gateways' packets queue for two cores.
A third run found no difference beyond 1 ms from later hedges, a later release of ready rows, or a client's pause of 6 ms instead of 3.

At 930,000 arrivals/s, an interval that grew with the rows to 18 ms made 730,000/s, and the former pacing 764,000/s. The group commit made no difference there.

## Choice

- **The group commit waits 2 ms on two cores.** It keeps half of what groups save, for 1 ms.
- **The interval follows the commit latency,** between 3/5 of the former and all of it. A cluster that queues thus has exactly the former pacing, and a starved gateway sends fewer frames.
  Intervals up to 5 ms and routed epochs are unchanged, since neither was measured.

The price is processor time and disk: smaller blocks compress less, and each write is padded. [Where the time goes](time-breakdown.md) has the figures.
The simulator's bound on a gateway's frames rose from 4,000 to 6,000 a second where commits are fast. It is unchanged for routed epochs.

## Wrong guesses

- **Wakeups of a second thread are the cost.** With one thread a node was 8 ms slower.
- **The leader's single entry in flight is the commit's delay.** A Raft round takes 2.8 ms, and a batch stays 4.4 ms in the leader. The other 4 to 6 ms pass between a gateway's loop and the leader's, although the voters' round trip is 2 ms.
- **Aligned epochs were not tried again.** A replica now syncs without waiting for them, and [their bursts had queued](epochs.md#what-failed).
