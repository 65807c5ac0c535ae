# Subscriptions during a change of gateway

## Problem

Appends to a partition without a quorum fail at every gateway, so the Go client keeps moving. Each move ended the old session, and with it the streams of its subscriptions.
An update whose transfer took longer than a session was sent again and again.

The test had two of five nodes down, a link of 1 MB/s, one goroutine with failing appends, and a subscription that needed one update of 6 MB.

| Option | Seconds for the update |
|---|---|
| Do not move to a gateway that failed recently, if only appends fail. This was the earlier fix. It does not apply while the latest call has failed, as it always has here. | 11, 11, 24, 25, 32, and none in 40 |
| Keep a replaced session while its gateway is ready and a subscription uses it; the subscription moves after its next message. Chosen. | 6 in each of four runs, with 6 MB on the link |

A move now cancels no update that a ready gateway is sending, whatever the rate of moves. The cost: a subscription leaves such a gateway up to one heartbeat (3 s) later than the client's calls,
or after the heartbeat timeout if its stream is stuck. A silent or unready gateway is left as before.
