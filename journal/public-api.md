# Public API, client and subscriptions

All figures are from one 32-core machine shared with other builds and load tests (load average 35 to
60), with 3 nodes and the client on it. They are single runs unless several values are given.
The commands are `go test ./internal/server/api -run xxx -bench NAME` and the same in `./client`.

## One pipelined stream

The budget for a purchase is about 100 µs of CPU over clients and servers, and a purchase needs a read
and an append. So the client sends all calls on one batched stream, and neither side has a goroutine or a
timer per call. Batches form only while the previous send is in progress, so an idle client never waits.

`BenchmarkPipelinedAppend` (200-byte event, two-item condition, no store, one core) first took 5.8 and 6.7 µs
per append for client and server together, with 46 allocations. The allocation profile is flat: about 26%
of the bytes are copies of the encoding, and most of the rest are protobuf messages and their `dcb` equivalents.
A decoder written directly for `dcb` was rejected at first, as a second definition of the wire format.
It was written later (`decodeSmallAppend`, fuzzed against the generated decoder). With a key and a chain link added to the
benchmark, a further set of changes took 12 allocations and 2,535 bytes to 6 and 1,994, and 5.5–5.6 µs to 4.8–5.2 µs in three
alternating runs. They were not timed separately; the shares are from profiles of the on-sale at 310,000/s before the change.

| Change | Share of CPU that it addresses |
|---|---|
| Pending calls in pages of consecutive IDs, not a map entry each | 1.6% of the clients' |
| Result messages reused | 1.2% of the clients' |
| Encodings passed to gRPC as a list, not joined | 0.6% of the clients' |
| One copy of a batch, from a pool with a tier per power of two; gRPC's own clears 1 MiB for any message above 32 KiB | 0.8% of a node's |

Not built: a shorter encoding of repeated types and tags. An append takes about 450 bytes, or 22 MB/s for the hot show, which is
a fraction of what its gateway sends to the replicas. The 4 MiB stream window covers 190 ms of that traffic.

A call is encoded at submission, not by the sender. Otherwise a caller whose context ended could reuse
its buffer while the request was being encoded, and commit mixed data. Concatenated protobuf messages merge
their repeated fields, so a batch is a plain concatenation.

## Unary appends

Server CPU per append in `tagstore bench breadth`, 256 in flight, two alternating runs. The Go client's stream costs about 116 µs there.

| | gRPC, µs | HTTP, µs |
|---|---|---|
| Calls spread over three lanes | 308; 279 | 347; 322 |
| One lane per 512 calls in flight | 284; 259 | 332; 300 |
| And 256 reused goroutines for gRPC calls | 261; 253 | 321; 312 |

The guess was that the smaller batches of three lanes explain the gap; they explain 7% of the cost. Most of the rest is a
system call and a wake-up per request, inside the libraries. JSON decoding is 5% of the gateway node's profile. For appends of
4,096 events or 1 MiB, receiving and decoding are 7%; the key's digest and the checksums are 13% each.

## A gateway for the hot owner

On 16 machines, the hot owner's gateway served 77,000 appends/s and others 16,000. Moving the owner would cut its chain and
only move the load, so its gateway asks the lighter clients to leave (since replaced: [balancing.md](balancing.md)). That needs no load reports between nodes.
On 6 nodes of one machine at 230,000 arrivals/s, one run each, the busiest gateway's share of appends fell from 26% to 19%.
The p99 of the second and third seconds, when clients move, was 77 and 94 ms against 70 and 56. An earlier pair, with 30% of arrivals
hot, gave 34% and 32%; its run with the change fell behind to a p99 of 830 ms, probably because another load test overlapped it.
The effect on separate machines is not measured.

## Detecting a silent gateway

| Option | Result |
|---|---|
| gRPC keepalive | Its minimum client interval is 10 s. |
| Pings from the client on the stream | They queue behind calls when the server applies backpressure, so overload would look like failure. |
| Heartbeats from the server, counted as messages | A 2 MiB page on a slow link would look like silence, on every retry. |
| **Heartbeats, counted as socket reads** | Chosen. The slowest of 3 appends sent to a paused gateway took 529 ms (`BenchmarkSilentGateway`). |

A gateway that answers but is unhealthy keeps its pending calls while new ones go elsewhere. Closing its
stream would turn definite refusals into unknown outcomes.

## Read-ahead

A replay that requested one page after another ran at about the target append rate, so a follower could not
have kept up. At a fixed head, position ranges are independent, and `internal/runtime/paging` requests six at once.
`BenchmarkReplay`, 1 million events, alternating runs:

| | Events/s |
|---|---|
| Sequential pages | 292,000; 304,000; 306,000 |
| Read-ahead | 628,000; 949,000; 756,000 |

The goal of 2 million events/s is not reached. One client stream uses one gateway lane, one encoder and one
decoder; which of them limits it has not been profiled.

The history checker found a bug in paging: a backward read of several pages reported the bound of its last
page as its position, which as `after` conflicted with events that the caller had read. The iterator now
restores the bound of the first request.

## Sharing reads among subscribers

Reads per subscriber multiply with every head poll. One shared read of all events is constant in the number of
subscribers, but makes one filtered subscriber cost the whole log and depend on every partition. So subscribers
share only from 16 up (a threshold that was not tuned), and return to their own reads whenever the shared read
fails or they are slow. With 10,000 one-tag subscribers on one gateway and 10,000 events/s, the p99 time from the
submission of an append to its delivery was 35 ms (`BenchmarkSubscribers`).

## JSON decoder

`encoding/json` accepts repeated and differently capitalized fields and replaces invalid Unicode. A second
`"condition": null` would remove the condition, and two different tags could become equal.
`go-json-experiment/json` refuses all three and reports the path of the field.
