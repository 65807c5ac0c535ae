# Long lookups and large reads

## Problem

One count of 465 two-tag items failed the appends of a light client on another gateway. All its lookups left at once, each was hedged after 30 ms,
and the replicas planned them in the tasks that also apply commits, and ran 64 scans on two cores.

## Design

| Option | Verdict |
|---|---|
| Charge scan work at admission | A request does not show its work: one tag can have 10 or 10 million events |
| A priority in the lookup message | The gateway does not know the work either. The replica tries 128 events, and queues what needs more |
| A budget per partition and task | It existed. One slice on each of 64 partitions still makes one long task |
| One queue per node, first come first served (`a56da6e`) | A read of 1,000 events waited 300 ms behind 32 counts. Now less work goes first, for up to 500 ms |
| Shared slots for the lookups of large operations | A dead partition would hold them. Each operation gets a share of a window instead, and at least one lookup |
| Half of the cores for scans, decoding and encoding | Kept. Go polls the network only on an idle core, or every 10 ms |
| A limit per request on the leader's intersections | It existed, at 10 ms, and a client could repeat it. All requests now share it, and commits refill it. Checked only by a unit test |

Three machines of two cores, 1.5 million events in appends of 10, one run of 5 s per cell. The light client appends over HTTP, through the heavy client's gateway
or another. The changes were measured together. Cancelled work still continued at that time, so each row also has the remains of those above it in its half.

| Heavy client | p99 ms before: same, other | After |
|---|--:|--:|
| None | 20, 18 | 19, 19 |
| Count of 465 intersections | 3,044, 3,081, failures | 53, 24 |
| The same as a condition | 3,073, 3,079, failures | 41, 29 |
| The same as a read | 3,026, 3,056, failures | 34, 33 |
| Count of 1,024 items of 256 types | 3,107, 3,174, failures | 46, 33 |
| The same as a condition | 3,074, 3,124, failures | 35, 23 |
| The same as a read | failures, 1,906 | 86, 60 |
| None, on other machines | 12, 28 | 15, 11 |
| One whole-log read | 28, 43 | 47, 11 |
| Eight | 565, 136 | 256, 11 |
| 32 counts of two common tags | 1,019, 890 | 27, 13 |
| 200 readers of a tag with 3,000 events | 1,214, 1,008 | 251, 15 |

The two rows near 250 ms moved 80 to 95 MB/s, close to the limit of the link, to the machine that also ran the light client. Nothing paces the bytes of reads.
The link was not the only cause: readers without a full page get many small ones, which bypassed the limit on cores. Including them took the light client's median from
99–116 to 13 ms in two pairs of runs on a shared machine, and halved the readers' throughput.

At `b726200`, with cancellation and a calm p99 of 24 and 18 ms, the large queries gave 25 to 33 and 16 to 20 ms. On the heavy client's gateway, one whole-log read gave 58 ms,
eight gave 283 and the 200 readers 152; on the other gateway at most 18.

## Intersections and paging

An intersection was slower in the data set with 10 events per append for two reasons. Its events had eight types, and a run cached one block, so merging
eight lists read a block per posting. Buffering 64 postings per list took system calls from 30% to 10% of the profile, and gave 20 to 30% more reads in single local runs.
With one type, the count became 7% slower (40 to 43 ms, then 44). The other reason remains: every partition of an append stores the whole record, so the log is longer
than its tail, and each event costs the decompression of a block.

Paging with a limit of 1,000 gives 300 to 410 thousand events/s over gRPC, against 2.1 to 4.3 million without a limit; over HTTP 150 to 190 against 360 to 440 thousand.
A match-all page now fetches exactly its range in one round, which was not timed alone. The gap is the lack of overlap: a page takes 2.7 ms, in which the client uses 1.6 ms of processor time.
Prefetching the next page in the gateway was estimated at 1.7 ms, since each page still needs a fresh head. It needs a cache with its own memory, and was not built.
