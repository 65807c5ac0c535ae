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

## The columnar design against 51206d2

Operations per second of `tagstore bench breadth --events 300000 --duration 500ms` on an idle 32-core machine: the median and the range of three alternating runs.
51206d2 was built with today's `appends.go`. The second column precedes the changes below, and 5fce5f23.

| Row | 51206d2 | 1c0a05c7 | Ratio |
|---|--:|--:|--:|
| idle append: Go client | 380 (356–413) | 404 (367–405) | 1.06 |
| idle append: plain gRPC | 353 (307–402) | 373 (329–393) | 1.06 |
| idle append: HTTP | 387 (342–396) | 368 (354–395) | 0.95 |
| read: rare tag, Go client | 41,793 (35,617–44,179) | 46,060 (39,734–47,784) | 1.10 |
| read: rare tag, plain gRPC | 34,032 (30,108–35,615) | 34,263 (31,411–35,048) | 1.01 |
| read: rare tag, HTTP | 32,699 (21,451–32,956) | 25,335 (24,025–28,509) | **0.77** |
| read: huge AND rare tag | 27,633 (26,364–28,978) | 42,903 (41,913–46,646) | 1.55 |
| read: 1024 items | 110 (104–114) | 84.0 (81.9–85.5) | **0.76** |
| read: AND of common tags | 19.9 (19.4–21.5) | 16.4 (15.1–17.2) | **0.82** |
| read: last event of a huge tag | 89,187 (83,445–89,762) | 87,471 (79,317–88,163) | 0.98 |
| read: last event of a type | 17,350 (16,306–18,516) | 16,693 (15,965–17,106) | 0.96 |
| read: match-all, limit 100 | 5,396 (5,339–5,657) | 6,717 (6,621–7,421) | 1.24 |
| count: huge tag | 100,307 (100,209–101,153) | 92,955 (86,440–97,287) | 0.93 |
| count: type | 12,189 (11,847–12,514) | 18,021 (17,297–18,511) | 1.48 |
| count: AND of common tags | 46.7 (44.8–47.3) | 908 (779–932) | 19.44 |
| replay: Go client | 8.3 (8.0–8.9) | 7.1 (6.0–7.5) | **0.86** |
| paging: Go client | 260 (258–265) | 337 (285–344) | 1.30 |
| replay: plain gRPC | 5.2 (5.1–5.3) | 5.6 (4.9–5.9) | 1.08 |
| paging: plain gRPC | 259 (249–272) | 345 (297–376) | 1.33 |
| replay: HTTP | 1.1 (1.0–1.3) | 1.3 (1.0–1.4) | 1.18 |
| paging: HTTP | 143 (129–147) | 174 (131–182) | 1.22 |
| paging: huge tag | 247 (241–250) | 299 (286–311) | 1.21 |
| replay: huge tag | 8.1 (7.7–8.5) | 7.8 (6.6–8.1) | 0.96 |
| replay: subscription | 7.2 (7.1–8.0) | 7.0 (6.7–7.1) | 0.97 |
| subscribe: 10000 filtered subscribers | 19,500 (19,121–19,644) | 19,578 (19,536–19,602) | 1.00 |
| condition: recent after | 42,385 (40,303–44,735) | 52,295 (48,269–52,323) | 1.23 |
| condition: old after | 40,797 (39,889–41,568) | 49,484 (45,412–51,034) | 1.21 |
| condition: absent after | 40,307 (40,129–41,976) | 49,747 (47,132–52,956) | 1.23 |
| condition: 32 items, absent after | 9,481 (9,204–9,548) | 13,067 (12,183–13,413) | 1.38 |
| condition: 1024 items, absent after | 357 (347–362) | 1,088 (1,059–1,108) | 3.05 |
| condition: huge AND new tag, absent after | 37,914 (37,674–39,850) | 47,643 (46,147–49,525) | 1.26 |
| condition: AND of common tags | 39,658 (35,586–45,773) | 47,441 (46,417–52,546) | 1.20 |
| condition: type only | 35,928 (34,030–43,111) | 49,625 (48,707–50,396) | 1.38 |
| condition: type only, absent after | 9,796 (9,404–11,846) | 13,024 (11,960–13,268) | 1.33 |
| condition: match-all | 364 (358–415) | 420 (361–436) | 1.16 |
| append: Go client | 41,884 (39,441–49,077) | 46,440 (46,060–51,506) | 1.11 |
| append: plain gRPC | 32,844 (28,273–33,841) | 31,823 (30,492–32,144) | 0.97 |
| append: HTTP | 33,921 (25,573–36,511) | 31,821 (31,322–33,552) | 0.94 |
| append: 64 events | 7,008 (6,761–7,388) | 8,084 (7,994–8,643) | 1.15 |
| append: 1000 events | 666 (617–714) | 732 (711–745) | 1.10 |
| append: 4096 events | 200 (191–219) | 193 (187–193) | 0.97 |
| append: 24 tags | 25,367 (22,687–26,030) | 31,121 (29,129–32,020) | 1.23 |
| append: 64 B | 40,504 (37,459–41,255) | 48,172 (45,122–49,840) | 1.19 |
| append: 4 KiB | 27,219 (25,751–29,703) | 30,241 (28,580–31,693) | 1.11 |
| append: 64 KiB | 3,031 (2,563–3,321) | 4,084 (3,772–4,347) | 1.35 |
| append: 256 KiB | 1,024 (495–1,042) | 1,418 (1,404–1,526) | 1.38 |
| append: 1 MiB | 241 (170–262) | 345 (316–349) | 1.43 |

### The four slower rows

All four are reads. Each option was run on a shared machine, with 100,000 events unless stated, in three alternating runs.

| Option | 1,024 items: reads/s; server ms | AND of common tags: reads/s | Verdict |
|---|---|---|---|
| 51206d2 | 126–137; 28–29 | 27–31 | |
| The purge ahead of an erasure leaves a tail that is read (0d48f099) | With 300,000 events, one run each under load: 122 ms before, 60 to 66 after. Here 84–101; 48–56 | 22–26 | Kept |
| And a prefetch of 16 items at a time (a4e5c2d3) | 81–90 to 91–95; 55–59 to 48–50 | 24–27 to 27–32 | Kept |
| The machine reads up to 16 items of the tail itself | 72–101 to 51–67; 51–61 to 32–41 | | Its loop becomes the limit |
| Eight small reads share a background task | 83–93; 43–48 | 26–31 | No gain in rate |
| 384 instead of 128 outstanding requests per read | 86–96 to 76–90 | | No gain alone |
| Shared tasks, the prefetch and 512 requests | 97–108; 34–40 | 24–37 | Still 0.8, and one query would stand before four times as many lookups of others |

A node without appends counted as quiet, however much it was read. Within seconds it purged its newest sealed segment, which evicts that from the tail, and each event then cost two `pread`s and a checksum.
Now an erasure may have to purge the segments of the tail too, as it does on a node with appends. That cost was not measured.

**The read of 1,024 items stays at about 0.7 of the old rate, and that trade-off is accepted.** An event is a delta inside a chunk, so it takes dependent loads of the chunk's header, its offset, itself and its base.
The replica then builds a chunk for the reply, which the gateway verifies and decodes again. In a profile before the prefetch, the replicas' decoding took 26% of the time, the gateway's page 22% and the index 11%.
The same format saves [a quarter of the chunks' bytes](block-bytes.md), and conditions of 1,024 items run three times as fast.

The table was not repeated on an idle machine after these changes, so the rows of HTTP and of the Go client's replay are unconfirmed.

### On a busy machine

With a load average of 50 on 32 cores, closed loops of the new design lose more than those of the old, although they use less server time. The cause was not isolated.
Thousands of appends per second, with 256 in flight, in three alternating runs:

| Row | 51206d2 | 0d48f099 without 5fce5f23 | 0d48f099 |
|---|--:|--:|--:|
| Go client | 23–32 | 24–33 | 28–33 |
| Plain gRPC | 21–23 | 14–18 | 17–20 |
| 4 KiB | 23–26 | 15–20 | 18–19 |

Replays of a tag and of a subscription were at 0.5 to 1.3 there. Three whole tables at a load average of 7 to 49 varied by a factor of two per row, and most of their medians were below 1.
The pauses of 5fce5f23 are lost in that noise. They trade the rate of a closed loop for [less processor time at high rates](roofline.md).
