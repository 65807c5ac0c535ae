# The columnar lane

**Problem.** The gateway handles each append as an object, with its own lookups, deliveries, timers and callback: 2,400 bytes of
garbage and 3.9 µs per chained append without sockets. The storage side of the [columnar write path](columnar-epochs.md) needs blocks
instead of records. `internal/cluster/lane` is its gateway side, and runs only in a build with the tag `columnar`.

All times come from a shared machine with a load of 30 to 80 on 32 cores, where the same binary varies by a third between runs.
Where possible two builds therefore ran at the same time, as two clusters. They are `bench onsale --style limit` with TLS and a follower, and gateways have `GOMAXPROCS=2`.

## Design

| Decision | Reason |
|---|---|
| The stream's goroutine decodes a call in place, validates it with package `dcb`, and adds it to a batch of flat columns | No second validator exists. Any call that is unusual or refused takes the old route, and gets its error there |
| Credit, the stream's permit, the lane's queue and the delivery of results are per batch | Each was a lock per append |
| An epoch has a counter per partition, and a request per node. Rows are examined only if it is late or refused | A partition without a quorum still stops only its own rows |
| One request per replica set has all checks of an epoch, and is hedged as a whole. Equal items share a total | |
| A row with a void quorum becomes a new attempt in a new epoch | A store never sees two versions of one attempt, and the lane tracks no acknowledgments per row. It costs a second write after a change of replica |
| Other retries, and [contention](lane-contention.md), have their own entry | |
| A count subtracts two totals of one reply | A store answers at its own position, and needs no upper bound |
| Guards, error texts, generated keys and call scopes are in package `translate` | Both lanes answer alike. Leases, relays, claims and handoffs were ported, and exist twice until the old lane is deleted |

## What each change gained

| Change | Before | After |
|---|---|---|
| Gateway beside 3 stores, 51206d2 against all of this, in µs per purchase | 17.2 and 21.8 at 50,000/s; 15.5 at 100,000/s | 12.2 twice; 10.7 |
| The decoder keeps offsets instead of slices, and names are tested for ASCII by words | 965 to 1,122 ns to decode and validate | 657 to 738 ns |
| Batches are reused by size class | Gateway 11.5, 11.9, 13.2 µs | 10.1, 11.0, 12.2 µs |
| An idle lane keeps the epoch interval while rows keep arriving (24 stores, 2 gateways, 50,000/s) | All servers 100 and 109 µs, median 13 ms | 59 and 69 µs, median 19 to 23 ms |
| The fast decoder skips the reserved field of released clients | Gateway 17.3 to 19.8 µs with such a client | 12.2 µs |
| Only the first batch of an epoch wakes the lane; stores filter the events of a follower group | Not measured alone | |

The interval was the largest item, and we had not expected it. The old rule starts an epoch as soon as nothing is unanswered. It was written for commits that
take longer than the interval. With faster commits a busy lane was idle after each, and sent three times the intended frames.
The new rule costs callers that wait for their answers about a quarter of their rate beside 12 nodes: 256 of them got 21,000 and 24,000/s instead of 31,000 and 35,000/s. 51206d2 gives them 22,000/s.

## Where the payload is stored

`Config.StoresPayloadOnce` kept it only with the key. f7e31ae5 added that switch, and fa1eaec3 removed it. Two runs each on 24 stores at 50,000/s:

| | With each tag | Once |
|---|--:|--:|
| Bytes stored per purchase | 1,475 | 1,085 |
| Bytes between nodes | 1,734 | 1,343 |
| All servers, µs | 62 and 71 | 53 and 71 |

The processor times are within the noise. A tag read needs a second round trip and fails with any other replica set, so the copies stay. The latency of such reads was not measured here.

## What failed

| Idea | Result |
|---|---|
| Loading a batch's cache lines before each stage | 10.1, 11.0, 12.2 µs without, and 10.2, 10.8, 12.1 with. The columns are contiguous, so the processor already does it |
| The client pauses for 1 ms from 32 unanswered appends on | Gateway 1.7 µs and clients 3 µs less, for 0.8 ms. But 40 to 256 callers that wait for their answers lost 20 to 30% |
| A commit batch names the oldest map of its attempts | Correct, but a livelock. A chain member without events kept its attempt across a replica's restart, and made each batch with its dependency outdated: 58,000 failed calls in a run that killed three nodes in turn. The model test had no such members. The lane now voids old quorums itself |

## Roofline

One gateway beside 6 stores at 80,000/s, before the size classes, in µs per purchase. It took 9.5.

| By task | | Of which unavoidable | |
|---|--:|---|--:|
| Decoding, validation, hashing and encoding | 2.4 | System calls | 0.7 |
| Blocks, checks, commit requests and verdicts | 2.4 | Compression | 0.6 |
| Peer transport | 1.6 | TLS | 0.6 |
| gRPC, without the follower | 1.2 | SipHash and checksums | 0.5 |
| The follower's pages | 1.0 | | |
| Collector and the rest | 0.9 | **All** | **2.4** |

Copies take another 0.8 µs, and no other function exceeds 3%. Without sockets a row takes 2.2 µs for 3 stores and 4.0 µs for 24 (`BenchmarkPurchase`).
At 25,000/s per gateway the cost doubles, because client messages hold few calls and caches are cold. Untried, at an estimated 0.5 µs each: rows of half
the size without pointers, which needs the sequencer's columnar form, and pages that pass to the follower without becoming `dcb.SequencedEvent`.

## Tests

`model_test.go` runs real lanes, sequencers, stores and membership agents with lost, repeated and delayed messages, power losses and cuts. It evaluates each
answer against the final log. A model wrote it together with the lane, so it is no independent check. Of 28 mutations of the lane's safety conditions, tried by overlay, it and the first scripted tests missed 12.
Scripted races now detect all but one: submitting a row before its checks are answered, which the sequencer refuses.
