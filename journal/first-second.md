# The slow first second

## Problem

On 48 machines, the first second of each run has a p99 of 500 ms or more. [One machine](decide-latency-with-round-trips.md) does not reproduce that.

## The clients' memory

At the peak, the client processes use more kernel time in the first 5 s than in the next 5. The table has two runs. Nodes map their heaps before they serve, and in the run that was examined their median excess was below 0.1 s.

| Cores that the host took from a client machine | Additional kernel time, s |
|---|---|
| Up to 0.3 | 0.2 to 0.8, and two without any |
| Over 0.8 | 0.4 to 2.3, and one without any |

On one machine, a new client at 19,400/s takes 4,000 to 5,000 page faults in its first 200 ms. Each further waiting call touches 9.4 KB: 4.1 of stack, and 5.3 of heap, of which a third is the state of its decision.
A delay thus causes faults, which cause delay. A fault costs 3 µs on that machine, where the start is not slower than later seconds. The virtual machines return free pages to their hosts,
and the table would mean 50 µs or more per fault. That is an inference: no run counted the faults there.

| Guess | Result |
|---|---|
| Replicas of an idle large cluster poll the feed every 500 ms | Wrong. The first lookup wakes them. With 24 storage nodes and 16 gateways, the simulator's first 50 ms have a p99 of 39 ms, like all later ones |
| Leases, or hedges before any latency is known | Wrong, by the same scenario |
| Handshakes between nodes | By reading: idle gateways keep those connections open |
| The client's first window | By reading: it admits 105 ms of arrivals, and follows the answers from the first tick on |
| Servers that start slowly | Wrong. On gateways with quiet hosts, the stages of the first second take as long as those of the third |

In four runs, the clients with a slow start had lost 1.8 to 2.9 of their 4 cores. On quiet hosts the first second of `totals` had a p99 of 58 ms, against 48 for its run.
One client with imitated slow faults and stops reproduces the slow start. It remains on such hosts: [client-backlog.md](client-backlog.md) has the remedies that failed.
