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
