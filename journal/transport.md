# Peer transport and event loop

## Problem

A purchase is about 15 internal requests, and a small round trip costs about 75 µs of processor time on a
small virtual machine. State machines must neither block on a socket nor spend their single core on encoding.

## Decisions

| Question | Chosen | Rejected, by reasoning and without measurement |
|---|---|---|
| Direction | One connection per direction | A shared one needs a tie-break for simultaneous dials. One-way connections also let a single test proxy per node cut any link in one direction. |
| Head-of-line blocking | Three on-demand classes: control, payload (prepares and read results from 64 KiB), bulk (copies, snapshots) | With two, an 8 MiB prepare queues either ahead of Raft or behind a copy. Classes by actor would double the small frames. |
| Queue bound | Size estimated from slice lengths at `Send` | Encoding in `Send` is exact, but runs on the machine's goroutine. |
| Batching | Send what is pending at once; delay up to 4 ms only while the node exceeds 2,500 frames per core and second | A fixed linger adds latency to an idle cluster. The budget derives from the 75 µs above and is not tuned. |
| Dead connections | While data arrives the receiver writes a byte every 500 ms; 2 s of silence after a write closes the connection | TCP's retransmission backoff would prolong an outage after the network heals. Unconditional keepalives cost the seed of 3,000 nodes 12,000 system calls a second. |
| Connecting | A new attempt each second, for up to 8 s; the first result counts | A 1 s timeout never connects on a slow network. One long attempt backs off like a retransmission. |
| Cluster ID | In the handshake and in every frame | The handshake alone misses a node that joins another cluster later. |
| Parallel work | The caller takes part; each participant wakes two workers while indexes remain | Waking every worker costs more than a short job. |
| Garbage collection | An untouched ballast of a third of `memory`, plus a soft limit | `GOGC=off` with a limit fills the whole budget even under light load. |

## Measurements

`go test -bench Link -count 3 ./internal/runtime/transport`, one link on loopback, 300-byte records, on a 32-core
machine shared with builds and tests:

| Load | Three runs | Messages per frame |
|---|---|---|
| One message in flight | 21, 23, 24 µs per message | 1 |
| 1,024 in flight | 1.0, 0.78, 0.70 µs per message | about 400 |
| 256 records per message, 16 in flight | 829, 1,391, 1,985 MB/s | 3.4 |

Idle cost is in [large-clusters.md](large-clusters.md).

## Congestion control

On separate machines the on-sale had a p99 of seconds while no loop was saturated. We had blamed `Decide`'s turns and the
number of frames. A plain echo program, with no tagstore code, showed stalls of 100 to 300 ms every few seconds. The kernels
default to BBR, which paces a burst at the connection's earlier rate and periodically shrinks its window to four packets.

| Three machines, 32 s, 20 MB/s per pair | Round trip p50 | p99 | Seconds with a round trip over 50 ms, all six links |
|---|--:|--:|--:|
| BBR, 20 KB messages | 5.1–6.9 ms | 54–80 ms | 20 |
| Reno, 20 KB messages | 3.8–4.3 ms | 13–15 ms | 6 |
| BBR, 100 KB messages | 4.0–4.4 ms | 70–100 ms | 13 |
| Reno, 100 KB messages | 3.2 ms | 17–21 ms | 2 |
| Reno, 4 MB/s per pair | 2.3–2.5 ms | 7.1–7.5 ms | 0 |

`internal/runtime/tcp` now selects Reno where the default is BBR. Cubic needs a privilege on these kernels. With that change and two
small ones to the sequencer's CPU cost, on 16 machines (one run each; the BBR on-sale also ran first, on cold machines):

| | BBR | Reno |
|---|--:|--:|
| `unique` at 300,000/s: p50 / p99 / p99.9 | 37 / 124 / 264 ms | 38 / 69 / 120 ms |
| `onsale` at 250,000/s: other shows' p50 | 103 ms | 68 ms |
| The same: the follower's median lag | 4.4 s | 0.14 s |

On loopback, two runs each showed no difference. The stalls that remain appear only on busy links. These machines' traffic
passes through tunnels, which probably use BBR themselves; that was not examined.

Also tried, and not kept:

| Change | Result |
|---|---|
| One connection for both directions (echo program only) | 0 to 20% less CPU, since acknowledgments travel with replies. CPU was not the limit |
| A budget of 7,000 frames/s instead of 18,300 (16 machines, one run) | 40% fewer frames, the same CPU, and p99 212 ms against 69 ms |
| Raw system calls on peer sockets (one machine, 3 runs) | 43.1–45.8 µs against 44.1–45.6 µs of server CPU |
| 11 threads instead of 32 for each of 3 nodes on one machine (3 runs) | 42.1–45.6 µs. It had saved 2.5 µs while the replica still used a worker pool |

## Names that lead to another node

Three nodes restarted on each other's addresses while their names lagged for 3 s. None was ready 45 s after the names were current:
each link had connected to a live node of the same cluster, received keepalives, and so never dialed again.

| Option | Verdict |
|---|---|
| Check the peer's ID on every connection | Breaks seeds that are aliases, such as a service name |
| Exempt every `Discover` message | An invitation for an absent member would recruit an unrelated, uninitialized node that took its address |
| Exempt only `Discover` to a configured seed, on connections of their own | Chosen. It costs a connection per seed address, which closes when idle |
| Separate IDs from addresses, and distribute addresses in the map | Not built. It changes the stored map, and DNS already does that job |

The simulator does not run the transport. It models lagging records and connections that outlive them, and shares the ID check.
