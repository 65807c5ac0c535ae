# A full disk left no line in the log

**Found by:** an independent tester (a model) that followed the manual.

**Symptom.** A replica refused appends, and only the status said why. Afterwards nothing explained the outage.

**Cause.** Only failed writes were logged, and a replica stops accepting blocks before a write fails.

**Fix.** The periodic measurement of free space logs each change of that state.

The same tester met two misleading messages. A restarted member that waited for voters answered that it had "not joined a cluster yet", which invites `init`; it now says that it has not reached a leader.
`recover-sequencer` claimed that stored cursors become invalid, although they stay valid through the recovered head.

**Test.** `TestFullDiskAndItsEndAreLoggedOnce`, and `TestNodeIsReadyOnlyAfterItsSingleInitialization` for the first message.
