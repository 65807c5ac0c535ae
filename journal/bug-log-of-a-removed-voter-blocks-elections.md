# The log of a removed voter blocked all elections

**Found by** an independent tester (a model), in 3 of about 60,000 random runs with faults during a change of the voters.

**How it showed.** The leader committed the removal of one of four voters. Only the removed one received the next entry, and the two others missed the commit.
The leader returned with an old disk. With all nodes running and connected, no leader was elected.

**Cause.** The removed voter reported before it knew of its removal, so its last entry became the floor. It then learned the roster and stopped campaigning.
The others still counted four voters and needed the recovering one's vote, but were below its floor.

**Fix.** Once the voters of the newest and the pending rosters have sent enough reports [after the removal](bug-reports-that-precede-a-removal-omit-a-commit.md), a member drops the reports of other nodes.

**Test.** `sequencer.TestLogOfARemovedVoterDoesNotBlockElections`.
