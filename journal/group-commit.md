# Group commit across lanes

## Problem

On 48 machines of 2 cores at 310,000 appends/s, a storage node got 1,300 frames a second from 17 lanes. It started a write as soon as the previous one had
ended, 650 times a second, and a task for nearly every frame. The guess was that these fixed costs were a quarter of the machine.

## Measurement

Machines differ by a factor of two, so all settings rotated within one run of 58 s in the `limit` style, every 2 s. The figures are over the 24 storage nodes and three
or four periods each. The time runs from a frame's arrival at the machine to its acknowledgment.

| Least interval | Threads | Write | Busy cores | Writes/s | p50, ms | p99, ms |
|--:|--:|---|--:|--:|--:|--:|
| 0 | 2 | direct | 1.14 | 648 | 1.6 | 6.4 |
| 0 | 2 | buffered | 1.22 | 474 | 2.8 | 10.3 |
| 0 | 4 | direct | 1.15 | 693 | 1.5 | 5.9 |
| 2 ms | 3 | direct | 1.12 | 408 | 2.4 | 6.9 |
| **3 ms** | **2** | **direct** | **1.07** | **314** | **2.7** | **7.9** |
| 3 ms | 2 | buffered | 1.14 | 302 | 3.4 | 9.2 |
| 3 ms | 2 | direct, `RWF_DSYNC` | 1.09 | 317 | 2.8 | 7.9 |
| 3 ms | 4 | direct | 1.08 | 325 | 2.8 | 7.1 |

The guess was wrong: groups save 6%, and cost 1.1 ms. The p99 of purchases did not distinguish the rows.

## Choice

Groups were first removed for their latency. The next run, of 325 s, showed that processor time decides a long run: a machine's lookups queue from about 1.4 busy cores,
and the load [grows towards that](hot-replicas.md#long-runs). A group also collects enough disk reads to start them together. Groups were therefore restored.

A lane has one epoch in flight, so waiting can only bring the frames of other lanes. With up to four active lanes nothing waits.

The interval has since [become a quarter as long](waits-in-series.md).
