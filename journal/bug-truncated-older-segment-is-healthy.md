# A node with a truncated older segment was ready and healthy

**Found by** the developer and the reviewers (models) of [the lookup of segments](bug-missing-older-segment-is-healthy.md), which left these cases to the scrub.

**How it showed.** After 600,000 appends, three nodes restarted in turn, each with the segment of 500 further events cut to 100 bytes. Each was healthy before the next followed, and the events were lost.
With the fix all 500 remain (one run each).

| Case | Cause | Fix |
|---|---|---|
| A segment is truncated on a running node | The lookup tested only that the file exists, and the check trusted its table of blocks | Both compare the file's size. A compaction refuses a truncated source |
| The same on a stopped node | The checkpoint had only the number of segments | It lists their sizes. A file that was compacted since is compared with its own table |
| A segment is missing at the upgrade | Earlier checkpoints list nothing | That start checks all addresses |
| No checkpoint can be written | The lookup was a part of the checkpoint's scrub | It also runs alone |
| `stat` fails for one file | The lookup ended there | It continues |
| The active segment of an idle node is deleted | Only a write restored it | The lookup starts an empty write |

**Tests.** `replica/incomplete_segments_test.go` and `recordlog/inventory_test.go`.

**Cost.** About 8 bytes per segment in the checkpoint (calculated), and one `stat` per segment at a start. After the upgrade a node is not ready until it has listed the addresses of all its indexes.

Two losses leave the size intact, and have [their own fix](bug-hidden-truncation-is-healthy.md): a deleted patch file, and a truncation that a write follows.
