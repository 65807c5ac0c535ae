# Public API, client and subscriptions

All figures are from one 32-core machine shared with other builds and load tests (load average 35 to
60), with 3 nodes and the client on it. They are single runs unless several values are given.
The commands are `go test ./internal/api -run xxx -bench NAME` and the same in `./client`.

## One pipelined stream

The budget for a purchase is about 100 µs of CPU over clients and servers, and a purchase needs a read
and an append. So the client sends all calls on one batched stream, and neither side has a goroutine or a
timer per call. Batches form only while the previous send is in progress, so an idle client never waits.

`BenchmarkPipelinedAppend` (200-byte event, two-item condition, no store, one core) takes 5.8 and 6.7 µs
per append for client and server together, with 46 allocations. The allocation profile is flat: about 26%
of the bytes are copies of the encoding, and most of the rest are protobuf messages and their `dcb` equivalents.
A decoder written directly for `dcb` would remove part of that. It was not tried, because it would be a second
definition of the wire format.

With 256 blocking callers (`BenchmarkAppendInterfaces`) the client and unary gRPC both gave 39,000 appends/s and
HTTP 30,000. That test is probably bound by commit latency, so it does not compare CPU cost.

A call is encoded at submission, not by the sender. Otherwise a caller whose context ended could reuse
its buffer while the request was being encoded, and commit mixed data. Concatenated protobuf messages merge
their repeated fields, so a batch is a plain concatenation.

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
have kept up. At a fixed head, position ranges are independent, and `internal/paging` requests six at once.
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
