# Read memory, decoding limits and the breadth table

All figures are from 3 nodes and the client on one 32-core machine with a load average of 50 to 130
from other work, mostly from single runs. CPU per operation is the reliable column; rates are not.

## Read memory

A stream admitted 2,048 reads, each of which could return 2 MiB: 4 GiB for one stalled client. Inside
the gateway, one match-all page could also fetch one 1 MiB event from each of 64 partitions.

| Option | Verdict |
|---|---|
| Reserve a full page per read | 48 reads in flight per node; the on-sale needs thousands |
| Charge pages when they finish | Too late: the reads are already in flight |
| Start small, wait for a full page on overflow | 48 stalled subscribers block every larger read, and disconnecting them can repeat without end on a slow link |
| Start small, take a full page if one is free, else return the small page | Chosen. A read waits only if its next event exceeds a small page |

gRPC's `Send` only queues a message, and ending the stream does not free the queue. So a page stays
reserved until gRPC frees its buffer, and a stalled client that blocks others loses its connection.
Not in the budget: one queued message per Pipeline stream, and one live update (up to 2 MiB) per
stalled subscriber of the shared tail.

## Decoding

An empty event is 2 bytes on the wire and about 200 in memory. gRPC messages above 32 KiB are now
counted first, a Pipeline batch is decoded call by call, and JSON stops at the first excess entry. An
error from the codec becomes INTERNAL, which means "maybe committed", so the check wraps the handlers.

## Gaps that the table showed

| Row | Cause | Change | Before | After |
|---|---|---|---|---|
| 4,096 events per append | Each of 64 partitions parsed the whole record | One parse per node | 30 µs of server CPU per event | 5.7 µs |
| 64 events per append | Same | Same | 29 µs | 14 µs |
| Reading back 64 KiB events | Every partition returned an event beyond its share, and a range that overflowed was read sequentially | Lookups report the next event's length; the read is divided again (not timed separately) | 300-410 events/s | 9,000 |
| Reading back 1 MiB events | Same | Same | 113-132 events/s | 530 |
| Match-all, limit 100 | Every partition returned 100 events | 4 each in the first round | 3.0 ms of server CPU | 0.76 ms |
| Replay, client | 10 allocations per event | 2 | 1.3 µs per event | 0.9 µs |
| Replay, servers | Comparison sort of each page | Bucket sort | 1.65-2.2 µs | 1.5-1.6 µs |
| Replay over HTTP | Encoding by reflection | Direct encoding | 3.7-4.4 µs of server CPU | 2.2 µs |
| Replay, rate | Six pages ahead left the stages idle in turn | 12 pages | 0.97, 1.04 million/s | 1.12, 1.42 |

Replay did not reach 2 million events/s under this load. Its busiest serial stages (gateway merge,
protobuf encoding, client decoding) each take about 0.35 µs per event, a ceiling near 2.8 million/s.
On the servers most of that is in copies and checksums, probably from cache misses, since consecutive
events come from 64 different buffers.

Tried and dropped: a read-ahead hint to the operating system for scans beyond the log's tail. Such a
replay costs 3.7 to 4.8 µs per event, with one `pread` each. The hint changed nothing measurable (0.85
and 1.17 million/s without, 1.14 and 0.76 with). A slower disk was not tried. The next step is one
read of the range that all partitions of a node share.
