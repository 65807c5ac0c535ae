# A standby exceeded its memory

**Found by** an independent tester (a model).

**How it showed.** The source had small events, and an append of 8 MiB every 2,700 positions. A standby with 512 MiB peaked at 970 to 1,115 MiB.

**Cause.** A range and a batch counted as at most 1 MiB, whatever they held, and each range could hold three pages. Both counted encoded bytes.

**Fix.** Pages and batches are charged by their decoded size, to the node's share for transfers. The source names that size in the header of its response, and the standby reserves it before it receives the message.
If it does not fit, the standby ends the request and repeats it once it does. Only the next page to commit may exceed the window, so a copy cannot deadlock.
A source of the previous release names no size, so [its pages reserve an upper bound](bug-standby-of-earlier-source-is-slow.md).

| Option | Why not |
|---|---|
| Reserve the largest page for every request | A node with 512 MiB would have two requests in flight |
| Leave the response unread until it fits | The source holds its own credit for the page meanwhile, which the page at the head may need |
| Lower gRPC's limit of the message per call | It bounds encoded bytes only, and its error does not give the size |

**Test.** `transfer.TestLargeAppendsAmongSmallOnesStayWithinTheWindow`. The case above now peaks at 341 MiB.

**Cost.** A page that does not fit is read twice on the source. The timings are in [the entry on limited links](bug-standby-stalls-on-limited-link.md).
