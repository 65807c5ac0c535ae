# Hot tags from TypeScript: batches and workers

The TypeScript client made one `fetch` per call, and its `decide` read, decided and appended once per round trip.
All figures are from Node.js 20 and three local nodes, on 32 cores shared with other jobs (load average 33 to 143). They are noisy for that reason.

## Batching

Appends with a limit on one tag, from one process, in three alternating runs:

| Client | 1 caller, p50 ms | 512 callers, appends/s |
|---|---|---|
| One request per call (6f562e1) | 3.76, 4.11, 3.62 | 1,767; 2,463; 2,266 |
| Batched | 3.61, 3.35, 3.94 | 41,863; 45,495; 41,236 |

- Answers are streamed by index. With one response document, an append that waits for a lock or a lost partition would delay its whole batch.
- Sends are paced by time, 2 ms per unanswered request, and not by waiting for an answer, for the same reason.
- A lone call uses its own route, so an idle client behaves as before.
- Failed: the server waited 1 ms to write the answers of one commit together. Client CPU per call, without and with it: 139 and 137 against
  139 and 149 µs for `decide`; 70 and 64 against 69 and 61 µs for limits. No clear gain, so it was not kept.

## Where the engine runs

A port of the engine to each language would repeat its safety logic. Instead a gateway starts, per worker, the driver of the Go client on a
loopback client with the worker's token. Routing, locks, resends, rights and the separation of tokens then need no new code. Calling the
lanes directly would save the loopback encoding, but needs a second driver. It was not built: at 22,000/s on the loaded machine, the owner's
loop spent 65 to 86% of its time waiting for the worker, 8 to 12% decoding replies, and 4 to 20% on everything else.

The driver blocks while the worker has a task, so a paused worker looks like a paused Go process and loses its items in the same way.

The transport is a streamed response and one POST per reply. A full-duplex request would save a `fetch` per task, but many HTTP clients and
proxies cannot carry one, and Node.js 20 has no WebSocket. The price is that any node must forward a worker's requests to its gateway.
In the owner's profile, `fetch` takes about a quarter of the thread, and so do the rules with their JSON (about 9 µs per command alone).

One process with 2,048 callers committed 34,574 decisions/s, and a lone caller's p50 was 6.3 ms. Four processes that were offered 45,000/s
committed 45,784/s in one run, at a p99 of 684 ms, and 18,352/s in another while other jobs took the cores.

## Overload sustained itself

The first version sent every command at once. When the owner fell behind, the gateway refused commands, and their errors, timers and resends
used up the thread that had to answer tasks. Sessions were lost, and 4 of 6 runs at 22,000 or 45,000/s with a load average of 72 to 95 ended with failed calls.
Now a handle has 2,048 running commands, and the rest wait in the process. No later run at 22,000/s had a failed call.

## A delayed send must not outlive a refusal

If the gateway took a command's fence token, a send that waited in a paused gateway would get a fresh one, and could commit after its resend had
been refused. So the worker repeats a token from its heartbeats with each send, and the engine treats the command like a forwarded one.
The same token's position bounds the age of a generated key. A plain HTTP client has no token, and its guarantee is weaker.

## What identifies a decider's code

| Option | Problem |
|---|---|
| Name and version | A renamed state field without a new version reads as `undefined`, and the store cannot notice. |
| The source text of the functions | Omits imported helpers and constants. |
| The files of the application's directory | Includes data, and may be newer than the running code. |
| All loaded modules (chosen) | Processes with different modules do not share work, unless they set `codeId`. That costs speed only. |

The inspector gives the hash of the text that V8 compiled for each ES module. CommonJS and JSON modules are read from disk, and one that changed
after the process started makes the identity unknown. An unknown identity equals no other.

## States

At first the gateway held all states as opaque strings, so that the worker needed no cache and no eviction protocol.
[typescript-states.md](typescript-states.md) has what was wrong with that.

## Measurements

    cd clients/typescript && npm ci
    npm run bench -- --style decide --trust-peers --rate 22000
    npm run bench -- --style decide --trust-peers --trust-decide --rate 22000 --seat-map 80000
    npm run bench -- --style limit --rate 54000

The benchmark starts three nodes with 64 partitions and a token. Four Node.js processes, which start at different gateways, sell one show
to 2 million customers: Poisson arrivals, 1 to 4 tickets, 6 per customer, 200 bytes of data and a key per purchase, no promo codes.
Latency runs from the scheduled arrival. Every answer is checked against the log, including the state that each decision saw, and a violation or a failure other than `overloaded` ends the run with an error.
Further flags are `--seconds` (10), `--warmup` (3), `--processes`, `--seats`, `--seat-map` (the number of seats in the show's state), `--no-clone` (folds that state anew), `--endpoints` and `--token`.

Three runs of each command with `--seconds 8` at `d40354e`, on a virtual machine with 32 cores. None had a violation or a failed call.
The target also requires a p99 of at most 100 ms.

| Style | Target | Purchases/s | p99 ms of each run | Executions per command |
|---|--:|--:|---|--:|
| `decide` with `trustsPeers` | 20,000 | 21,408–21,426 | 55; 47; **118** | 1.000 |
| The same with `trustsDecide`, 80,000 seats | 20,000 | 21,385–21,498 | 46; 34; 33 | 1.000 |
| `limit` | 50,000 | 51,187–51,243 | 23; 29; 23 | |

The commands of one hot item run on one JavaScript thread, which also serves its own callers, so the latency depends on the CPU time that the host withholds.
The seat map ran on a quieter host than the other rows.
That commit had no `trustsDecide`, and ran `decide` only once on a large state; the rates have not been measured since.
