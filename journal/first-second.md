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

The slow start remains. Neither remedy was built:

- **The library maps memory in advance.** Go returns unused pages, so the library would have to hold 30 MB in every idle application, and force a collection when the load begins.
- **Decisions on totals wait at the admission window, before they allocate.** That would halve the memory of a backlog, but starts only at 4,096 calls, and moves the timeouts of those calls.
