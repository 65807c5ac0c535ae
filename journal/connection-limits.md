# Connection limits

## Problem

One connection without a token could open health checks and stall each 24 MiB request, so memory had no bound. Leaked connections
took every descriptor, and the next file that storage opened stopped the node.

## Options

| Option | Verdict |
|---|---|
| A timeout for requests without a token | Bounds nothing: a client opens new ones faster than they expire |
| Stop accepting at a fixed count (`netutil.LimitListener`) | Protects storage, but leaked connections then lock out everybody for good |
| A count of connections without a token | A silent socket costs about 12 KiB, unfinished HTTP headers over 10 MiB. No count suits both |
| A memory budget, charged for bytes and streams, that evicts the oldest | Chosen |

The health service never reads its request, because gRPC decompresses up to the message limit before any handler could refuse.

## Measurements

One node with `--memory 256MiB` and no preallocation, on a busy shared machine. One run each. The last column is the duration of an
append by a new client, started once the other connections were open.

| Connections without a token | Peak MiB, plain / TLS | Append, plain / TLS |
|---|--:|--:|
| 4,000 silent, gRPC | 56 / 55 | 1.4 s / over 5 s |
| 300 with 0.8 MB of unfinished HTTP headers | 130 / 88 | 0.8 / 0.02 s |
| 100 with 20,000 `Watch` streams | 114 / 146 | 0.03 / 0.03 s |
| 100 with 20,000 `Check` calls and a zero window | 189 / 144 | 0.3 / 0.1 s |
| 300 that upload 3 MiB to `Watch` | 68 / 67 | 1.9 / 0.03 s |
| 60 with 60,000 refused reflection calls | 157 / 184 | 0.05 / 0.1 s |
| 500 with 250 HTTP/2 requests and a zero window | - / 145 | - / 0.03 s |
| 2,000 with an unfinished TLS record | - / 55 | - / over 5 s |

A new client queues behind stalled connections in the kernel's backlog. That drains by one budget per grace period: about 500 TLS
connections a second at 256 MiB, and 4,000 at the default.

## What failed

- A fixed grace period of 1 s. With 10,000 real TLS subscribers that connected at once, it evicted 98, and 2,785 connections of 10,000 Go clients.
  With a period that follows recent handshakes, it evicted no subscriber in four runs, and 0, 0, 0 and 118 connections of Go clients
  at a load average of up to 211.
- Refunding when a handler returns was rejected before it was built. Both HTTP/2 servers keep a stream whose response waits for a window.

Wrapping a socket makes gRPC keep a 128 KiB read buffer per idle connection, unless the wrapper has `ReadOnReady`. Under TLS it always kept one,
although a read returns at most one record, so that buffer is now 16 KiB.
