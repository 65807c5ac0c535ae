# Following and replaying the whole log

## Problem

On separate machines the follower fell behind by 5 to 36 s near 300,000 events/s. The first guess was round trips, but
12 local nodes with 16 ms round trips kept up at 200,000/s (p99 lag 836 ms before the changes and 750 ms after, on a saturated
machine). The causes below were therefore calculated, not reproduced. Afterwards the follower kept up on 16 machines at 250,000/s.

| Cause | Change |
|---|---|
| One gateway received and sent 87 MB/s for the follower, besides its prepares, on links of about 110 MB/s | Above 32 MiB/s the Go client leaves its stream, polls the head and reads ranges from up to 8 gateways |
| The pipeline drained at each head | A read extends to the latest head while whole ranges are available |
| A lookup that waits 30 ms for the feed was hedged, which doubles its bytes | Bulk lookups are hedged after 250 ms |
| Beyond the tail each event was a system call | The scans of one range share a task that reads extents of up to 256 KiB |

Not built: compression towards the client, which would add a dependency to every application. The follower's
machine still receives 87 MB/s, and other clients still use one gateway. Mapping the log into memory would count as the node's memory and block threads.

## Replay

`tagstore bench breadth --rows 'replay|AND of'`, 3 nodes on one shared 32-core machine, a million events with one per append.
Single values are one run, and ranges are two to four.

| Row | Before | Ranges over gateways, parallel encoding (`80e0e44`) | With the later changes below |
|---|--:|--:|--:|
| Go client, million events/s | 1.94 | 3.93 | 3.7–4.4 |
| Subscription | 1.73 | 3.52 | 3.85 |
| Plain gRPC | 1.64 | 1.75 | 1.90–2.04 |
| HTTP | 0.35 | 0.33 | 0.37 |
| Read, AND of common tags (166,667 events) | 227 ms | 101 ms | 77–81 ms |
| Count, AND of common tags | 117 ms | 116 ms | 36 ms |

- Plain gRPC gained from decoding a page in parallel and from smaller encoder parts, which were not timed separately.
- The HTTP row is bound by the benchmark's JSON decoder, at 3.2 µs per event. `curl` received 4 million purchases at 1.56 million/s
  with encoder parts of 1,024 events, and at 1.82 million/s with 512.
- Splitting a count into 8 ranges gave only 94 to 110 ms, since one partition's task ran them in turn. Running them as scans gave the rest.
- Server CPU per replayed event fell from 2.2 to 1.7 µs, and the client's rose from 1.2 to 1.5 µs.
