# Former voters without a roster file revived an old roster

**Found by** an independent tester (a model), membership.

**How it showed.** As in [the first case](bug-former-voters-revive-old-roster.md), two of three voters were replaced, one while down and one with a lost disk. After a full stop they started beside an old
copy of the third, before their successors. They served head 12 instead of 42, and sold a seat twice or stopped as divergent. `sequencer/roster` was absent for one of three reasons:

1. The stop was that of the upgrade from format 4, which has no such file.
2. The file was damaged on both nodes.
3. Both had been drained while down, and were added again at that start.

**Cause.** Nothing else made a voter ask the nodes outside its log's roster.

**Fix** for 1 and 2. `identity.json` names voters, or in format 4 peers, that such a log lacks. Unless a reporter has a leader, the member asks them for their roster before it joins Raft
(`sequencer/unlogged_nodes.go`). A damaged roster file is rewritten after the next start. The scrub still skips it.

**Open.** In case 3, no disk of the three nodes names a successor. In case 1, none names one as a voter if the old log already listed the successors as ordinary nodes.
Their disks and messages then equal those of a cluster that never changed its voters, and restarts with one empty disk while its other nodes are down. That cluster must resume, so no exact fix exists.
Awaiting the seeds would cover a `join` that names a successor, but would stop that restart whenever `join` names a node that is gone. It was not built.

**Test.** `TestFormerVotersWithoutARosterFileAskTheNodesOfTheirIdentity` and `TestAbsentNodeOfTheIdentityIsAwaitedOnlyWithoutALeader`, in `internal/cluster/sequencer`. The tester's cases 1 and 2 pass.
`TestFormerVotersThatNeverLearnedOfTheirRemovalElectNoLeader` is the expected failure of case 3, and `TestUpgradedFormerVotersAwaitSuccessorsThatTheirLogLists` that of case 1.
In the latter, the old roster elects a leader although the peers and seeds of both former voters name a successor. With the voters of a format-5 identity it elects none. This was not run on real processes.

**Cost.** While there is no leader, a voter waits for a node that its identity names and its log lacks. Status names that node, and an empty one at its address counts.
