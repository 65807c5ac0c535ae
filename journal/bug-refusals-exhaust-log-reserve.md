# Refused appends used up the voters' reserve on full disks

**Found by** an independent tester (a model), membership.

**How it showed.** Another program filled the disks of three nodes, and clients kept sending conflicting appends with their own keys. After 2.6 million conflicts the Raft log had
used its 40 MiB, and all reads stopped until space was freed. No data was lost.

**Cause.** Each refusal logs a key fence. The snapshot had no reserve, so the log could not be compacted.

**Fix.** The snapshot and its temporary file have 8 MiB each, which they [keep on a full disk](bug-second-restart-on-full-disk.md). Zeros may therefore follow its frame.
The tester also proposed that the leader stop logging refusals. That was not built: it would not know of its followers' disks.

**Test.** `raftlog.TestSnapshotsOnAFullDiskUseReservedSpace`. In the tester's case, reads and a restart worked after 10.4 million conflicts in 220 s. The sampled logs stayed below 9 MiB, and the snapshot below 3.2 MiB.

**Cost.** 16 MiB more per voter, and one snapshot at its first start after the upgrade. A snapshot of over 8 MiB, as with a long untrimmed feed, still waits for space.
