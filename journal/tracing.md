# Traces and the log of slow requests

## Problem

An operator could see that a stage's histogram had risen, but not where one request had waited. The append path has no object,
goroutine or clock reading per append, and one stream carries the calls of many traces, so the usual gRPC and HTTP middleware sees nothing useful.
The budget was 2% of processor time with 1% of the calls sampled, and nothing when off.

## Design

A sampled call carries its `traceparent`. When a row finishes, the lane tests that string and the row's age. Only then does it copy the times of
the row's batch and epoch into an observation. A timer turns the observations of 100 ms into spans with explicit timestamps, and into log records.

| Option | Result |
|---|---|
| Middleware (otelgrpc, otelhttp) | Not built. It gives one span per stream or batch. The header of a batch would credit all its calls to the first caller, so it is ignored |
| Start traces in the node | Not built. The SDK's default sampler would trace every append, and a ratio sampler needs a trace ID for each |
| One span per stage | Not built. Three spans cost about 25 µs of the nodes' time, nearly as much as a whole purchase, so seven would use up the budget. The stages are attributes of `prepare` |
| Spans in storage nodes and voters | Not built. They work on whole epochs, and the gateway already has the times at which they answered |
| Go: take the provider from the context's span, without a setting | Built, and replaced. The lookup ran in every program, twice per decision |
| Go: `Config.TracerProvider` | Chosen. Off, it is a comparison with nil |
| TypeScript, Python: import the API if it is installed | Not built. It needs detection, and in TypeScript an asynchronous import that bundlers must resolve. The application passes it in |
| Tags in the log | Refused. The `monitor` right hides them, and a log has more readers than that. The record has the position and the partitions |

## Measurements

`bench onsale` with totals on three local nodes, on 20 cores of a shared machine. A build overlay gave 1% of the purchases a root span, and exported all spans over OTLP/HTTP.
The collector is not counted.

Shares of `perf record` samples with a tracing function in their stack, at 120,000 purchases/s. They omit garbage collection and inlined code.

| Build | Nodes | Clients, with the root spans and their export |
|---|--:|--:|
| Off | no sample of 34,086 | 0.10% |
| 1%, first version | 0.76% | 2.04% |
| 1%, with the provider setting | 0.89% | 2.05% |
| 1%, one lookup per decision, and 100 ms for 20 ms between flushes | 0.87% | 2.01% |

So the last two changes gained nothing measurable. I had taken the lookup for computation. Most of its samples are in the `Value` methods of the contexts, probably as cache misses.

Processor time per purchase, in ten pairs of simultaneous runs at 100,000/s. Both runs of a pair had the root spans, and one traced its calls.

| | Mean and standard error | Worst pair |
|---|--:|--:|
| Nodes | +1.3 ± 1.5% | +10.7% |
| Clients | +2.0 ± 0.4% | +4.4% |
| Both | +1.6 ± 0.8% | +6.4% |

The mean is within the budget, but the error does not prove it. Before the last change, and counting the root spans too, six such pairs gave about +3%.
Runs one after another were useless here: the same binary took 25 to 39 µs of the nodes' time. Off against the previous commit, three pairs gave +10%, -7% and +1% on the nodes.
The cost in TypeScript and Python is not measured.
