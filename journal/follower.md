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

Not built: mapping the log into memory, which would count as the node's memory and block threads.

## Catching up

On 24 storage nodes and 16 gateways at 305,000 events/s the follower usually lagged 130 ms, but once behind it barely caught up.
The lag reached 23 s, and had a median of 3 s after three machines were lost.

An uncommitted patch reproduced this on `dev --nodes 24`, on one shared 32-core machine. It delayed each write by 10 ms, stalled each
connection for 130 ms once per 5 MiB on average, compressed on loopback, and optionally capped the follower at 130 MB/s. A subscription
replayed 4.5 million purchases for up to 6 s. The rates include its first half second, which is slow. "Stopped" is SIGSTOP for two nodes
after 1 s, at least one of them a gateway of the client. Ranges cover two to seven runs.

| Thousand events/s | Capped | Capped, stopped | Uncapped | Uncapped, stopped |
|---|--:|--:|--:|--:|
| Before | 233 | 67–168 | 270–274 | |
| `4e9927a` | 673–748 | 614–640 | 882–1,056 | 719–814; also 429 and 126 |
| without compression | 412 | | | |
| with 12 ranges instead of 64 | 281 | 192 | | |
| without the commit rate | 695 | | | |
| Final, 5 s, with 3,000 purchases/s | | | 784 | 575–745 |

| Cause | Change |
|---|---|
| A range waits for the slowest of 24 links, so 12 ranges of 4,096 events gave only the commit rate | 4 ranges per gateway, on up to 16 gateways. The follower's peak memory rose from about 100 MB to 280–500 MB. |
| 288 bytes per event | S2 leaves 158 |
| A stall of the cluster made every gateway silent, which barred them all for 10 s | A silent range is hedged but not cancelled, and its answer clears the gateway |
| A stream below 32 MiB/s never counted as fast, however far it was behind | The commit rate counts too. This was found by reading the code, and gained nothing in these runs. |
| A busy gateway read each range twice, first as a small page | Long ranges start with a full page. Not timed separately. |
| The head was polled through the session, which leaves a silent gateway after about 1 s | It is polled as an empty range |

- The run at 126,000/s did not recur in four attempts. Its small pages suggest that all ranges went through the session. Since then the client ignores
  failures that affect most gateways, and waits 700 ms before the second hedge. With 1.5 s, one run delivered nothing for that long.
- With two replicas of one partition stopped, or three nodes including the leader, the rate was 378,000 to 450,000/s before and after that change.
- Following 110,000 purchases/s on the saturated machine, with the session's gateway and another node stopped, the lag peaked at 1.05 to 1.27 s
  and was 0.7 s three seconds after the stop. With the earlier client it peaked at 1.3 to 1.7 s and was 0.9 to 1.6 s.
- Hedging bulk lookups of a silent replica at once gave 831,000/s in one run, against 747,000 to 765,000/s. It was dropped, since
  a full link also looks silent and hedges would double its load.
- A purchase holds a random token, so S2 leaves 149 of 285 bytes with blocks of 31 KiB and 145 with 1 MiB, in 0.3 to 0.4 µs. The fastest level of
  Zstandard leaves 106 in 1.5 µs. It would raise the limit of a 130 MB/s link from 870,000 to 1.2 million events/s, and was not built.
- gRPC frees a message when it has compressed it, which would release an unsent page from the read budget. A second, small message
  blocks until the copy has been written.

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

## What the follower costs the sale

On 48 machines at 305,000/s it takes about 7% of the gateways' processor time and as much of the storage nodes'; half of the gateways' part is TLS and socket writes.
The guess was that its pages of 1.2 MB delay the appends that share their links. In one `decide` run at 280,000/s, a test follower changed its method every 2 s:

| Follower | Purchases' p99 against the surrounding 15 s, median of 16 to 18 seconds | A range's p50 / p99 ms |
|---|--:|--:|
| None | 0 ms | |
| Ranges of 4,096 through the gateways | −1 ms | 56 / 148 |
| Ranges of 1,024 | +1 ms | 34 / 94 |
| Ranges of 4,096 through the storage nodes | −3 ms | 55 / 145 |

Single seconds vary by 20 ms, so an effect below about 10 ms would not show. Nothing was changed, except that its lookups
no longer hold a frame's acknowledgment and its pages are decoded outside the lane ([long-lookups.md](long-lookups.md)).
