# The second restart on full disks stops all reads

**Found by** an independent tester (a model), membership.

**How it showed.** Three unprivileged nodes ran on ext4, and a root program filled their disks. After one restart, `sequencer/log.tmp` had no blocks. After the second, no voter could
write its log, and every read failed until space was freed. No data was lost.

**Cause.** Each start replaces the log. That frees the old file's 40 MiB, and then tries to allocate them to the next temporary file. ext4 has given them to root's reserve.

**Open.** A fix was built, and the commit "Undo the fixes of the sequencer's reserves" removed it. It allocates the next temporary file before the rename. If that finds no space, the two files
exchange their names, and the next replacement overwrites the old log. The tester's case passed with three restarts.

It changes the order of file operations, and so what each simulation seed does. Seeds 1 to 400 passed. Two scenarios of `Decide` then failed on their default seed 1:

| Scenario | Failed seeds without the fix | With it |
|---|--:|--:|
| `TestNoPlainWriterStarvesBesideASale`, four processes | 6 of 24 | 7 of 24 |
| `TestNoCommandIsOvertakenBehindFrequentCutsInABurst` | 0 of 12 | 1 of 12 |

Neither fills a disk. The causes of those failures were not traced. A first version had one more rename, and failed the first scenario on 14 of 24 seeds, against 8 at that commit.

**Test.** `raftlog.TestReplacementsOnAFullDiskKeepTheirSpace` is the expected failure.
