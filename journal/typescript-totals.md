# Compared totals in the TypeScript client

## Problem

At `51206d2` a TypeScript process decided either in the plain loop, which commits once per round trip on a hot show, or as the worker of a gateway, which needs a
session and, for speed, trust between processes. A handler that lives for one request has neither. The goal was 50,000 purchases/s on one show from 8 processes with default options.

## Decision

A command whose query has a total runs in its caller (`direct.ts`), with the steps of the Go client. `clients/vectors/totals.json` checks both.

| Question | Options | Choice |
|---|---|---|
| Where totals run | In the gateway, through the worker protocol; in the caller | The caller. The protocol would need guards, estimates and checks, and a purchase would cost a task beside its command |
| A contended fold beside a total | Hand it to the gateway, as Go hands it to its executor; stay in the caller | The caller, with backoff and 32 executions. The calls of one process take turns on an item, so only other processes conflict |
| After an unknown outcome | Resend so that a failure fences the key; remember the doubt | The second. A fence would end a concurrent call before this one has an answer. Every later refusal then checks the key, also a generated one |
| Several cached folds in one condition | Their lowest position, after reading the older ones; `itemAfter` | `itemAfter`. The first can alternate between two busy items |
| Waiting for a fold | A semaphore per item; a flag and a list of waiters that run synchronously | The second. With semaphores, calls that need two items can move between their queues without any I/O |
| Command hash | A cheap one of the client's own; the gateway's XXH64 of the sorted JSON | The gateway's. Otherwise a key from a worker is recognized only if a replay gives the same events, which a deploy can end |
| A shared loop with the plain `decide` | One engine; shared parts | Shared states, paging and sends. The plain loop has an asynchronous rule, positions, no key and other errors |
| First request of a new client | No fence token; a token shared in the process; the token `0.1` | `0.1`. Without a token, a delayed first send could commit after its call's refusal. A shared one would outlive its cluster. So once the sequencer has dropped fences, the first append is sent twice: seen after 4 million refusals, not after 594,000 |

## Measurements

All on 32 cores that other work kept at a load average of 25 to 80, so processor time is the better figure.

Client µs per purchase against a mock of the server, in batches of 100. Each row adds to the one above; three runs of each.

| Change | µs |
|---|--:|
| First version | 33.3, 33.6, 39.7 |
| `JSON.stringify` without a replacer for plain values | 28.4, 32.7, 36.2 |
| XXH64 in 32-bit halves instead of `bigint` (1.8 against 3.4 µs alone) | 24.3, 27.8, 32.3 |
| Recursive copy of the command | 23.2, 26.2, 29.8 |

Constant shifts, so that V8 could compile `bigint` to machine words, gained nothing measurable.

Against a cluster a purchase costs three times as much, in HTTP requests for small batches, garbage collection and the benchmark's own records.
There the three changes and the one below are within the noise: 75 to 97 µs per purchase, against 91 to 96 before, and 50 to 71 with hand-written limits.
But one of the three runs before them collapsed to 37,770/s at 134 µs, and none after them.

**The worst gap was that collapse.** Every waiting call had already run its rule, and held its decision and request. A backlog made V8 allocate about 40 kinds of those objects
in the old generation, where dead ones kept young ones alive: a scavenge took 20 to 45 ms instead of 1 to 2. The first guess was the cost of encoding, which a profile also showed.
Now a command waits for one of 2,048 permits with only its JSON. One process, one run each:

| Offered | Before | After |
|--:|--:|--:|
| 20,000/s | 4,674/s at 403 µs | 9,470/s at 172 µs |
| 40,000/s | 0 | 4,222/s |

Overload still costs throughput, since the thread that accepts the arrivals also reads the answers: 8 processes made 52,085/s of 80,000 offered.
`--no-allocation-site-pretenuring` gave 117 against 144 µs in one pair of runs, before that change, but a library cannot set it.

In a gateway, decoding the JSON of a batch's appends took 10 to 22% of the node's processor time. It did not limit these runs, and was left alone.

With 60,000 seats, all were sold, and 54,000 refusals/s had a p99 of 40 ms at 88 µs each. With a new client per purchase, 5,000/s took 784 µs each, since nothing is batched.
At 20,000/s, with one node paused for 4 s and another then killed, 300,000 seats sold out and all 220,229 answers agreed with the log.

## Result

    npm run bench -- --style totals --processes 8 --rate 54000 --warmup 3 --seconds 4

This sells [one hot show](workers.md#measurements) with default options, and checks every answer against the log. Three runs on 20 cores, with a load average of 50 to 85 from other work:

| Purchases/s | p99 ms | Executions per command | Client CPU µs per purchase |
|---|---|--:|--:|
| 51,970; **49,590; 38,270** | 74; **449; 4,423** | 1.03 | 104–110 |

`--new-clients` creates a client for each purchase, which then costs about 1.8 ms at 1,000/s, since nothing is batched.
