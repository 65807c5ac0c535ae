# A zone lost at peak

## Problem

On 48 machines at 310,000/s, one zone was paused for 60 s ([the run](columnar-on-48-machines.md)). 3.3 million calls failed, in every second until the end, and the mean wait
for a quorum rose from 8 ms to 24 during the pause and to 48 after it. No test on one machine had shown that: there, with 15 to 24 processes, a zone cost one second with a p99 of about 500 ms.

The difference was the hosts. They took over half of the time of both remaining replicas of one set, and a quorum needed both. `SIGSTOP` for random intervals, with a mean of 50 ms on and
50 ms off, reproduces it on one machine (`measure.py --starved-nodes 2 pause-zone`). All local runs below are single ones in the `totals` style, on a machine with a load average of 20 to 55.

## Causes

| Cause | Change | Its own gain |
|---|---|---|
| The Go client refused its backlog after 2 s of growth, whatever had caused that. Every failed call was such a refusal | 10 s, unless the calls exceed 1.5 times the best recent rate of answers | The only gateway at 5% of its speed for 5 s, 40,000/s: 126,138 failed calls before, 0 after |
| A set's window shrank at each stall of 100 ms. The refused appends then kept the client's backlog from ending | Rows of up to 2 KiB may queue for 400 ms | Zone paused, one set starved, 110,000/s: 347,000 refusals by gateways before, 0 after; maximum 2.9 s and 0.64 s. The two builds also differ in the first change |
| With a slow set, the rows of a block commit over 100 ms and more, while a piece covers 30 ms. Peers then rebuilt nearly all blocks: half of their time went to the copy, and half of that to rebuilding | Each block travels once, as it is | The same scenario: serving took 1.23 s of a peer's 3 s profile before, and 0.18 s after. Its whole process rose by 0.31 cores and by 0.10 to 0.15; the copies took 7.3 and 6.1 s |
| Pieces alternated between the peers, whatever their load | The less loaded peer comes first | Measured only with the row above |
| A busy peer served at 3 times the head's speed | 2.5 times, which ends 60 s of lag in 40 s | The same |
| The heaviest client of every gateway had the same fallback, which could be in the same zone | A zone's clients get distinct gateways of the other zones | Counted in a test only |
| A follower that had just returned answered polls as if the feed were idle, which paused a replica for 500 ms. After an election, replicas polled the lost leader | Both are avoided, and voters that are down come last | Found by reading; tests only |
| A gateway that was cut off with its zone still heard that zone's replicas, and stayed ready | Only answers from other zones count | Found by reading; in virtual time it is not ready within 700 ms |

## All changes together

No call failed in these runs, and none had a violation. None was at the peak, or had an outage of 60 s.

| Scenario | Processes, arrivals/s | p99 per second, ms | Current after |
|---|---|---|--:|
| The leader's zone paused for 12 s; the hot show sold out | 24, 150,000 | 463 in the first second, then at most 72; at most 60 after the return | 4.4 s |
| A zone paused for 12 s, and both other replicas of one set starved | 18, 110,000 | 444, then 150 to 383 until the copy had ended | 6.0 s |

## A leak beside it

A block that travels as it is also has rows that did not commit. A purge without tombstones has no mask, so a node that was behind could finish it and then copy
such rows from a peer that had not. That was found by reading, and needs no whole blocks: the former rule passed on up to a quarter of such rows.
A request now names its sender's purge, and a new purge restarts all fetches (`TestCopyAfterAPurgeBringsNoFailedAttemptsOfPeersThatPurgeLater`).

## Wrong guesses

- **A stalled client causes the failed calls.** Stopping the whole client for 2.5 s, or for 92 to 97% of up to 7 s, failed none: its arrivals stall with it. A slow path to the cluster does cause them.
- **The handovers were needless.** Each of those under load had left a leader with three times the round trip of its successor.
- The first rule for the client compared two averages over 5 s. It still refused 36,063 calls of a client that had run for only 5 s. With a decay during the backlog, it also took a constant demand for a rise.

## Rejected without building

| Option | Reason |
|---|---|
| The client sends its newest calls first, and refuses none | It reorders calls, and keeps 10 s of them in every overload |
| A floor of 4,096 rows for a set's window | On a slow cluster that is a queue of seconds |
| Pieces of 4 MiB, so that fewer blocks span two | On a 2-core machine, such a reply delays the acknowledgments on the same link |
| A returning replica acknowledges new blocks during its copy | It would restore the third vote at once, and halve the copy. But the node must keep a minute of prepared blocks across crashes and erasures, and a lookup still could not use it |

## An even pace

On 48 machines the copy after a pause of 60 s broke the limits for 20 s. It had no pace until an acknowledgment was 25 ms late, and by then up to 15 pieces were in transit.
So it alternated between full speed and a pause, at a mean of 4 times the head's speed where 2 suffice.

| Option | Verdict |
|---|---|
| The product of the copy's and the appends' byte rates per core is bounded, and the copy keeps 2.25 times the head's speed | Chosen. At the peak only that floor remains, which ends 60 s of lag in 48 s. At a sixth of the peak a copy gets 36 MiB/s per core, and without appends it has no limit |
| A fixed pause between pieces | Not built. It slows the rebuild of a large store under any load |
| A pace from the peers' processor use | Not built. They use a quarter of their cores at the peak, and the copy's packets are processed outside the process |
| A cheaper copy | Serving is 0.06 cores of a peer's process already (above) |

The simulator found two bursts that the first version had left. The head's speed is unknown for the first 60 ms, and is now presumed high. And the last 256,000 commits, which
the sequencer still lists, were fetched as missing blocks, without a pace. A node with a full queue now polls the head every 20 ms instead of 50, since its copy advances in those steps.

| Speed in multiples of the head's | Before | After |
|---|---|---|
| Simulator, 5 MB/s per core: the fastest 200 ms | 5.1, 5.3 | 2.6 to 2.8 |
| Processes with two threads, 40,000/s, a zone paused for 20 s; one run each | current within 4 s | 2.2 to 2.8; current after about 13 s |
| The same at 60,000/s, paused for 15 s | 4.1 at first, with peers at 0.82 cores; 8 s | 2.1 to 2.4, with peers at 0.48 to 0.69; 13 s |

In the last row the peers otherwise use 0.44 cores, and both builds ran the final 200,000 commits at only 1.6 to 1.8. So 60 s of lag may take 50 to 55 s.
The load average was 90 to 130, so those runs say nothing about latency. The pace has not run on separate machines.

`TestCopyUnderAHighLoadIsEven` failed 10 of 100 seeds. The floor was rounded up to whole positions at each advance of the head, so a head that advanced by single positions gave 3 times its speed instead of 2.25.
The budget now counts hundredths of a position, and 0 of 100 seeds fail. Steps of hundreds of positions, as at the peak, change by less than 1%.

## Left

- While a zone is down, a starved replica sets the latency of a third of the appends. No third copy exists to bypass it.
- Two saturated peers serve a copy at 1.25 times the head's speed, which ends 60 s of lag in 240 s.
- A waiting call takes 9 KB in the client, 4 of them its goroutine's stack, and 2.5 page faults. With a backlog, one core answered 30,000 to 40,000 calls a second, and 54,000 or more at its end.
  A client whose machine loses half its time can therefore stay behind until it refuses its backlog.
