# One credit controller, and deadlines

## Problem

A command passed 14 gates, and no deadline travelled with it. Three faults showed that they did not add up to a design:

- When two replicas saturated in a ten-minute `limit` run, clients resent 286 million refusals. Each refused call came back every 300 ms until its timeout.
- After an overload, the Go client served its whole backlog in order, so latency stayed at seconds for as long as buyers kept arriving.
- The calls of a stream and the 48 full pages did not follow `memory`, and no gate knew connections.

## Design

Package `credit` has one window, which shrinks while its fastest operation queues, and one pool, which shares a window. The old gates exist in 19c57f6.

| Question | Option | Outcome |
|---|---|---|
| Where | In the lane, as before | Rejected. A call is encoded before the lane sees it, and its unsent result needs a second bound |
| | In the API, from decoding until the result is sent | Chosen |
| Fair shares | A connection may hold a multiple of what is free | Rejected for windows. If the rule counts the next call, small calls starve a large one. If not, one large call blocks all small ones |
| | Equal shares at all times | Rejected. A hundred light clients would leave 1% to the hot chain |
| | Equal shares only while the window is full | Chosen |
| A saturated replica set | A fixed part of the quota from 250 ms of lateness, as before | It still queued thousands of appends per gateway at those replicas |
| | A window per partition, whose base is the lane's fastest commit | Chosen. It counts appends, because one large append would fill a window of bytes. Each 192 KiB counts as a further one: 64 appends of 1 MiB took all credit |
| Resends after `overloaded` | Fail when a token bucket is empty | Rejected. A bulk load beside one slow replica set would fail |
| | Wait for the bucket, which successes fill | Chosen |
| The client's backlog | Refuse from a fixed age | Rejected. A burst or an outage would fail calls that succeed today |
| | Refuse from 300 ms, once it has grown for 2 s although answers arrived | Chosen |

The rejected options were not built.

## Results

Single runs on machines of 2 cores with TLS and 16 load machines, 19c57f6 against 910ca18. No run had a violation. A local change of the
arrival process multiplied the rate twice for 8 s. Goodput is the mean of the last 6 s of a burst.

| 6 servers, `limit`, 50,000/s between the bursts | Before | After |
|---|--:|--:|
| Purchases/s at 200,000/s offered | 139,000 | 130,000 |
| Purchases/s at 500,000/s offered | 126,000 | 122,000 |
| p99 in the third second after each burst | 4.6 s; 9.8 s | 201 ms; 94 ms |
| p99 before the first burst | 72 to 130 ms | 98 to 116 ms |

| 48 servers, `limit`, 290,000/s, busy loops on 9 of them | Before | After |
|---|--:|--:|
| Purchases/s | 264,000 | 271,000 |
| p50 of hot purchases | 381 ms | 76 ms |
| Refusals by partition in 20 s | 2.35 million | 1.64 million |
| Failed purchases | 87,000, after up to 10 s | 178,000, after about 1 s |

The run is too short for the old collapse, whose refusals grow with the backlog. Its bound is now a property of the client, with its own test.
Admission and deadlines took 0.6% of the servers' processor time at peak. Two thirds of that were the partition windows, which chain members now skip.

Later runs had no old counterpart. The load machines saturate at the highest rates.

| Servers, style, commit | Base rate | Offered | Purchases/s | Former latency after the burst |
|---|--:|--:|--:|--:|
| 48, `limit`, 5183d95; unchecked, since a load machine was lost | 180,000 | 900,000 | 528,000 | 1 s |
| 48, `limit`, 6867587 | 180,000 | 1,080,000 | 490,000 | 5 s |
| | | 2,520,000 | 508,000 | over 5 s |
| 48, `decide`, 5183d95 | 180,000 | 720,000 | 448,000 | 3 s |
| | | 1,800,000 | 373,000 | 4 s or more |
| 12, `decide`, 6867587; unchecked, since it was fetched too early | 55,000 | 330,000 | 155,000 | 2 s |
| | | 825,000 | 140,000 | over 4 s |

In `decide`, the hot show gets far less than its sixth: 4,000 to 37,000/s on 48 servers, and 0 to 4,000/s at five times the capacity of 12.
In `limit`, the client scans its backlog at every tick, so ticks probably lengthen and shedding starts late. That was not fixed.

## The mechanisms

The parts landed together, so only the gains that a row names were measured alone.

| Gate | Verdict | Gain |
|---|---|---|
| Unanswered commands of a decider; the client's unfinished bytes; a routing session's queue; a link's queue; the inbox | Kept | Memory bounds |
| Prepare admission; leader overload | Kept | Memory bounds of roles that many gateways share |
| Shedding of a decider's backlog; its windows per route and per engine | Merged earlier into the [executor's window](decision-engine.md) | It stays separate, since it also bounds the length of a chain |
| Delayed appends | Deleted earlier, with the reservations | |
| Lane quotas; the semaphore of a stream | Merged into the pools of appends and reads | Pausing gained [251,000 to 327,000/s](overload.md#streams-pause-instead-of-being-refused) |
| The Go client's adaptive window | Replaced by the gateway's grant, and 300 ms of recent answers | See [below](#what-failed) |
| Quota per item; the rule for late partitions | Merged into one window each | The p50 above. The item window was never measured to refuse anything |
| The quota's exemption of chain members | Deleted. Their stream pauses like any other | |
| Request budget; the slots and the stall detection of the read budget | Merged into pools with fixed windows | [1,168 to 202 MiB](request-memory.md#results) |
| Separate count of large appends | Kept, as a pool | Without it, an append of 2 MiB had one of 1 MiB refused on a small node |
| Small, full and speculative pages | Kept | 12,000 reads in flight, against 48 with full pages only |

## Memory

Peak resident MiB of the gateway's node, among three local nodes on a very busy machine. Ranges are repeated runs.

| Clients | `--memory 256MiB` | Default, 2,048 |
|---|--:|--:|
| `bench unique` with 16,000 in flight, and its final read; before: 280 to 380 | 210 to 243 | |
| 100 unary appends of 8 MiB | 204 to 216 | 1,478 |
| 40 streams with one of 8 MiB | 203 to 211 | |
| 400 slow readers of the whole log | 218 to **278** | 1,489 |
| 300 streams with 12,000 appends each | 220 to 233; 244 to 262 before waiting messages were charged | 1,499 |
| 20 streams with an append of 262,144 distinct tags | **456 to 475** | 1,489 |

In the last row the other nodes reach 243 to 384 MiB too. One such append takes about 90 MiB in a replica's index, which admission cannot divide.

## What failed

- Lock requests first paused their stream when their pool was full. The releases behind them were then never read, and transfers fell to nothing.
- The gateway's grant alone did not replace the client's window. A gateway starts at its largest window, which was 10 s of work for three slow cores. With timeouts
  of 1 s, about 30,000 calls timed out before it shrank, as with the old window. With the client's bound by the recent rate it was 7,700 and 28,700, on a very busy machine.
- A stream that waits for credit can still fill its flow control window. Charging that window, and refusing calls once no further stream may
  pause, did not lower the peak of 800 streams (184 and 183 MiB with a stalled cluster; 190 and 304 without). It was removed.
- A light client has no failures beside these clients, except the last. But its p99 does not stay within 3 times its calm value. In the one quiet run
  of the old code it was 3.4 ms when calm, 10 ms at a fifth of the capacity, and 93 ms beside a flood or appends of 8 MiB. The new code had only disturbed runs,
  with 156 to 424 ms beside a flood, against 519 to 556 ms. Admitted calls share the lane, the log and the leader in order, so this needs priorities there.
