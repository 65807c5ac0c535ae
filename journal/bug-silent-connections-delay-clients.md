# Silent connections delayed a new client

**Found by** the developers, in [connection-limits.md](connection-limits.md).

**How it showed.** Behind 4,000 connections that sent nothing, an append of a new client took 2.0 s on a node of 256 MiB, and over 5 s with TLS.

**Cause.** A connection's grace period started when it was accepted, so the kernel's backlog drained by one memory budget per period.

**Fix.** For a connection that has sent nothing, the period starts when it was established, which Linux reports in `TCP_INFO`. Everything ahead of a new client is older than it, so it
waits for at most one period. The kernel is asked at the moment of the eviction, since a busy server may not have read a client's bytes yet. The plain case now takes 0.97 s; TLS was not run again.

**Still open.** Connections that stall after their first bytes delay a new client as before: 1.4 and 1.9 s in that case. In the backlog they cannot be told from real clients, which wait for the server's
handshake, and evicting those by age would drop every client of a mass reconnect. `TestUnfinishedHandshakesDoNotDelayANewClient` is expected to fail. For the same reason, a real client that needs
longer than the period can still be evicted when the budget is full. It has executed no call then, and reconnects.

**Tests.** `TestSilentConnectionsDoNotDelayANewClient`, which was an expected failure, `TestConnectionThatHasSentBytesOutlastsYoungerSilentOnes` and `TestInitialSilenceIncludesTheBacklogAndEndsWithAnUnreadByte`.

**Cost.** While the budget is full, a client that sends nothing for a whole period after its connect is closed sooner. Other systems than Linux keep the old rule.
