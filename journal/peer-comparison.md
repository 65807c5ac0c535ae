# Comparing with other systems

## Problem

The first comparison set 8,192 batched calls on tagstore against 1,024 unary ones on etcd and 64 on PostgreSQL, and `Decide` against a
naive PostgreSQL client. It reported 12 to 15 times the rate of etcd, and 2,000 purchases/s for PostgreSQL. That measured the clients.

## Choice

Every system gets the same number of calls in flight, and a driver that batches them as tagstore's client does. Where a server can run
rules, one call decides a whole batch: it reads all counters at once, decides in memory, and writes once. That is the `limit` style, so
tagstore is measured in that style as well as with `Decide`. The storm stays unbatched, because its subject is naive clients.

## Figures

At `164658e`, on a virtual machine with 32 AMD EPYC cores that ran nothing else. Each cell has three runs of 3 s, with all answers checked.
Such short runs favour the peers, whose tables and indexes stay small. The chosen form is bold.

| Commits/s | Lanes × batch | Unique tags | On-sale within the limits | With the first comparison's driver |
|---|---|---|---|---|
| PostgreSQL | **4 × 2,048** | 161,055; 172,764; 161,692 | | 12,586–17,111 |
| | 8 × 1,024 | 136,247; 119,836; 131,484 | | |
| | 16 × 512 | 130,233; 113,027; 121,547 | **61,367; 49,277; 61,753** | 1,951–1,979 purchases |
| Valkey 9.1 | 2 × 512 | 264,192; 240,192; 239,379 | 98,576; 61,865; 122,972 | |
| | **4 × 512** | 269,320; 258,626; 264,619 | | |
| | **4 × 800** | | 86,266; 98,900; 123,447 | |
| | 8 × 1,024 | 256,944; 293,642; 273,192 | | |
| etcd 3.7.5 | **32 × 256** | 88,985; 97,168; 99,339 | | 28,630–42,202 |
| NATS 2.15.3 | **8 × 1,000** | 65,048; 65,423; 66,024 | | |

The last column was measured on a busy machine. Valkey's 4 × 512 and 8 × 1,024 overlap.

Single runs on a machine with a load average of 50 to 120 settled the rest:

| Question | Result |
|---|---|
| NATS: pipelined messages or atomic batches | 35,536–40,378/s pipelined; 50,590–54,649/s in atomic batches |
| etcd: 8, 16 or 32 lanes | 72,691; 66,923; 91,313/s |
| PostgreSQL on-sale: 8 or 16 lanes | 43,029; 61,527/s |
| Valkey with 4 I/O threads | One of about 7 runs ended in a panic of the Go client: a reply arrived with no command waiting. The cause was not found. It has not recurred without the threads |

## What is not compared

NATS can make a message conditional on one subject or wildcard, but a purchase with a promo code needs two independent ones. An etcd
transaction can compare several keys, but only with values that the client has read, which is the naive style. Neither runs the on-sale.
