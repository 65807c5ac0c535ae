# Resends for a lost partition stop a Go client's other calls, and overload a decider

**Found by** two testers, with two nodes dead and marked down.

| Load for the lost partition | The other calls before | After |
|---|---|---|
| A burst of 5,000 appends, round trip of 20 ms | Median 6.0 s, reads too | 0.023 s |
| 5,000 appends/s, round trip of 20 ms | 9 of 25 within 2 s, worst 7.4 s | All, worst 0.033 s |
| 10,000 commands/s on totals | 1,245 of 2,000 `overloaded` | All commit within 2 s |

**Cause.** The client guessed whether an `unavailable` concerned one partition or the cluster, from a success in the last 300 ms.
After one such gap the resends had priority, so no other call was sent, and no success could correct the guess. That was a regression of the priority of resends,
and the second failure of [this exemption](bug-lost-quorum-fills-append-window.md). Each such call was also sent about 40 times, and a decider's admission took the waiting commands for a backlog.

| Option | Result |
|---|---|
| A longer memory of successes | Rejected: a client may have no other call for any time |
| No priority for resends | Rejected: after an outage the oldest calls would time out behind the backlog |
| The error says that a partition is down | Chosen |

**Fix.** The lane sets `Error.IsPartitionDown` if the cluster map or full disks deny the quorum, and not for a mere timeout. For a gateway of the sixth release, the client recognizes the message.
Such a call is *blocked*. Its resends go behind the other calls, and all blocked calls share 256 resends per tick. Each that gets a definite answer allows 8 more, so a recovery takes a few round trips.
The admission of a decider omits its blocked calls. They still count against its bound of 131,072 commands.

**Cost.** In six alternating runs on a shared machine, `BenchmarkPipelinedAppend` took 2.1 to 2.7 µs before and 1.9 to 2.5 after, and `BenchmarkTotals` 23 to 28 µs in both.
With many blocked calls each is resent less often. If one of two lost partitions returns, and less than an eighth of the calls need it, some of those can time out although it serves.

**Not changed.** After an outage, an append can commit after ones that are seconds younger. It is then waiting for its own resend delay of at most 0.5 s, and not in a queue:
the longest latency was 5.8 s for an outage of 5 s and a restart. Resends have never kept an order.

The client still recognizes the refusal of a long check by its message, since the sixth release has no other mark on either side. A test now fixes that text.

**Tests.** `TestCallsForADownPartitionDelayNoOthers`, `TestOnlyAPartitionThatIsMarkedDownIsReportedAsDown`, `TestCommandsForADownPartitionAreCountedAsBlocked` and `TestCallsForADownPartitionCauseNoRefusal`.
