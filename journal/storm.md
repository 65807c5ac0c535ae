# The storm

## Problem

At 50,000 conflicting attempts/s the bystanders' p99 was 1.65 to 2.56 times its calm value, and the commit rate fell by 21%
from 1,000 to 100,000 attempts/s. The guess was the Raft entry that every refusal took.

## Finding the cause

A temporary build logged each bystander's prepare and commit time, and each slow answer at the client. All runs here shared the
machine with builds, and single runs differ by 20%.

- The guess was right for the median: the commit stage took 2.3 ms against 1.5 calm, because the voters' disks never rested.
- It was wrong for the tail. In a run of 4 s, 1% is 40 ms, and the storm's first 50 to 100 ms held nearly all slow answers.
  Until a client's first read returns, each of its attempts reads the tag's whole history, 500 events, into a heap that has never been touched.
  On a cluster that had already served for a second, the old code's ratio was only 1.28 to 1.51.
- A new cluster's first commit stalled for 20 to 45 ms. That falls into the calm phase, and gave ratios below 1 that meant nothing.

## Options

Each row is one run of 4 s against one without that change.

| Change | Gain by itself | |
|---|---|---|
| Refuse a known conflict after a key lookup at a fresh head, with no commit request | At 50,000/s: bystanders' commit stage 2.3 to 1.6 ms; 204 to 228 commits/s | kept |
| Merge identical reads that wait for the same head request | None, and the start was slower: later pages and repeated small reads have a head already, and were not merged | dropped |
| Merge identical reads once their head is known | At 100,000/s: bystanders' p99 23 to 20 ms, and 22% fewer bytes between nodes | kept |
| Learn a contended item's latest event from reads, and release the appends behind a holder that has lost | At 100,000/s: 208 to 240 commits/s | kept |

Each of the nine lanes still writes one candidate per commit, about 1,800 lost writes a second. Letting a lane that lost pause
would save them, but one lane would then keep the tag, and the others' clients would starve. It was not built.
Nor were larger, delayed batches of doomed attempts: without disk writes they raise the bystanders' median by only 0.5 ms.

Together, at `204778a`, which also has other work on the heap and the sockets: three runs of 6 s, each on a cluster that had served before.

| Attempts/s | Commits/s | Lone writer | Bystanders' p99 ms | Calm p99 ms | Ratio |
|--:|--:|--:|--:|--:|--:|
| 1,000 | 248–276 | 225–305 | 7.3–8.9 | 7.5–24 | 0.30–1.19 |
| 10,000 | 284–333 | 218–313 | 8.9–10 | 6.5–9.6 | 0.99–1.54 |
| 50,000 | 280–285 | 233–313 | 9.3–10 | 9.5–21 | 0.47–1.06 |
| 100,000 | 263–275 | 242–270 | 10 | 7.9–8.7 | 1.20–1.29 |
| 50,000, old code | 219–291 | 219–295 | 10–12 | 7.5–7.9 | 1.28–1.51 |

A ratio below 1 is a disturbed calm phase. Against the median calm p99, 8.4 ms, the ratio at 50,000/s is 1.1 to 1.2.

## Plain clients that reread the tag

50,000 attempts/s for 8 s, with the load on its own machines, 2-core servers, no TLS, and one run per cell. Each cell has the commit rate as a share of
the lone writer's, and the bystanders' p99 over its calm value. Reading the whole tag at that rate would take several GB/s, so nearly all such attempts must be refused.

| Servers | Design | Go | Unary gRPC | gRPC, rereading | HTTP, rereading |
|--:|---|--:|--:|--:|--:|
| 18 | Before | 135%, 1.52 | 135%, 4.1 | did not finish | did not finish |
| 18 | One reread at a time per lane, which takes its head after waiting | 110%, 1.37 | 71%, 6.6 | 100%, 5.6 | 47%, 6.5 |
| 42 | Turns of 2,048 events (`b726200`) | 98%, 1.32 | 85%, 1.61 | 59%, 1.13 | 50%, 1.21 |

- With 18 servers, the few gateways were saturated by unary calls and their refusals. The profile is gRPC's and `net/http`'s own work.
- A client that reads only new events also starts with whole reads. Single turns starved some of those for 10 s, so a turn got several reads.
- In the third row, a read whose small page overflowed went through the queue twice, and was usually refused the second time. Full pages now go first,
  and turns are smaller and more frequent (`3dc4a13`). That state has no measurement on separate machines.
- A cache of hot histories in the gateway would spare the replicas, but not the links to the clients. It was not built.

HTTP appends to one node of three held 7,000 to 11,000/s with 12,000 to 50,000/s offered, from a client with at most 8,000 calls in flight. A client without that
bound and with a 2 s timeout fell to 900/s on a shared machine, without one `overloaded`: its calls probably expired in its own queue, and each timeout closes a connection.

## Clients that obey the retry delay

The delay was 1 ms per unfinished append of the lane, at most 250 ms. It did not count the writers that slept, so it settled at about 70 ms, where the servers were saturated.
Each writer of an item now gets the next free time of a schedule with 2 ms between times. The length of that schedule is the number of sleepers, without any estimate.
Writers that never wait would fill it without bound, so beyond 8 s the delay is random. An append that only reads the item gets no time: a price change refuses thousands that do not contend.

Three nodes on one shared machine. Each HTTP client has its own connection, reads the tag's new events, appends with a key, and sleeps for `retryAfterMs`. Four alternating runs of 6 s:

| 3,000 clients | Before | After |
|---|---|---|
| Commits/s | 106, 88, 114, 101 | 338, 246, 165, 259 |
| Share of a lone writer's rate | 25, 31, 34, 45% | 107, 84, 90, 84% |
| Attempts/s | 25,000 to 29,000 | 1,700 to 1,800 |
| Bystanders' p99 in ms | 79, 80, 95, 75 | 35, 13, 22, 30 |
| The same beside the lone writer | 6, 9, 7, 20 | 6, 8, 47, 5 |

The bystanders still suffer, probably because every client reads every event, at any delay. When the clients read only the latest one, their p99 was 10 ms in one run.
The cost falls on a client that obeys beside a storm of others that do not: it sleeps for 4 s on average.

## Obedient clients that start from a long history

`tagstore bench storm --duration 12s --interface http --obey-retry-delay --concurrency 188` repeats that experiment, but its 3,008 clients start behind the lone writer's 2,000 events.
Their first reads were refused with a constant delay of 50 ms, so most of them never got as far as a conflict. Refused rereads now get times from a schedule like that of the writers, as far apart as the last turn took per read.

Single runs on three nodes and 20 cores, which other work kept at a load average above 100:

| Clients | Commits/s | Lone writer | Reads that ended `overloaded` |
|---|--:|--:|--:|
| 10 | 507 | 435 | 0 |
| 3,008, before | 216 | 394 | 263,787 |
| 3,008, after | 230 | 330 | 133 |
| 3,008, after, beside a compilation | 147 | 285 | 2,804 |

The refusals fell, but these runs show no gain in the rate: 55% of the lone writer before, and 70 and 52% after.

## What the bystanders wait for on the block write path

One run of 12 s at 50,000 attempts/s on that machine had a ratio of 3.9: a p99 of 34.6 ms against 8.9. By half second, their calm median was 3.3 to 4.0 ms, and their p99 mostly 6 to 11.

- The storm's first half second had a median of 17 ms and a p99 of 35. It is 4% of the run, so it sets the p99. Probably every attempt reads the whole tag, 2,700 events, until its process has cached a total.
  A lane opens its reread queue only after a conflict, which follows those first reads. Opening it when identical long reads join each other was not tried.
- One later half second had a median of 23 ms, for an unknown reason. The others had a median of 3.4 to 6.6 ms, and a p99 of 6 to 24.
- The mean stages of committed appends grew from 1.5 to 4.5 ms: `epoch` 0.13 to 0.45, `check` 0.53 to 1.34, `quorum` 0.10 to 0.58 and `commit` 0.71 to 2.09. That window includes the slow half second.
  Pacing is thus the smallest part. The three nodes used under 4 cores together.

## The start of a storm, and what remains

All runs had three nodes on a machine that other work kept at a load average of 60 to 100. The calm median was 6 to 8 ms there, twice that of a quiet machine, so only large differences count.

**Obedient HTTP clients.** A lane opened its reread queue at its first conflict. But no client appends before its read has ended, and 3,008 whole reads at once delay each other, so that conflict came late.
The queue now also opens when identical reads have shared a page of 768 events or more. Until a conflict it refuses nothing, and without one it starts all its reads after 250 ms.
These are the first 2 s of a storm behind 700 to 1,500 events, in alternating runs:

| The queue opens | Share of the lone writer's rate | Bystanders' p99 over its calm value | |
|---|---|---|---|
| At a conflict | 57, 11, 5, 20% | 2.7, 14.8, 20.7, 10.5 | |
| Also at a shared long page | 68, 81, 35, 56, 55, 34, 48% | 3.2, 2.7, 6.0, 1.8, 4.8, 5.6, 3.2 | kept |
| Also at any shared page that overflows | 22, 57, 25% | 6.6, 7.8, 7.3 | dropped |

The cost is that callers who read one long history at the same moment, and never conflict, can wait 250 ms longer.
At first each expired queue was followed by the next: 64 readers of 1,000 events without a writer had a p99 of 379 and 500 ms instead of 44 and 39, at 1,100 to 1,500 reads/s instead of 2,300.
So after a queue without a conflict, a lane opens none in this way for 30 s. The p99 was then 43 and 40 ms. A storm that starts in that pause waits for its first conflict.
With the Go client's 50,000 attempts/s it changed nothing: the first 250 ms had a p99 of 43 to 59 ms before, and 38 and 55 ms after.

**Doomed appends in batches of 10 ms.** I expected them to keep the epochs and the leader's disk busy. With them the bystanders' median was 14.0 and 19.2 ms, and without 15.2 and 20.9.
The storm's commit rate was no better either. It was dropped.

What stands in the way:

- After the start, every stage of a bystander takes two to three times its calm mean: `epoch` 0.3 to 1.6 ms, `check` 1.7 to 3.4, `quorum` 0.4 to 1.3 and `commit` 2.6 to 5.6. No single queue explains that.
  The servers use about 4 cores, 80 µs per attempt, and a quarter of that is system calls; no function stands out. How much of the rise is the wait for a core on that machine is unknown.
- The first 250 ms still have 1.5 to 3 times the later median. In a run of 10 s they alone set the p99.
- Each obedient client reads every event, whatever its delay. 3,008 of them at 400 commits/s read 1.2 million events a second as JSON, and the one client that wins shares their gateways.
- A read whose first page was small continues outside the queue.
