# The Python client

## The problem

A Python handler without state had only the plain loop over HTTP, which sold 46 tickets a second on one show.
It needs `decide` on totals, in a synchronous and an asyncio form, without two copies of the rules for keys, fences and resends.

## One core for both interfaces

| Option | Result |
|---|---|
| Generators that yield requests, with a blocking and an asyncio driver | Not built. Threads would need locks around estimates and folds, a second batcher, and a second HTTP library |
| An asyncio source from which a tool generates the synchronous one | Not built, for the same locks and batcher, and a generated copy in the repository |
| Coroutines that reach the network and the clock through a `Driver`; the synchronous client runs them on its own event loop thread | Chosen. One batcher, no thread locks in the core, and the shared vectors run on a scripted driver |

Its costs: rules run on the client's thread, and a client that was used before a fork raises an error in the child.
A call must also take its fence token and start time on the caller's thread. The first version took them on the event loop,
so a call that waited for a slow rule could commit after a later refusal of its key.

aiohttp was the only HTTP library tried. It streams responses, does not resend a POST, and tells a failed connection from a lost response.
Its line reader refuses lines of the size of an event, so the client splits lines itself.

## Folds

A cached state has only committed events that were read from the log. The client's own appends are read back, which costs a second request
per write to a fold, but needs no undo and no second form of an event. Writers of one fold take turns in the client.
Without `clone` or `trusts_decide`, the cache keeps the events since the latest primitive state, so a counter keeps none.
Commands are not routed, and there is no chain: a hot item needs a total.

## Command hashes

`json.dumps(sort_keys=True)` differs from TypeScript's text: it sorts by code point and not by UTF-16 unit, and writes `1.0` and `1e-07`.
The client has its own encoder, which also refuses types that decoding would not restore. 44,991 floats and objects, nearly all random, gave the same hashes in both clients.

## Measurements

`benchmarks/hot_show.py`: 8 processes, one node with 512 MiB and no TLS, 32 cores that other jobs also used. No run had a wrong answer.

| Buyers/s | Bound on running work | Load average | Purchases/s | p99 | Client CPU per answer |
|--:|---|--:|--:|--:|--:|
| 12,000, three runs | 4,096 requests | 80 to 82 | 10,760 to 10,780 | 156 to 339 ms | 331 to 363 µs |
| 30,000 | 4,096 requests | about 80 | failed with `outcome_unknown` | | |
| 30,000 | 1,024 requests | about 80 | failed with `outcome_unknown` | | |
| 12,000, three runs | 1,024 requests and 1,024 commands | 45 to 48 | 10,790 | 52 to 122 ms | 346 to 372 µs |
| 30,000 | the same | 60 | 26,400 | 442 ms | 231 µs |
| 80,000 for 4 s | the same | 50 | 24,400 | 7.8 s | 274 µs |

The first guess for the failures was too many requests at the node, and a lower bound on them changed nothing. The second was that every new command
runs its rule before it waits, so that iterations of the event loop grow until they outlast the timeout of a request. With a bound on commands, the backlog
only adds latency. The load of the machine fell between these runs, so the run at 80,000 buyers/s is the evidence, and not that at 30,000.

The CPU per answer falls as batches grow. [A later entry](totals-in-three-clients.md) has the profile.

## Result

    python clients/python/benchmarks/hot_show.py URL... --rate 10500 --seconds 5

This sells one show from 8 processes, and checks every answer. Three runs on three nodes without TLS, on 20 cores that other work also used:

| Client | Purchases/s | p99 ms | Client CPU µs per answer |
|---|--:|---|--:|
| `AsyncClient` | 10,260–10,400 | 46; **200**; 36 | 324–330 |
| `Client` (`--threads 64`) | 10,000–10,420 | 76; **288**; 22 | 380–551 |

`--new-clients` creates a client for each purchase, which then costs 1.7 ms, or 2.8 ms with `Client`.
