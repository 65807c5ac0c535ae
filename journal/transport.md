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

`go test -bench Link -count 3 ./internal/transport`, one link on loopback, 300-byte records, on a 32-core
machine shared with builds and tests:

| Load | Three runs | Messages per frame |
|---|---|---|
| One message in flight | 21, 23, 24 µs per message | 1 |
| 1,024 in flight | 1.0, 0.78, 0.70 µs per message | about 400 |
| 256 records per message, 16 in flight | 829, 1,391, 1,985 MB/s | 3.4 |

Idle cost is in [large-clusters.md](large-clusters.md).
