# Partitions that come, go and stall in a columnar log

## Problem

The first columnar store had one applied position and one directory of spans. That is why it applies a row in under 2 µs, but it could not take a learner, and
a partition that no peer could supply stopped all others of the node, against invariant 8.

## Options

Only the chosen one was built. The costs of the others are calculated.

| Option | Cost |
|---|---|
| A position and spans per partition, as the earlier store had | A run has a header of 32 bytes. With 64 partitions a block gives up to 64 runs instead of one, and a read of the log merges 64 lists |
| A directory per replica set, always | The sets change with each move, so it needs chains anyway. A node in eight sets pays eight polls without any fault |
| Rewrite the node's whole directory when a partition arrives | The cost of a move grows with the other partitions, and one position then refers to several blocks |
| **Groups that split and merge, each with a chain of spans** | Nothing with one group. A split and its merge add three chains, and a read of that range merges two replies |

A span names its partitions, and that is all that is stored: a replay rebuilds the chains, and a start forms the groups from the positions.
A span counts for each partition that has reached its start, and the newest one wins. The same rule lets a repair supersede a range, and lets a partition return
before a checkpoint has recorded that it left. An earlier draft had a flag for repairs and an address per partition for that.

One history point per node suffices: a history that contains the highest applied position contains all lower ones.

## Wrong guesses

- **One piece per round trip.** On loopback it copied 200 MB in 2.5 s. The simulated link of 40 ms showed that it never overtakes the load. Pieces can only be requested
  ahead if the requester need not know where appends end, so a piece is the appends that *start* in its range.
- **The round trip from the first send.** It included the timeout at a dead peer, so each piece doubled the next timeout and halved the next size. It is now measured per peer.
- **A stalled group acknowledges for one second.** That bounded its memory, but took the quorum from a partition whose one missing block was merely slow. The bound is now a row count.
- **One pace for every loaded node.** A single slow acknowledgment then held a copy at 1.25 times the head, so an outage of a minute would take four to repair. That pace now needs a slow mean.
- **A row is in only one block of a reply.** A stalled group logs its old blocks again, so that they do not hold back the checkpoint. Rewrites then removed other rows from each copy, and the merge took
  an emptied one. The simulator's audit found the missing append in 4 of 400 seeds.
- **Whole blocks for a learner.** Each of 64 partitions would have received the source's whole log. The peer filters, and rebuilds the blocks.
- **The size of a copy from the size of its index.** An append with 24 tags belongs to a third of the partitions, and has a 24th of its entries in each. Blocks are attributed when they are logged.

The earlier store deferred large records by their length, to keep resends off a slow link. Here a resend asks for an empty range, which needs no state at the peer.

A group whose queue of commits was full also stopped polling, so its copy saw a constant head and kept the slowest pace for ever. It now polls for the head alone.

## Measurements

`tagstore bench onsale --style limit --processes 4` against local processes with `--memory 512MiB`, one run each. Other work kept the load average of the 32 cores between 50 and 90,
so the times are upper bounds, and the latency during a copy is not known. In every run no call failed, and all answers agreed with the final log.

| Nodes | Arrivals/s | Fault or change | Current after |
|--:|--:|---|--:|
| 3 | 60,000 | Killed for 5 s | 2.9 s |
| 3 | 60,000 | Restarted empty, 540 MB | 6.9 s |
| 5 | 60,000 | Killed for 5 s; restarted empty, 430 MB. With one pace | 5.9 s; 7.6 s |
| 3 to 5 | 20,000 | Two nodes added and one drained, 39 replicas | 15 s; with one pace 2.6 s, and 35 s at 30,000/s |

The drained node's files shrank from 108 to 18 MB. An idle node takes 28 ms of processor time per second, against 29 at 51206d2.
