# Epochs: capacity on many small machines

## Problem

At 6f562e1, 48 machines of 2 cores answered 157,788 of 310,000 offered purchases/s and missed the
latency limits even at 50,000/s, while 3 machines of 8 cores held them at 150,000/s. Cost did not follow
load: every loop sent as often as it could, and a budget per link then delayed frames by up to 50 ms.

Unless stated, figures are single runs of 12 to 20 s on those 48 machines, with TLS, 16 client machines and
the `limit` style, so that the decision engine does not hide the servers. Runs of one binary differ by
up to a factor of two at p99, since the virtual machines lose processor time to their hosts. Differences
below that are reported, not trusted.

## Roofline of a purchase on 48 small machines

The cluster has 24 storage machines (8 replica sets), 5 voters and 19 gateways.

| Unit | Cost | Source |
|---|--:|---|
| Round trip of a datagram between loaded machines | p50 2 ms, p99 5 to 14 ms | probe beside the load |
| A frame and its reply, on one machine, with the kernel and the virtual network | 150 to 250 µs | machine CPU against frame rate |
| Bytes that one machine sends before its latency rises | 50 to 55 MB/s | prepare time against rate |
| Serial time of the leader's loop per request | about 1 µs | busy time of the loop |

| Resource | Need at 300,000/s | Available |
|---|---|---|
| Frames of a storage machine | 16 gateways x 1 per epoch: 1,300/s at 12 ms, a quarter of a core. At 2 ms, 8,000/s, all of the machine | 2 cores |
| Bytes of a gateway | 19,000/s x 2 KB (every replica of every tag, and the key) = 39 MB/s | 55 MB/s |
| Bytes of the hot show's gateway | 50,000/s x 1.4 KB = 70 MB/s, beside its share of other shows | 55 MB/s: **over** |
| Syncs of a storage machine | at most one per frame, 1,300/s; they merge | not the limit |
| Leader | 0.3 s of loop time per second, and a frame to and from each of 16 gateways, 4 voters and 24 storage nodes per entry | 2 cores: 1.45 used |
| Serial steps of an append | client to gateway, wait for the epoch (half of 12 ms), prepare with sync, commit with replication and sync, gateway to client: 4 round trips, 2 syncs | floor 16 to 20 ms; measured 35 to 50 |

So frames, not requests, set the cost, and the epoch cannot fall much below 10 ms. What remains above
the floor is queueing for two cores: every hop wakes a goroutine on a machine that is 55 to 75% busy.

## Design

A gateway lane batches once (`internal/cluster/gateway/epoch.go`): one frame to each storage node per epoch,
then one commit batch. An idle lane sends at once. A busy lane waits 1 ms of one core for each frame
that it sent, so the interval follows from peers and cores: under 1 ms on three large machines, 12 ms
here. A replica answers a frame with one frame. The frame budget, the commit delay and the forwarding mode
are deleted. `tagstore_append_stage_seconds` shows where an append waited.

## What each change gained

In the order in which they were made. Latencies are p50 / p99 in ms.

| Change | Offered | Before | After |
|---|--:|---|---|
| Epochs in place of the frame budget | 150,000/s | limits missed | 47 / 100 to 390 |
| Replies on the connection of their requests, one write per frame under TLS | 150,000/s | 47 / 100 | 39 / 82; a gateway's packets fell from 5,000 to 2,600/s, since acknowledgments ride on replies |
| Prepares sent directly, not through one replica of each set | 310,000/s | 76 / 233; prepare 30 ms | prepare 14 ms |
| Lookups go to the replica that acknowledges fastest | 310,000/s | 67 / 207 | 54 / 169 |
| Prefix sums over flushed index runs | 310,000/s | collapse in second 11; 183,000/s over 100 s | 305,822/s for 50 s at 59 / 142 |
| Paced flushes and merges, measured together with key entries | 310,000/s | p99 of the check stage about 100 | 32 |
| Two Raft entries in flight, against one | 310,000/s | commit stage p50 23 | 15 |
| Streams pause in a backlog ([overload.md](overload.md)) | 420,000/s | 251,317/s | 327,283/s |
| One scan for the equal limits of an epoch | 420,000/s | 327,283/s; the hot tag's replicas abandon lookups | 408,726/s at 94 / 430 |

Forwarding through a replica still pays when one gateway would exceed its bandwidth. It is kept for that
case alone: a gateway that stores nothing forwards a batch of at least 64 KiB that is identical for a whole set.

The collapse in second 11 was a total: each limit on the hot show summed all of its postings. It also
occurs at 6f562e1 on one machine, after 4 to 5 million events.

## Ten minutes

In the `limit` style at 310,000/s, the cluster answered 302,000 to 306,000/s for 240 s, and then 230,000 to 293,000/s until the end. The leader was not the cause: its loop was 65% busy.
The storage node with the most traffic abandoned 8.8 million lookups, and deferred its merges in 565 of the 600 seconds. The likely cause is that lookups slow down as
unmerged runs accumulate and the data outgrows memory; no profile was taken. A lane's quota does not shrink while its appends on other
partitions are fast, so one saturated replica set fills every gateway. Next: profile that node after four minutes, and bound the lookups in flight per peer.

## What failed

| Idea | Result |
|---|---|
| Epochs aligned to the leader's clock, so that a replica syncs once per epoch | p99 137 against 92: sixteen frames arrive together and queue for two cores |
| A cache of totals in the gateway | ended the collapse, but moved the work to the leader, the busiest machine; replaced by prefix sums |
| `GOMAXPROCS` 1 to 6 above the core count | no gain |
| Yielding after each send, so that the writer runs at once | no gain |
| Raw system calls on peer sockets | no gain |
| Delayed TCP acknowledgments | no gain; shared connections removed those packets |
| Not waiting for an epoch to complete | no gain |
| A 4 ms bound on the wait of an append for earlier members of its chain | no gain |
| Pages of 256 KiB for range reads | no gain |

The simulator found one bug in the first version: a prepare batch that waited for its epoch survived a change of lease.

A wrong guess: epochs were expected to make cost follow load. At 10,000/s a storage machine still uses
about one core, because an idle lane sends at once and 16 lanes do so.
