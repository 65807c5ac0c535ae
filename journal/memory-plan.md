# One owner of the memory setting

## Problem

Nodes exceeded `memory` in two releases, were fixed path by path, and exceeded it again. Testers found seven further paths, with two causes:

- Seven files each divided the setting by a constant. The shares summed to 2.8 times the setting.
- Paths charged stored or encoded bytes, or nothing. An event with 256 short metadata entries has 1 KB encoded, and 19 KB decoded.

## Options

| Option | Verdict |
|---|---|
| Fixed shares that sum to the setting | Seventeen kinds of load would divide 535 MiB of the default. Subscriptions alone are documented with 380, and appends use 128 at the peak |
| One pool for all requests | Idle subscriptions or stalled readers could stop appends, and callers that hold one kind of credit and wait for another could deadlock |
| Admit by the measured live heap | Uses idle caches too. But the figure is one collection old, and caches that fill later cannot take their memory back |
| A minimum for each kind, and a common remainder | Chosen. Each kind keeps its earlier maximum, and its pool shrinks to what the others leave |

`internal/runtime/memory` has the division and the one estimate of a decoded event. One test drives all shares to their limits and sums the parts
by reflection. Another refuses any use of the setting in package `node` but the call of `NewPlan`; no other package can see it.

| MiB of the default 2,048, with all roles | Before | Now |
|---|--:|--:|
| Index | 810 | 630 |
| Log: tail, running reads, a rewrite | 640 | 315 |
| Conflict window and the sequencer's log | 288 | 284 |
| Executable, garbage and buffers | 128 | 284 |
| Minimums of the shares | | 119 |
| Common remainder | | 416 |

The log's tail has 105 MiB instead of 213, and a segment file 39 instead of 64.

## Pages

A page's size is unknown until its replies arrive, and its decoded size until they are decompressed.

| Option | Verdict |
|---|---|
| Reserve the worst case | 100 MiB a page |
| Charge the page once it exists | What the code did |
| Wait inside the lane for more credit | Waiters hold their replies, and each other's credit |
| Extend without waiting, or else release all and wait for the measured amount | Chosen. Under pressure a large page is fetched twice |

Read-ahead would deadlock under the last option, since later ranges hold what the earliest one waits for. So a range never waits: the read drops its ranges and continues sequentially.

## What the sum does not cover

- A pool grants one request of any size while its window is not full. Otherwise a valid append could never be read on a small node. That excess is counted, and takes the other shares down to their minimums.
- A replica runs at least four reads of a class, each of which may hold an append. 64 such reads took a node of 256 MiB to 255, so that setting has no margin.
- The current piece of a copy, comparisons and repairs are bounded by count. So are the inboxes of the event loops, and links' queues apart from large replies.

## Costs

One token gets as many subscriptions or pipelines as before, but no longer both at once. Their charges fell from 24 and 48 KiB to 19 and 40, after a measurement of 15 and 23.
Connections now count toward the same memory: about 6,800 with TLS instead of 16,384, and about 9,500 subscriptions over HTTP/1.1 instead of 19,000. Those two are computed.

`bench onsale` with and without this change, side by side on three local nodes each. The machine was shared, with a load average of 140 to 400 on 32 cores.

| Arrivals/s | Servers' µs per commit, before | After | Median latency in ms, before | After |
|---|---|---|---|---|
| 50,000 | 41.1, 35.5, 49.7 | 42.4, 36.0, 50.5 | 48, 65, 33 | 46, 64, 31 |
| 25,000 | 53.3, 48.9 | 55.2, 49.2 | 91, 104 | 81, 100 |
| 50,000, both overloaded and with unanswered calls | 22.5, 23.8, 24.3 | 30.2, 24.5, 26.4 | 1,958, 1,020, 449 | 1,491, 1,049, 313 |

So a commit costs 1 to 4% more processor time, and more in overload. The cause is open: a setting that restores the index's 810 MiB gave 54.6 and 51.3 µs in the second row.
The peak rate, long replays and stores beyond the index's cache were not measured.
