# Console data sources and the TypeScript transport

All figures come from a shared 32-core machine. Only the chosen options were built.

## Cluster-wide figures

Counters, hot tags and in-doubt records are per node. Under `bench onsale --rate 8000`, the three
gateways saw 2,283, 1,999 and 3,561 appends/s, so one node's figures would mislead. The browser could
query every node, but only if the cross-origin refusal and `connect-src 'self'` were relaxed. Heartbeats
could carry the figures, at a cost even when no console is open. Chosen: the console's node queries at
most 63 peers on demand with the caller's token. It showed 7,844 to 8,042 appends/s in such runs.

The cluster map cannot mark a node down without a sequencer quorum, so a failed report also counts
against a partition's majority. The cost is a false alarm if nodes cannot reach each other's HTTP port.
That rule was later removed: the console shows the health that the status gives each partition, and a failed report is only listed as a problem.

## Live tail

A subscription delivers every event, so a page would fall behind at high rates. The tail instead reads
backwards from the head to its previous read position, with a limit of one page.

## TypeScript transport

`fetch` needs no dependency; gRPC would allow pipelining but needs a runtime library. With TLS, 64
concurrent callers and a load average near 100, three alternating runs of 2,560 appends took:

| Variant | Milliseconds |
|---|---|
| Abort every request's controller at its end | 1,933, 1,899, 1,808 |
| Abort only an incomplete response (chosen) | 1,683, 1,723, 1,605 |
| Bare `fetch`, without timeouts or resends | 1,423, 1,516, 1,410 |

So the client is within 20% of `fetch` itself. For 100,000 events, `read` took 0.6 s, `subscribe` 0.4 to
0.5 s, and the paged fold of `decide` 2.0 to 2.3 s.

## Hot tags

One commit in 61 was sampled and weighted by 61, so a tag with one event showed 61/s, and a true 332/s read 140 to 506. A window of 10 s
would still have only 54 samples of that tag. Now samples only nominate 32 candidates, which are counted exactly in the next second.
That costs one lookup in a small map per tag of each commit.
