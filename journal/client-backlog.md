# A client process that falls behind

## Problem

On 48 machines, a client whose host takes 2.5 of its 4 cores or more can fall behind by seconds, although it still gets more than the 0.7 cores that it needs.
One such process grew to 615 MiB, which is 150,000 pages, and used about 3.5 s more kernel time in its first six seconds. That gives about 25 µs per page fault. No run counted the faults there.

**The cause is known, and the library has no remedy for it yet.**

## Method

A private program ran one worker of `totals` at 19,400/s with 4 threads on 3 cores, against one node behind a delay of 30 ms. It is not in the history.

- A `perf_event_open` counter with `sigtrap` signalled each page fault, and the handler spun for 25 µs. A real fault costs 2.5 µs on that machine.
- A further thread stopped each thread independently with signals, for 8 ms on average and 60 to 70% of the time.

At 60%, the stops alone give a p99 of 84 to 117 ms against 44. With slow faults from the start, the p99 of the first second is 340 to 1,160 ms.
Other work shared the machine, and runs near the collapse differ by a factor of three.

## What a waiting call costs

A new process got all calls at once, without stops or slow faults. Three runs each.

| Calls | Page faults per call | Heap bytes allocated per call | µs per call | The collector's µs |
|--:|--:|--:|--:|--:|
| None waiting, steady | 0.01 | 910 | 18–22 | 1 |
| 1,000 | 3.1–3.3 | 6,300–7,600 | 46–65 | 7–17 |
| 10,000 | 2.4–2.6 | 5,300–5,900 | 33–41 | 10–15 |
| 100,000 | 1.5–1.8 | 3,600–4,300 | 30–36 | 10–12 |

The larger backlogs reuse memory, since their first calls end before their last ones start. So the cost does not grow with the backlog. It is paid for each call by which the backlog *grows*: about 2.5 faults, or 60 µs on such a host.
Once a pause has started that growth, arrivals cost four times as much as before, and it sustains itself.

| Faults of a run with a backlog of 10,000 | Share |
|---|--:|
| The callers' goroutines and stacks | 36% |
| The library's three objects per call | 23% |
| The application's allocations, which fill the raised heap goal | about 20% |
| The library's messages, the benchmark's records and the rest | about 20% |

A goroutine that has not run counts as an empty stack. In a backlog the runtime therefore starts goroutines with 2 KiB, and the application's first function grows that to 4 KiB.
Most waiting calls have been sent. Their answers wait for gRPC's reader, which is behind thousands of runnable callers: the least latency of a tick was up to 500 ms, where the store took 32.

## Options

Seven runs each from a cold start, in random order within a group. Latencies are the least, median and greatest of those runs.

| Stopped | Variant | p50, ms | p99, ms | Faults, median |
|---|---|---|---|--:|
| 68%, 3 s | Unchanged | 288 / 644 / 854 | 764 / 1,114 / 1,383 | 45,000 |
| | No contended mutex on a caller's path: submission, estimates, fence token, records | 277 / 599 / 1,927 | 632 / 1,057 / 2,560 | 37,000 |
| | That, and calls beyond 4,096 wait before they allocate, unless the run queue is short | 596 / 1,052 / refused | 912 / 1,618 / refused | 41,000 |
| | A new call yields up to 8 times while the run queue is long | 913 / 1,065 / 1,370 | 1,189 / 1,458 / 1,996 | 39,000 |
| | **The generator yields after every 128 arrivals** | 49 / 53 / 58 | 382 / 418 / 578 | 19,000 |
| 62%, 2 s | Unchanged | 205 / 442 / 723 | 538 / 637 / 1,062 | 31,000 |
| | `GOGC=800`, as a bound | 160 / 505 / 670 | 622 / 795 / 999 | 33,000 |
| | `Register` allocates 2,048 calls, or 7.5 MB | 57 / 398 / 788 | 396 / 717 / 1,065 | 30,000 |
| 60%, 2 s | Unchanged | 49 / 446 / 929 | 337 / 717 / 1,144 | 32,000 |
| | `Register` allocates 4,096 calls | 59 / 266 / 431 | 393 / 671 / 721 | 24,000 |
| | As a bound: calls beyond 3,072 wait on stacks of 2 KiB, by a runtime setting and a changed application | 63 / 192 / 584 | 492 / 548 / 867 | 16,000 |
| | The generator yields | 49 / 82 / 150 | 273 / 467 / 722 | 22,000 |

None was kept.

- **A window before the allocation** was our first choice. On one core without stops it halved the faults, and about halved the p99. With stops, a round trip through the process's threads is so long that the window limits the rate, and each
  further caller still costs its stack. A fixed window would also turn a slow second of the cluster into a backlog.
- **The generator's yield** shows the cause: the application starts goroutines faster than they run, before the library sees them. With it, late arrivals stay in the schedule, where they take no memory.
  But it gives the benchmark's application a form of admission control, so its gain would not be the product's.
- **Calls allocated in advance** cost every idle application 15 MB, and did not clearly lower the p99.

## The benchmark's own memory

A share had the heap goal of the merging process. Its follower so took 32,000 faults in the first seconds, on a client's machine. With a ballast of 160 MiB it takes 5,500, for the same processor time.
Without any, it took 13,000 to 17,000, and 60% more processor time. Three alternating runs each.

## The generator's batches

Batches of 1 ms instead of 3 (f947b27c) lowered the reported median by 1.2 ms, and cost each client 2 µs per purchase on one machine of 32 cores. That is no gain of the product, so it was reverted.
