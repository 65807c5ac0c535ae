# A standby on a limited link never caught up

**Found by** an independent tester (a model).

**How it showed.** Three gateways shared 20 Mbit/s. After 90 s they had received 225 MB, and the standby had 2,200 of 100,000 events of 1 kB. One outage was enough to start that.

**Cause.** Each copier requested its whole window at once, so the range at the head got a fiftieth of the link. Another gateway took the pause for a failure and removed the copier.
Each change of the copiers discards all that is read ahead, and a removed one came back after 10 s. Polls of the head shared a connection with the pages, and their timeout canceled the reads too.

**Fix.** The rule for removals had been patched twice, and is replaced. Only a copier knows whether it waits for the link, so it removes itself: if it does not reach the source, or if the head stays at its stripe while no bytes of pages arrive.
Others remove it if it is down, or after a minute. The bytes in flight follow the latency of pages, as a congestion window does. Pages have their own connections, and their timeout doubles.

| Option | Why not |
|---|---|
| Keep the read-ahead across a change | The stripes move to other gateways |
| One copier on a slow link | It needs a threshold, and the changes that lead to one copier still discard |
| Request what has arrived in the latest 2 s | Tried. Pages that share a link finish together, so each burst exceeded the previous one: the pause grew to 7 s in a test |

**Test.** `standby.TestBacklogCrossesALimitedLinkLessThanTwice`, `transfer.TestRequestsFillASlowLinkWithoutDelayingTheFirstRange`, and those of `copierPlanner`.

| Backlog, one run each | On the link | Caught up within |
|---|--:|--:|
| 100 MB in events of 1 kB, at 20 Mbit/s | 128 MB | 60 s |
| 100 MB in events of 50 kB, at 20 Mbit/s | 101 MB | 50 s |
| 20 MB in events of 200 bytes, at 4 Mbit/s | 31 MB | 70 s |

The excess includes the encoding. I did not trace the rest; each gateway that joins still restarts the copies.

**Cost.** A paused copier holds up the head until it is marked down, 3 s instead of 1 s. One of the previous release that cannot reach the source does so for a minute.
Two clusters of 3 nodes with 2 GiB, 60,000 purchases a second and 80 ms, on one machine with a load average of about 70, in three alternating pairs:

| | Before | After |
|---|---|---|
| Lag, p50 | 167, 220, 237 ms | 184, 280, 219 ms |
| Lag, p99 | 233, 364, 360 ms | 259, 753, 306 ms |
| Catch-up after an outage of 3 s | 1.5, 2.7, 1.3 s | 1.9, 3.0, 2.0 s |

The peak of 300,000 a second was not measured again.
