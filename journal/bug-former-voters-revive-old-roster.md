# Former voters forgot their removal, and revived an old roster

**Found by** an independent tester (a model), membership.

**How it showed.** Two of three voters were replaced in turn while they were down, and returned as ordinary nodes, one with an empty disk. After a power loss the third started
on an old copy. The three elected a leader with 10 of 30 events, and in 2 of 3 runs that history won.

**Cause.** Only the log stored a roster, and no leader repairs the log of a former voter. It knew the current voters from its view, until it restarted.

**Fix.** A node with the sequencer role that is not in the roster stores it in `sequencer/roster` whenever the voters change, and reports a problem until it has.
A start takes the newer of that and its log. A forced recovery reuses versions, so rosters are now ordered by the number of recoveries first.
The first version also retried after a failed fsync; simulation seed 5326 showed that, and the node now stops as for any other file.

**Test.** `TestFormerVotersRememberTheirRemoval`, `TestRosterOfALaterHistoryReplacesAStoredOneWithAHigherVersion` and `TestNodeThatCannotStoreTheRosterIsNotReady`,
in `internal/cluster/sequencer`. `TestRandomRosterChangesAndOldDisksLoseNoCommit` adds random changes of the voters, old disks and partial restarts. 2,000 seeds passed;
without this fix and that of the [pending roster](bug-removed-voter-vouches.md), 5 of 300 assigned a position twice.

**Cost.** One small file, written once per change of the voters. A node whose disk is full at that time is not ready until it has space.
Data format 5 and peer wire version 10. Speed was not measured.
