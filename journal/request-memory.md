# Charging requests before they are read

## Problem

gRPC buffers, decompresses and copies a whole message before a handler sees it, so the lane's quota came too late. HTTP bodies had one bound
of 96 MiB whatever `memory` was, and subscriptions, streams and authenticated connections had none.

## Options

| Option | Verdict |
|---|---|
| Admit calls in gRPC's tap handler | The headers carry no size. Charging the largest message would allow three calls |
| Parse HTTP/2 frames in a connection wrapper | A second framer on the hot path, and it cannot see decompressed sizes |
| Serve gRPC through `net/http` | Its handler transport reads bodies eagerly |
| Read the length prefix from gRPC's transport stream | Chosen. The three methods are exported, on an internal type, so an upgrade can break it. Every gRPC test would then fail |
| Charge bytes as they arrive | What HTTP did. A stream cannot refuse a message, and streams that wait with half of one deadlock |
| Reserve the announced size | Chosen. Five bytes can then hold 24 MiB, so slow uploads are ended while others wait |

The first version allowed 32 waiting calls. That refused HTTP requests, which wait in TCP for free: 3 of 60 committed, and 25 without it.
A waiting gRPC call is now charged for the flow control window that it can fill.

## Results

Peak resident MiB of the gateway's node, among three local nodes with `--memory 256MiB --preallocate-memory=false`. One run each, on a shared machine.
The clients did not retry, so the refused calls are the price.

| Clients, all at once | Before | After | Committed before / after |
|---|---|---|---|
| 200 unary appends of 8 MiB | 1,168 | 202 | 93 / 26 |
| 400 of 1 MiB | 218 | 193 | 400 / 65 |
| 60 pipelines with one of 8 MiB | 1,088 | 217 | 52 / 60 |
| 60 HTTP appends of 8 MiB | 228 | 189 | 4 / 25 |
| 8 HTTP appends with a million metadata entries | 776 | 197 | 8 / 3 |
| 20,000 subscriptions | 290 | 157 | 20,000 / 2,389 open |
| 20,000 idle pipelines | 338 | 181 | |
| 12,000 connections | 288 | 183 | 12,000 / 5,461 open |
| 40 appends with 262,144 tags | 528 | 243 and 312 | 17 / 10 and 9 |

The last row is not solved. It was 400 until the lane's quota counted tags, whose fingerprints are 8 times their encoding; appends are still encoded before that quota refuses them.
A paused stream's flow control window is not charged either, since
charging 4 MiB to each would allow 100 clients. It shrinks with `memory` instead.

## Starvation

- Three appends of 8 MiB filled a lane's quota, and 69 of 108 small appends beside them were refused. With a separate count for large operations, 0 of 153 were.
- Each routing session is announced to all others of its group, so thousands in one group cost their square. With 512 per group, another decider's
  p90 was 152 ms beside 6,000 attempted sessions on each one-core gateway, and 64 ms without them.

The pools described here later became those of [one controller](credit.md).
