# Catching up under load

## Problem

At `6f562e1` a node that was down at peak did not return to the head. After 20 s down at 250,000 purchases/s on one machine, its lag
stayed between 7.9 and 8.6 million until the load ended. An empty node also received up to 19 times the data that it then held.

| Cause | Effect |
|---|---|
| Each partition had one request in flight, and the node eight | A round trip limited the rate, most of all for a hot partition |
| A record's bytes travelled only with its home partition, but counted towards every reply's size | Two thirds of each reply were empty |
| A partition that was ahead of a record's home fetched it again | Up to one transfer per partition for appends with many tags |
| The node logged prepares, dropped them at their fence, and copied them later | Twice the writes |
| Beyond 4 million positions of lag, copies gained only 32 MiB/s | 100,000 positions/s |

The first design (`01140b0`) had already bounded the outstanding bytes and made the timeout grow with them, which ended a storm of
resends: 651 and 1,455 timeouts after a pause of 4 s became 0. Those two rules remain.

## Choice: ranges of positions, for all partitions at once

A request names a range and a set of partitions. The peer merges their lists and sends each record once. With several peers, each omits the
records of the partitions that come before it, and the receiver stores a range when all have answered. Ranges are independent, so 16 are in flight.
The receiver's log is then in position order, and the peer reads its own nearly sequentially.

Rejected without building:

- **List first, then fetch the bytes.** It also sends each record once, but doubles the round trips, and the peer searches its index twice.
- **Keep the prepares that arrive during the copy.** It halves the transfer. But their locations take about 40 bytes per commit and partition, 600 MB for 20 s
  at peak, and each record would be read back from disk once per partition instead of coming from the summary cache.
- **Discard the pipeline after a failed or short reply.** Simpler, but data whose density varies would waste a window at each change.
- **A timeout from measured round trips.** Resent requests give no valid samples, and in a storm all are resent.

## Bytes for an empty node

Bytes received from peers over the size of the data directory. One run each; payloads are random unless stated.

| Appends | 3 nodes, before | after | 7 nodes, before | after |
|---|--:|--:|--:|--:|
| 1 event of 200 bytes, half zeros, 2 tags | 1.21 | 0.72 | 1.53 | 0.83 |
| 100 events of 1 KB, 2 tags each | 18.3 | 0.98 | 16.5 | 0.99 |
| 1,000 events of 20 bytes, 3 tags each | 1.51 | 0.50 | 14.3 | 0.90 |
| 1 event of 1 MB | 1.16 | 1.00 | 1.23 | 1.00 |
| 60 events of 100 KB, 4 tags each | 17.7 | 1.04 | 19.0 | 1.00 |
| 50 bytes, with one in 200 of up to 1 MB | 1.37 | 0.98 | 1.27 | 0.99 |
| 100 events of 1 KB of zeros | 273 | 0.62 | 313 | not measured |

The last row was 16 with ranges alone, and the first 1.13 and 1.37: the log is compressed, and transfers on one host were not. They now are, except under TLS.
The counter of received bytes had counted frames after decompression.

## Time and latency

`scripts/measure.py catch-up onsale --rate 262000`, three nodes on one machine with 32 cores and one disk, 20 s down. Each figure is one run.

| Build | Current after | p99 per second during the copy |
|---|--:|--:|
| `6f562e1`, on a busy host | not while the load ran | |
| Ranges (`cfed4bb`) | 14.0, 13.7 s; 26.8 s on a busy host | 180–340, 160–210 ms |
| The same on tmpfs | 10.0 s | 72–96 ms |
| Peers list in tasks (`6ebdef2`) | 17.1, 13.5, 14.4, 12.1 s | 380–610, 200–630, 240–470, 115–170 ms |
| The same on tmpfs | 10.2 s | 80–101 ms |
| Gateways send the node no lookups (`4e9cd62`) | 12.5 s; 21.0 s on a busy host | 130–240 ms; 1.9 s |

Listing took 0.8 to 1.2 s of every 5 s in a peer's event loop. Moving it into tasks did **not** lower the p99, and neither measurably did the
last change, although the returning node's loop is saturated and answers late. Other commits lay between the rows, and the runs vary more than the rows do.
The disk is the likely cause: the copy raises its writes to about 430 MB/s, and tmpfs stays near the limit of 100 ms.

With three storage nodes on two cores each and 100,000 purchases/s, a node that was down for 30 s was current after 16.0 s, and all latency limits held.
That is the record rate of a node with 8 of 64 partitions at 300,000/s. In virtual time with 40 ms round trips and 300,000/s, a lag of 600,000 ends within 2 s.

## Pacing

Copies had their own signal (1,000 commits/s), rate (32 MiB/s), lag threshold and two window sizes. They now pause on the signal that merges use, a slow log,
and peers report theirs. Only writes that a prepare waits for count, so a copy does not slow itself on a disk without foreground work. The floor of 3 times
the head's advance makes every copy end. Floors of 2 and 2.5 were tried, but the host was so busy that the runs were void.

Earlier measurements of a join and a drain at 100,000 purchases/s explain why there is pacing at all: unpaced copies gave a p99 of 2,900 ms, and paced ones 158 ms.
It fell to 48–89 ms once segment reads held no lock that the machine needs, and a sweep read without read-ahead and allocated with `make` (`36e33d1`).
With only 8 learners per node, the new node's log reached 6.9 GB for 2.7 GB of records, since each group received shared records again. Moves under load were not measured again.

### Peers yield to their lookups

On 48 machines of 2 cores at 310,000/s in the `limit` style, a returning node stopped its whole cluster from keeping up. Its two peers served the
copy at full speed, their lookups queued for over a second, and appends that waited for them filled every gateway. Single runs:

| A peer serves | Down for | Purchases/s during the copy | Lag in millions |
|---|--:|---|---|
| At full speed | 60 s | 100,000 to 260,000; 5.5 million unanswered | 18.9, and 5.0 at the last sample |
| One range per 40 ms while its applied position lags | 40 s | 3.5 million unanswered: that is nearly full speed | 12.8, and 4.5 |
| One range per 320 ms while a lookup has waited 25 ms (kept) | 35 s | All answered; p99 190 to 720 ms | 11.3, and 1.8; not current when the load ended after 42 s |

## Left

- Gateways still send records to a node that refuses them.
- A partition that is rebuilt or arrives later logs its records again, even if another partition of the node has them.
- Each peer reads a record that it then omits.
