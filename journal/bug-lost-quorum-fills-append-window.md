# Appends without a quorum fill the Go client's window (open)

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
| The design below | Not built. It changes the control of overloads, which needs measurements of its own |

**The design that would fix it.**

- An append stops counting against `rateLimit` once it is older than `maxExpectedLatency` and later appends have been answered in time. A slow cluster delays all appends, so its bound stays.
  The append still counts against the gateway's grant, which bounds the memory.
- `rateLimit` does not shrink because of slots that such appends hold.
- Resends of `unavailable` calls get a share of the window of their own, as in [the TypeScript client](bug-unavailable-calls-hold-permits.md). New calls pass those that wait for it.

**Test.** `client.TestAppendsWithoutAQuorumDoNotBlockOthersOfTheirClient` is expected to fail. It covers the first phase, and its check passes without `rateLimit`. The second phase has no test.
