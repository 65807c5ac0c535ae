# The gateway's cost per append

## CPU

`BenchmarkChainedAppend` on one core, three runs each: 2.9 to 3.1 µs and 9 allocations before, 1.3 to 1.7 µs and 3 after.
A purchase hashed each name two or three times, short slices were separate allocations, and a prepare batch that was longer than
its predecessor grew by doubling. The three fixes were not timed separately. Slabs shared by a batch were rejected without
measurement: one slow append would keep the payloads of its neighbours in memory.

## Retries in a healthy run

About 2,000 appends a second were retried in some runs, and none in others. A chain member was submitted as soon as its
dependency had a request outstanding, even one that was bound to be retried. One retry, while a new leader's window was still
small, thus spread to every later member until the chain paused. This comes from reading the code, and a test reproduces it.
Members now wait for the requests sent before a retry, and a small window has a wider margin. Four later runs of 280,000 to 330,000
arrivals/s counted no retry.

## Bytes

A record goes to about 7.5 of 16 storage machines, so the hot show's gateway sent 130 MB/s.

| Option | Bytes per copy | Encoding + decoding per copy | |
|---|--:|--:|---|
| Plain | 288 | | |
| S2 over a frame of 4, 16, 64 records | 182, 161, 155 | 0.4 + 0.1 µs | kept, between hosts only |
| Zstandard, fastest level | 155, 122, 112 | 2.6 + 0.7 µs at 16 | A whole core at 50,000 appends/s |
| Send to two replicas, and let the third fetch | | | Not built: that replica's lookups would wait for its fetches |
| One storage node forwards to the others | | | Kept, under high load only: see below |

Frames under TLS are not compressed, because their size would then reveal something about their content.

## Forwarding

Forwarding was first rejected because it adds a hop, and a silent forwarder delays its whole batch. But with 24 storage machines
the gateway's egress queue cost more than a hop. One run each on one machine, with 24 storage nodes, three gateways of one lane,
and `bench onsale --rate 100000 --duration 8s`. Frames on one host are not compressed.

| | Direct | Forwarded |
|---|--:|--:|
| Sent by the gateways, MB | 1,978 | 739 |
| Frames sent by the gateways | 578,000 | 273,000 |
| Sent by the busiest storage node, MB | 58 | 206 |
| Hot purchases, p50 and p99 in ms | 30, 60 | 24, 47 |
| Server CPU per purchase, µs | 208 | 219 |

With 12 storage nodes, stopping the one that sent most paused the hot show for 26 and 27 ms, against 9 ms without forwarding.
With all roles on each of 24 nodes, the same load spreads over many gateways: none of the eight nodes sampled forwarded.

On 24 storage and 12 gateway machines at 310,000/s, with compressed client streams as well (`ab04e8a` against `7bfc064`, 15 s each), other shows' p50
fell from 60 to 47 ms, and the p99 of the last five seconds from 86–98 to 66–74 ms. Over ten minutes a typical second had 80 ms against 100.

Two alternatives were not built. Merging only the batches of nodes that get identical records saves nothing once replica sets
overlap; with a batch per set, a node in two sets may receive a record twice instead. Rotating the forwarder with each batch would
make a chain wait for the slowest of all nodes, and would not share frames with lookups.

## Fewer commit batches

Every prepare reply can cause a commit batch. Letting a lane with three unanswered batches send only one per 2 ms gained
nothing: with 12 nodes on one machine at 120,000/s, the leader sent 196,337 messages in 6 s against 195,026, and servers took
179 against 178 µs per purchase. With 27 storage machines, where more batches are in flight, the leader sent 8,400 messages/s
against 17,900 (one run each), so it was kept (`64b491b`).

## An idle append

One append took 2.75 ms, and 0.99 ms with the data on tmpfs. No tick or timer is on its path. The rest is two rounds of fsync,
which three nodes on one disk slow down for each other:

| Write of 4 KiB and fsync, median ms | One file | Second of three concurrent files |
|---|--:|--:|
| Appending, buffered | 0.46 | 0.60 |
| Appending, direct | 0.35 | 0.47 |
| Overwriting zeros, buffered | 0.22 | 0.39 |
| Overwriting zeros, direct | 0.24 | 0.34 |

With a zero-padded Raft log (`2e25865`), three runs gave 2.10, 2.32 and 2.75 ms. That is 1.39, 2.24 and 2.86 times the probed minimum,
whose round trip varied from 0.05 to 0.23 ms. The record log still appends.
