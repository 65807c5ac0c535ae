# The main job and its target

## The job

The purchase decision during an on-sale: read the facts for a show, a customer and a promo code, decide, and
append on the condition that nothing matching has been committed since. It has everything that is hard for a
partitioned store at once: each condition spans up to three partitions, one tag takes a sixth of all traffic,
and promo codes link that tag to all others. `tagstore bench onsale --help` defines the workload.

**The number is durable purchases per second within the latency limits, with every answer checked.** The target is
300,000/s, 50,000/s of them on the hot show, at p99 100 ms and p99.9 1 s in every 10 s window, in `decide` style:
on one 32-core machine with 3 nodes and the clients, and for ten minutes on at most 256 server cores.
On 32 cores that leaves 107 µs of CPU per purchase for everything, so the load generator may take only a few.

## Decisions about the measurement

| Problem | Chosen | Rejected |
|---|---|---|
| Ten minutes at the target is 180 million answers | An operation is a pure function of (seed, process, sequence number), so a record is 32 bytes without pointers | Records that carry the whole purchase; sampling, which checks only some answers |
| An overloaded or killed client omits its worst latencies | The merging process replays the schedule and counts each arrival without a record as infinite | Trusting clients to report their own timeouts |
| A chain member's condition is not a single `after` | Each event records the totals that its decision saw, and the checker compares them with the log just before it. One check covers plain conditions, chains, caches and reads | Recording conditions, which would trust the client's own counts |
| About 150 million distinct (customer, show) pairs | 1,024 shards of 4-byte log indexes, each sorted when its turn comes | One hash table of several gigabytes |
| Repeat customers must meet across processes | A repeat regenerates a recent operation of a random process | A list per process, which would never contend |
| A backlog that drains late inflates the rate | Only commits answered before the arrivals end count | Dividing all commits by the nominal duration |
| A client that exits first may own the hot tag | Client processes of a machine exit together | |

Measured on a shared, busy 32-core AMD EPYC, one run each: generating a purchase with its tags and event takes 0.46 µs
and one allocation (`BenchmarkBuildPurchase`). The replay takes 83 ns of wall time per answer for 4 million answers
(`BenchmarkVerifyRun`), so reading the log back will dominate the check of a long run.

## A limit of the workload

Two million hot buyers with six tickets each can make only about five million purchases, and ten minutes at 50,000/s
needs thirty million. With the standard population, hot arrivals turn into true refusals within the first minutes, whatever
the store does. A run that has to sustain 50,000 hot *purchases* per second needs a larger `--buyers`, and must say so.

## Setting up the peers

Calls in flight were chosen by one 3 s run of `unique` each, while other work loaded the machine, so the differences are
partly noise. The defaults are the first column.

| Peer | Commits/s (calls in flight) | | |
|---|--:|--:|--:|
| PostgreSQL 18.6, one node | 27,555 (64) | 18,702 (128) | 21,297 (256) |
| etcd 3.4.16, three members | 10,810 (512) | 10,410 (1,024) | 8,659 (4,096) |

With 128 connections, PostgreSQL committed 17/s in a storm of 2,000 clients, against 632/s for a lone writer. It met the
`naive` style's limit at 2,000 arrivals/s, and missed it at 3,000. conda-forge has no etcd after 3.4.16, so the comparison now builds 3.7.5 from source.
That made 31,196 commits/s with 512 calls in flight, 42,202 with 1,024 (now its default) and 41,599 with 2,048.
