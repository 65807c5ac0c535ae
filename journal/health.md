# Health reports

## Problem

Status was computed from the cluster map and from the answering node's own machines. The map knows only whether a node
has sent a heartbeat in the last 3 s, and cannot change without a leader. So a peer reported "64 healthy. No problems" beside a
replica that was millions of events behind, and named a leader while no call succeeded. `/readyz` asked only whether a replica had
caught up once since its start: a node that resumed from a pause was ready while 1.9 million events behind. An operator who
trusted either would restart the next node and lose the quorum.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Lag in heartbeats, distributed with the map | The report is up to 3 s old. A script that kills a node and asks at once still reads "No problems". It also costs traffic while nobody asks. |
| A lag threshold in positions | No number suits both 10 and 300,000 appends/s. A paused or isolated replica also does not know the head. |
| A ReadIndex as proof of a leader | It succeeds while the followers' disks are stalled, and nothing commits. |
| Status requests to every node's HTTP port | The answering node would open 3,000 connections, and the simulator could not check it. |
| **A check on demand, against a committed barrier** | Chosen. Every claim is newer than its request, which the simulator can test exactly. |

The price is latency. A readiness probe on an idle cluster takes 23 ms, since a node polls its machines every 20 ms. A status takes
up to 1.2 s while a node is unresponsive and not yet down. So routing hints for clients and the console's per-node figures do not use it.
One end-to-end test that polled six statuses in turn missed a 3 s window, and now reads the console's reports.

## Measurements

Three nodes and `bench onsale --rate 300000 --duration 20s` on one 32-core machine, which other jobs also used. One poller per
node requested `/readyz`, and one requested the status.

| Load average | Failed probes | Probe latency: p50, p99, maximum | Healthy statuses |
|---|--:|--:|--:|
| 25 to 50; 3.0 of 6 million purchases committed | 0 of 336 | 125, 582, 652 ms | 51 of 51 |
| 46 to 89; 0.7 million committed | 0 of 524 | 61, 329, 708 ms | 70 of 70 |

Both runs were short of processor time, so neither sustained the offered rate, and the slowest probes were near the timeout of 0.8 s.

A survey of 150 simulated nodes takes fewer than 7 messages per node. An idle checker sends none, and heartbeats are unchanged.

## Decisions

- A full disk is a problem in the status, but does not fail `/readyz` by itself. If all disks fill up, a load balancer would
  otherwise stop the reads that still work. Under load the node falls behind, which does fail it.
- Advice to run `recover-sequencer` first depended on a survey that found no leader. A scenario with a one-way cut showed that
  the waiting node has not registered, and so cannot survey. Recovery replies now say whether their sender has a leader.
