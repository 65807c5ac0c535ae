# CPU time of a purchase in the client

## Problem

One 32-core machine with 3 nodes and 16 ordinary clients has 106 µs of CPU time per purchase at 300,000/s, and needs about 75 to hold the latency limits.
It took 48 µs on the servers and 53 on the clients. On 48 machines each client collected garbage six times a second, which added about 20 ms to the p99 of forwarding.

The client's profile (16 processes, 310,000/s, separate machines) was flat, and most samples were first accesses to new memory:

| Part | Share |
|---|--:|
| Allocation, with assists | 16.6% |
| Background marking and sweeping | 10.7% |
| The scheduler | 9.1% |
| System calls for sockets | 5.4% |
| `select`, mostly on the callers' shared context | 4.9% |
| Stack growth of the callers' goroutines | 3.7% |
| Encoding appends | 1.7% |

## Changes

Bytes are per purchase, from allocation profiles or type sizes. The hosts withheld up to half of the CPU time during this work, so no change could be timed alone.

| Change | Gain |
|---|---|
| The call holds the command, and codecs and the hash take its address | Three copies of the command, about 300 bytes |
| Commands, replies and witnesses are encoded into reused buffers | About 300 bytes |
| A decoded command's strings share one allocation; query items are not copied | 5 allocations, 155 bytes |
| The second decision of a forwarded command does not clone its events | 337 bytes |
| Encodings of calls and gRPC messages are pooled | About 700 bytes |
| The entry of an item that one decision has used is reused | 467 bytes |
| The gateway recycles its call and decoded request, but not their strings | About 1,000 bytes on the server |
| A waiting call reserves 768 bytes of stack, so the runtime starts goroutines with 4 KiB | Building the command fell from 8.2 to 4.7% of the profile |

Together with the router's reuse of frames, marking fell to 4.3% and allocation to 11.1% of a client's profile on one machine. In the same period the origin began
to decide each forwarded command again, which costs about 7%. The net gain is small: at 240,000/s, 50–51 + 52–54 µs became 52 + 48–49.

## Runs on one machine

`bench onsale --duration 8s` at `d40354e`, on a quiet host. The first two rows ran alternately. p99 is that of hot purchases.

| Offered/s | Variant | Purchases/s | p99 ms | CPU µs |
|--:|---|--:|---|---|
| 240,000 | `2026802` | 235,384–235,569 | 93; 103; 75 | 50–51 + 52–54 |
| 240,000 | | 235,135–235,875 | 69; 59; 80 | 52 + 48–49 |
| 280,000 | | 275,068 | 113 | 46 + 45 |
| 308,000 | | 299,545–301,462 | 206; 151; 202 | 43–44 + 42–43 |
| 308,000 | profile-guided build | 300,754–301,896 | 256; 134; 122 | 43 + 41–43 |
| 308,000 | 8 threads per node | 300,368–301,533 | 218; 140; 185 | 41–42 + 43–44 |
| 308,000 | `limit` | 302,412–302,817 | 31; 35; 31 | 53 + 26 |
| 410,000 | `limit` | 401,370 | 165 | 43 + 20 |
| 510,000 | `limit` | 376,287 | no answer | 44 + 25 |
| 200,000 | 100 processes | 195,554 | 313 | 52 + 89 |
| 308,000 | 100 processes | 184,533 | no answer | 51 + 95 |

Two runs of 60 s were on a host that withheld 286 and 171 s of CPU time. Both left over 9% unanswered: `limit` made 265,578 of 310,000/s, and `decide` 228,950 of 260,000/s.
Whether the host, its disk or the growing index caused that is not known.

## Not built, or no gain

| Option | Why |
|---|---|
| A compact wire form for consecutive chain members | Decoding was 5.7% of a gateway's CPU time, and mostly allocation. I estimate repeated names at 100 of a member's 530 bytes, too few for a second format |
| Recycling the request's bytes too | Its strings alias them, and any later use of a tag in the gateway would silently corrupt it |
| Recycling the caller's `Decide` call (460 bytes) | Trials and finished decisions may refer to it after its answer |
| A ballast in the library | It would cut the collections, but changes the memory of every application |
| One watcher per context, in place of `select` | It helps only callers that share a context, as the benchmark does |
| Profile-guided optimization of the binary | Up to 3% of CPU time (above), part of it in the benchmark's clients, which an application would not get |

The server's profile is as flat: after system calls (14.5%), no function has over 3.2%. Reaching 75 µs needs fewer steps per purchase, not cheaper ones.

## Evidence in lock notes

Samples with their tags made a note 128 to 300 bytes in place of 40, and raised the leader's commit stage from 23 to 30 ms. A note now names its evidence
by a hash, except in the first 128 after a new set and in one of 32. A receiver that lacks the set reads the item's events, so only states of at most 2,048 events are abbreviated.

## Workers

| Finding | Change |
|---|---|
| Each trial copied an initial state of 80,000 seats three times, until the workers lost their sessions | A trial does not fold, and `decide` gets a view of a large initial state |
| Each witness tried to export that map, at 7 ms | A refusal is remembered in the worker and the gateway |
| Each frame of replies cost the origin a task | The replies of queued frames share one |
| Half of the owner's tasks were trials | One per 4,096 commands in place of 256 |
| `fetch` and its streams took a quarter of the owner's thread | `node:http` |
| Equal folds counted as different, because an encoding depends on which constants a worker has seen change | The evidence hashes a canonical encoding |

A Go map of 80,000 seats costs 36 µs per decision against 6.3 for a counter (`BenchmarkResoldSeats`, 2,000 calls in flight), with both copies hashed in parallel once per batch.

## Totals: fewer allocations

A blocking append now reuses its call, the command hash no longer escapes to the heap, a recycled call is cleared when it is taken, and a purchase reads the clock twice less.
`BenchmarkTotals` went from 24 to 15 allocations. Three alternating runs at 200,000/s on a busy machine took 25.5, 23.7 and 25.2 µs per purchase before, and 22.4, 23.0 and 24.9 after, which is within the noise.
One run at 450,000/s took 20.2 µs. The largest remaining parts are the scheduler (8%), the `select` on the caller's context (7%), collections, and the first access to each call's 2 KB.

## Totals: cache misses and messages

A purchase took 33.5 to 34.0 µs against a target of 25. Nearly every hot line of the profile was the first access to an object. A process has hundreds of waiting calls
of about 8 KB, so each leaves the cache during its wait, and again before its reuse. Allocation by the library was small: the application makes most of the garbage.

Each figure is three alternating runs at 310,000/s on a quiet machine ([roofline.md](roofline.md#larger-batches-on-one-machine)), with and without the one change.

| Change | µs per purchase | Kept |
|---|---|---|
| One watch for the blocking appends that share a context, which then wait on a condition variable inside their call | 30.5–32.2 to 27.6–28.9 | yes |
| Pools prefetch their next value; the sender, the receiver and a woken caller prefetch what they are about to use | 29.1–30.4 to 27.6–28.9 | yes |
| Both, with the encoding and the callback inside the call, and no allocation to validate a query (3a1749d1) | 33.5–34.0 to 28.9–30.2 | yes |
| The pause starts its timer only if a call waits | 29.5–30.1 to 28.5–29.7 | no |
| That, and the sender yields while a burst adds calls | 29.5–30.1 to 27.6–28.9 | no: a yield waits behind every runnable goroutine of the application |
| That, and a sleep of 0.4 ms in place of the yield | 29.5–30.1 to 27.8–29.2 | no: the next row gains more |
| From 128 appends in flight on, the pause is half their least latency, up to 6 ms | 28.6–29.4 to 23.6–25.2; the servers 28.9 to 24.3–25.7 | yes |

The watch was rejected above, because it helps only callers that share a context. That still holds: with a context per call, expect about 3 µs more.
Worker pools and queue consumers do share one, and the gain was larger than its share of the profile.

We had assumed that the pause was active at the peak. It follows the least latency, and an eighth of that is probably under the millisecond that a timer needs.
The longer pause costs [callers that wait for their answers](roofline.md#larger-batches-on-one-machine) up to a tenth. Neither change helps the executor's path: the `decide` style stays at 50 µs.

What remains is spread thin. The hash of the command has 3%, the collector 6%, and the application with its generator 20%. A waiting call still holds a stack of 4 KiB and about 3.5 KB of state.

## A full batch ends the pause

At 19,400/s, a call waited about 3 ms for the client's pause, and 1.5 ms for the generator. One client ran against one node behind a delay of 30 ms, three alternating runs each. Writes include wake-ups of the poller.

| Variant | p50, ms | Writes/s |
|---|--:|--:|
| A pause of 6 ms | 38.4–39.2 | 240–255 |
| The pause is the time in which 64 calls arrive | 36.7–37.3 | 370–380 |
| It ends once 32 calls wait | 35.9–36.7 | 700–720 |
| Once 48 wait | 36.0–36.5 | 510–530 |
| **Once 64 wait** | 35.9–37.1 | 400–430 |
| That, and the generator wakes each millisecond instead of every third | 35.0–35.8 | 470–490 |

The count bounds the added messages to one per 64 calls, and leaves a client below 10,000/s as it was. In five further rounds the three kept stages had medians of 38.6, 36.5 and 35.3 ms, for 20.2, 20.5 and 23.9 µs per call.
With each thread [stopped](client-backlog.md#method) for 55% of the time they had 52.2, 47.3 and 44.4 ms, and no clear change of the p99. The last step is the benchmark's gain, and not the product's.

A lone node with one client starts an epoch per message, and used 40% more processor time. Three nodes with two clients showed no change, nor did 1,024 callers that wait for their answers.
Sending just before the lane's next epoch would hide the pause altogether. It was not built, since the client would need the lane's clock.
