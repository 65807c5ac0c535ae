# Clients behind an HTTP/2 proxy

Tests by models behind nginx's defaults, and over HTTP/2 on the HTTP port, found six faults. Most came from one
assumption: that a socket and its streams have the same peer.

| Fault | Before | After |
|---|---|---|
| A busy subscription hides a paused gateway | `outcome_unknown` after 20 s | The append commits in 666 ms |
| 200 subscriptions, 128 streams per connection | 127 start, the rest are silent | 200 start |
| An append above the proxy's body limit | Over 1,000 sends in 10 s | 37 |
| A query whose URL exceeds 8 KiB with its cursor | Status 414, silently for ever | It resumes |
| 24 uploads of 1 MB on one connection | 17 refused as slow | 24 commit in 122 ms |
| 260 subscriptions on one connection | 250 start, and an append hangs | All are answered |

Each figure is one run on loopback. The rejected options below were argued, not built.

## Silence

The client counted socket reads, so that a large message on a slow link is no silence.

- **Count the messages of the stream.** A large message, or another stream's bytes in the socket's queue, would fail a healthy gateway.
- **Count frames by stream.** gRPC does not reveal a stream's ID, and the queue's delay remains.
- **Always give the Pipeline its own connection.** Behind a TCP load balancer, subscriptions would then end at a gateway whose
  health the client does not see. It also fails by itself: a proxy sends `WINDOW_UPDATE` for requests that it has only buffered.
- **Chosen:** recognize a proxy, give each monitored stream its own connection there, and count only `DATA` frames.

The first `SETTINGS` frame identifies a gateway by an unusual stream limit. A response header would not do, since proxies pass it on
and need not add one. The same frame gives the proxy's exact stream limit, where a fixed 100 streams per connection would be a guess.
A connection to a gateway stops parsing after that frame, and behaves as before.

Detection was not enough: the round robin can send the next stream to the paused node, which cost the connect timeout of 5 s.
A proxy's address is therefore tried again every 250 ms.

## Resets

Backoff between sessions alone would leave the refused append at the front of the queue, where it resets every session
before another call passes. So a call that loses its second session also backs off by itself.

## Long queries

Moving the cursor to `Last-Event-ID` would only move the limit. The libraries use `POST /v1/subscribe` instead. A status 4xx without an error code is
reported after the retry timeout, not at once, because an ingress answers 404 for a moment while its routes change.

## The HTTP port

net/http returns connection window only as handlers read, so unread bodies of requests that wait for memory starved those that had it.
No small window avoids that with many streams. The connection's window is now 2 GiB, which 8,000 waiting uploads would be needed to fill.
Each request is charged for its own window of 256 KiB instead, as on the gRPC port.
