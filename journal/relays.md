# To the owner and back

## Problem

At 310,000 arrivals/s the way to the owner and back took 21 to 25 ms on average, against a budget of 12. The hot owner's one loop also routed
its own callers, and was 50 to 95% busy.

Figures are single runs of 4 to 70 s on 48 servers of 2 cores and 16 clients of 4, with TLS. A pair is the median and the 99th percentile of a half second in
a typical process. The servers changed between the runs, so only the rows marked "alternating" isolate one change: their settings rotated every 2 or 3 s within one run.
No run had a wrong answer.

The floor is two round trips to a gateway. A UDP echo beside the load took 2.3 ms, with 4.4 at the 90th percentile and 11 at the 99th.
A relay's machine is 1.2 to 1.4 cores busy. A fit over all machines gives about 60 µs per packet and 2 ns per byte outside the process, so frames are the cost.

## Paths and pacing

| Option | Transit, ms | |
|---|---|---|
| A reply returns through the relay of its command. Members align their frames to the relay's 5 ms epoch | mean 21 to 25 | Each of 3 relays has 16 senders and 16 recipients, all at the same instant |
| A member sends commands and replies through one relay, every 2 ms. The relay sends every 4.5 ms. No clock is aligned | 16 to 18 / 45 to 55; at 250,000/s 13 to 15 / 24 to 35 | 5 senders and 16 recipients. The slowest relay saturates at the peak |
| Both intervals halved (alternating, 250,000/s) | 15.2 / 50 instead of 14.7 / 35 | The relay's queue takes what the wait gave. So forwarding on arrival, with four times the frames, was not built |
| Both 1.75 times as long (alternating) | 19.2 / 36 | |
| Four relays as a 2 x 2 grid (chosen) | 14 / 25 to 35 | 8 senders and 8 recipients, every 3 ms |
| An interval of at least the mean round trip, so that a slow relay gets fewer frames (chosen; alternating, two runs) | 15.5 / 40 and 16.1 / 36 instead of 15.6 / 45 and 15.4 / 38 | Measured with a bound of 8 ms, and built with 5. 1.5 round trips added 2 ms to the median |
| 12 owners, which frees gateways for a 3 x 2 grid | 12 / 24 | Rejected: the remaining gateways added 7 ms to an append |
| Direct connections between members | estimated 8 / 20 | Not built: every application process would have to listen on a port |
| Compression | | Not built: the benchmark's commands are mostly a random token, and a batch has two or three of them |

A command now depends on two links. Its origin names both, and never uses the ID of a lost command again, because its reply may still arrive on the other.
The first version stalled after an outage: a queue for an owner advanced only with a reply, and none came when only the replies' link was lost with a full window.

The number of relays followed the bytes, so an on-sale started on one. It now also follows the number of owners, as far as gateways take no appends.
TLS wrote each 16 KiB record of a gRPC flush separately, 1,180 segments/s for about 400 frames. One write per flush took a relay from about 10,000 to 8,600 packets/s.

## Garbage collection in the clients

A client had 25 MB live, and collected six times a second. With `GOGC=600` the 99th percentile of transit fell from about 45 to 25 or 30 ms.
Reusing frames, calls and encodings brought that to about two collections a second. A ballast of 128 MB then gained 35 to 31 ms (alternating), which does not justify a library that changes its application's heap.

## Two loops

The router and the executor now have a goroutine each. A stream runs the router itself if that is free, so a frame needs no wake-up.
At 52,000 decisions/s the executor is 25% busy on a fast machine and 50 to 60% on a slow one; the router adds 10 to 25%.
Beside four busy loops on its machine, an owner that was 35% busy kept up with 42,000/s, at a 99th percentile of about 180 ms. One that was 55% busy lost the show after 1 s.
A stream that waited for the router hid the router's backlog in its socket, where it looked like a slow network. It now queues the frame instead.
With shorter waits, the replies of an owner whose client was being closed left before its connections ended, in 9 of 20 runs of a fault test. Their origin then ran the commands,
and once read the whole history before the snapshot arrived. Such an owner now sends nothing.

## The first second

| Guess | Result |
|---|---|
| The executor's window grows too slowly | Wrong: a base of 8,192 gained nothing. The hot client's gateway needed 250 to 400 ms per append in the first seconds |
| Slots move too late | They moved after 0.4 s, and then waited 0.3 s for the hot owner's appends. They now move at the first reports, which have 128 samples instead of 32, and only from owners 25% above the target |

## Faults

At 250,000/s:

| Fault | Effect |
|---|---|
| A relay is paused | Other shows are normal after 1.5 s |
| The hot owner's packets take 100 ms longer | It loses the show after 1.5 s, which then stalls for 0.5 s |
| After such a move | The successor needs a read per customer until it has read the show's history, at 25,000 events/s. With those reads its gateway saturated at 40,000 appends/s, and the backlog stayed for 13 s or more |
| The same, with those reads spread over all gateways (chosen) | 40,000 to 73,000/s. The backlog still stayed for the remaining 8 s of a run in which the previous owner was starved |
| The hot owner shares its machine with a second process, at 310,000/s | It kept the show for 120 s. Answers come in bursts, so it never seemed saturated in five reports in a row; that is a guess from the code. The signal is now smoothed, and must last 1.2 s, since moves in a cold start cost 4 s |
| All servers are down for 3 s, at 310,000/s | Other shows have their rate 4 s after the start, and the hot show after 7 s. The backlog is gone after 12 s |
| Passing the tag filter to the successor | Not built: it has up to 64 MiB, answers depend on it, and it does not help after a crash |
| All servers are down for 30 s, at 310,000/s | Other shows have their rate after 5 s, and the hot show after 9.7 s. Relays that returned late were then avoided for 30 s, which left two, with a transit of 40 ms. That penalty is now 2 s, without another run |
| Three busy loops beside a hot owner that is 58% busy, at 310,000/s | The show moves after 1.5 s. Its successor sells only about 42,000/s for the remaining 17 s, with its executor half idle |
| Five busy loops for 4 s, and the successor reads the history in six concurrent ranges (chosen) | It sells 70,000/s from 3 s after the move. Latency is as before 8 s after the fault at 310,000/s, with 43,000 commands refused, and 5 s after it at 250,000/s, with 4,600. The history had only about 300,000 events |

## Size

| | Before | Now |
|---|--:|--:|
| Lines of the router, with the comparison of rules | 2,004 | 2,364 |
| Lines of the driver | 885 | 1,167 |
| Methods of `Router` | 79 | 22 |
| Methods of its largest part | | 25 |

The router now has parts that own their state: `network`, `forwarder`, `responder`, `handover`, `reporter` and `comparer`. It did not get shorter.

## Open

- Relays are the gateways that no client uses, which are now often those with 20 to 60% stolen processor time. Transit was then 20 to 25 / 45 to 60 ms.
  [Their delays now count](relay-delays.md).
- A moved hot item stays below the peak's rate until its successor has read the history, which takes longer as the sale goes on.
- The first second still has a 99th percentile of 240 to 450 ms, mostly in the appends of the hot item.
