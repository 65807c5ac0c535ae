# Refused appends use up the voters' reserve on full disks

**Found by** an independent tester (a model), membership.

**How it showed.** Another program filled the disks of three nodes, and clients kept sending conflicting appends with their own keys. After 2.6 million conflicts the Raft log had
used its 40 MiB, and all reads stopped until space was freed. No data was lost.

**Cause.** Each refusal logs a key fence. The snapshot has no reserve, so the log cannot be compacted.

**Open.** A fix gave the snapshot and its temporary file 8 MiB each. Reads and a restart then worked after 9.6 million conflicts, with snapshots of about 3 MiB.
It needs the fix of [the second restart](bug-second-restart-on-full-disk.md), and was undone with it.

**Test.** `raftlog.TestSnapshotsOnAFullDiskUseReservedSpace` is the expected failure.
