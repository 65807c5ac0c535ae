# The simulator on the columnar path

**Problem.** The observer knew an append as one byte string, and searched disks and copies for it. In a block an append has no fixed bytes: nodes
store different parts of it, chunks are compressed, and a copy or a rewrite moves its row to another block.

| Option | |
|---|---|
| Search for the block that the lane sent | Misses every row that a node has fetched, and would need the excuse "may have been copied" |
| Ask the store which rows it has | Trusts the code under test |
| **Decode every synced segment at each offset, and compare the content of rows** | Kept. It shares only the block's decoder with the store. A seed costs about 0.5 instead of 0.3 CPU-seconds, on a loaded machine |

## What the seeds found

| Symptom | Seeds | Cause |
|---|--:|---|
| A replica omitted a committed append from a copy | 17 of 1,000 | A row was in two blocks, and emptied in one. The merge took that one, and dropped the commit |
| A new replica applied a commit to an emptied row | 1 of over 3,000 | A run checked only its first row. The index then lacked that append until the scrub noticed |
| A returning node never became ready | 2 of 1,000 | With a full queue of commits it stopped polling, so its paced copy saw a constant head |
| An intact checkpoint was reported as damaged | 5 of 1,000 | A write had failed after its rename |
| Rows stayed in doubt | 1 of 1,600 | A node without partitions polls no feed, and got no fence |
| Commands were overtaken in a burst | 4 of 24 scenario seeds | A repeated check stored its row again, which cost a quarter of the rate |
| An intact index was damaged | 13 of 400 | The simulated `mkdir` replaced a directory that another task had just created. We first suspected transient read errors |
| Waits above 2 s in overload | 1 of 60 on the old path, 2 of 60 on the new | Not the write path: `Decide` refused commands only once 64 were late. With the route's limit in force after a refusal, 0 of 60 |

Tests of the clients found one more: an append without events passed although its key was used, so a decider took a repeated command for a refusal.
