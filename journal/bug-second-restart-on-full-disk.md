# The second restart on full disks stopped all reads

**Found by** an independent tester (a model), membership.

**How it showed.** Three unprivileged nodes ran on ext4, and a root program filled their disks. After one restart, `sequencer/log.tmp` had no blocks. After the second, no voter could
write its log, and every read failed until space was freed. No data was lost.

**Cause.** Each start replaces the log. That freed the old file's 40 MiB, and then tried to allocate them to the next temporary file. ext4 had given them to root's reserve.

**Fix.** The next temporary file is allocated before the rename. If that finds no space, the two files exchange their names instead, so nothing is freed. The next replacement overwrites
the whole old log, with zeros after its content, unless a new file fits by then. It first syncs the directory, since an earlier process may have ended before it synced the exchange.

The first version renamed the next file to `log.tmp`. With that extra operation, `TestNoPlainWriterStarvesBesideASale` failed on 14 of 24 seeds instead of 8.
The temporary file now alternates between two names. That test failed for [causes of its own](bug-decide-plain-writers-starve.md).

**Test.** `raftlog.TestReplacementsOnAFullDiskKeepTheirSpace`. The tester's case passes with three restarts of all nodes, and with three rolling restarts.

**Cost.** A replacement holds 40 MiB more for a moment. On a full disk it writes as many bytes as the old log had. The exchange needs Linux's `RENAME_EXCHANGE`;
without it, the old file is freed as before.
