# The results of long reads delayed other clients' acknowledgments

**Found by** the developers: [eight whole-log reads](long-lookups.md) raised another client's p99 to 283 ms, near the limit of the link.

**Cause.** Only a lookup reply from 256 KiB left the control connection. A long read has many smaller ones in transit, and acknowledgments and verdicts queued behind them.

**Fix.** A replica marks a reply that holds only the events of long lookups, and the transport sends it on the payload connection.

Three storage nodes held 150,000 events, and a proxy limited each of their connections to a separate gateway to 20 Mbit/s. One client appended in sequence through that gateway,
beside eight HTTP readers of the whole log. Without readers its p99 was 14 and 15 ms. Three runs of 6 s each:

| | p99 ms | Maximum ms | Readers' MB/s |
|---|---|---|---|
| Before | 60, 53, 78 | 202, 302, 154 | 12, 11, 9 |
| After | 23, 19, 17 | 28, 30, 19 | 9, 5, 6 |

The original case on separate machines was not repeated. A real link shares its queue between connections, so it may gain less.

**Tests.** `TestOnlyTheRepliesOfLongReadsAreMarked` and `TestResultsOfLongReadsAvoidTheControlConnection`.

**Cost.** One byte per lookup reply. Long reads use one connection instead of two, and share it with large prepares.

**Without a slow link**, before the fix, three nodes with `GOMAXPROCS=2` held a million events on an overloaded machine. No append failed. Their p99 was 12 to 15 ms alone, 47 to 59 ms beside eight
HTTP readers, 99 and 121 ms beside 32, and 172 to 268 ms beside eight Go clients. In a profile of the last case the gateway's node used 0.66 of its two cores. The cause of that delay was not found.

**Still open.** Nothing paces the bytes of reads, so they fill a link whose queue all connections share. In the simulation, with 100 MB/s into the gateway, eight reads of 2 MiB raise the longest append from 18 to 117 ms.
`TestLongReadsDoNotDelayAppendsOnASharedLink` is an expected failure. A fix needs an estimate of the link's capacity, and none was built.
