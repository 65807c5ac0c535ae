# Appends without a quorum fill the Go client's window

**Found by** a fault run on 48 machines: `totals` at 310,000 purchases/s from 17 Go processes. Two replicas of one of eight sets were paused,
from second 10 to 20 and from 14 to 24. About a third of the purchases need that set. From second 13, commits per second were, in thousands:
303, 167, 0, 0, 380, 361, 211, 77, 30, 12, 39, 96, 129, 534, 670. Of 31 million purchases 473,576 were unanswered. The checker found no violation.

**Cause.** All appends of a session share one queue and one window, `appendWindow.rateLimit` in `client/window.go`. That is 300 ms of the recent
definite results. It shrinks by up to a quarter per 100 ms, to 128. The client does not know the partitions of a call.

1. **Until the replicas are marked down**, the lane holds an append for up to 3 s. Such appends fill the window, which lowers the rate of results and so the window.
   The client stops sending within 0.5 s. The lane's window per set is meant for this case, but refuses small appends only after 400 ms, and only while other sets answer.
2. **Afterwards** the lane refuses at once, as `unavailable`. Each such call is resent with a jitter of at most 500 ms, and without the credit that bounds the resends of `overloaded` calls.
   The resends take slots but do not count as results. So the window shrinks to 128 once the share of definite results is below about the round trip divided by 300 ms.

**Measured** on 9 processes, with one run per row: 3,000 appends/s from one client, and the same pauses on a set with 21 of 64 partitions.
About 1,350 appends/s have their quorums. The table has commits per second for each 0.5 s after the second pause.

| Client | First 3 s | Next 3 s |
|---|---|---|
| On loopback | 760, 0, 0, 0, 0, 0 | 8,650, 1,400, 1,410, 1,324, 1,276, 1,362 |
| Round trip of 40 ms | 1,032, 0, 0, 0, 0, 0 | 7,948, 1,772, 806, 326, 220, 244 |
| The same without `rateLimit` | 1,416, 1,350, 1,318, 1,414, 1,420, 1,300 | 1,374, 1,342, 1,362, 1,346, 1,418, 1,406 |

In the second row, the first phase had 547 appends in flight at a limit of 363, and the second ended at a limit of 128 with 11,343 calls queued.
The gateway's grant stayed above 28,000, and a second client of that gateway committed throughout. So it is neither the session's credit nor the lane's admission.

**Not explained.** On 48 machines the rate stayed low for 5 s after the first replica had resumed. On 9 processes it recovered within 0.5 s. That replica's catch-up may have
prolonged the outage. The clients' windows were not recorded in that run, so a further limit at that rate is not excluded.

| Option | Result |
|---|---|
| Remove `rateLimit` | The third row. Rejected: it bounds the queue of a slow cluster ([credit.md](credit.md#what-failed)), and `TestWindowBoundsTheQueueDelayOfASlowCluster` fails without it |
| Count `unavailable` as a result | Not built. It leaves the first phase, and the rate of resends grows with the outage |
| Exempt a late call once a later one has succeeded within 100 ms of the base latency | Built first. On a loaded machine no success may qualify, and the window stays full |
| Exempt overtaken calls and resends | Chosen |

**Fix.** A call stops counting against `rateLimit` three ticks after a later call has succeeded. A slow cluster answers in order, so its bound stays. The call counts as answered, so that the limit does not shrink.
The resend of an `unavailable` call was exempt while other calls succeeded without a queue delay, until [the error replaced that guess](bug-resends-for-a-lost-partition-starve-other-calls.md). Both still count against the gateway's grant.

The first row's scenario, on one cluster with alternating clients, in commits per second for each 0.5 s of the first 3 s:

| Run | Before | After |
|---|---|---|
| 1 | 760, 0, 0, 0, 0, 416 | 1,318, 1,378, 1,302, 1,400, 1,290, 1,420 |
| 2 | 648, 0, 0, 0, 0, 0 | 1,308, 1,400, 1,330, 1,290, 1,376, 1,412 |
| 3 | 686, 0, 0, 0, 0, 0 | 1,304, 1,382, 1,294, 1,376, 1,306, 1,390 |

The second phase was tested only in a model of the window. With a round trip of 40 ms, its rate falls from 2,000/s to 320/s without the exemption of resends, and stays within 10% with it.

**Cost.** None was visible, on a machine with a load of about 60. `bench onsale` at 60,000/s on four cores had a hot p99 of 110, 76 and 105 ms before, and 67, 47 and 98 ms after.
At 200,000/s on three cores, a twofold overload, 8 s gave 738, 706 and 741 thousand commits before, and 779, 641 and 744 thousand after.

**Consecutive appends.** If a whole window of appends lacks a quorum, nothing overtakes them, and the client cannot tell that from a stalled cluster. It sent no other call for about 3 s.
The lane now reports a replica set whose majority has left appends unanswered for 250 ms, unless that holds for all sets. Heartbeats carry the notice, and `rateLimit` does not apply while it lasts.
A timeout in the client was rejected: it would also lift the bound during each election. On 9 nodes with two replicas just paused, an append behind 3,000 without a quorum took 0.3 s.
The cost is that only the gateway's grant bounds a client while a set is silent.

**Tests.** `TestAppendsWithoutAQuorumDoNotBlockOthersOfTheirClient`, `TestWindowKeepsTheRateOfCallsWithAQuorum`, `TestUninterruptedAppendsWithoutAQuorumDoNotBlockTheirClient` and `TestLaneReportsAPartitionWithSilentReplicas`.
