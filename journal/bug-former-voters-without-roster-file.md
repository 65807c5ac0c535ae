# Former voters without a roster file revived an old roster

**Found by** an independent tester (a model), membership.

**How it showed.** As in [the first case](bug-former-voters-revive-old-roster.md), two of three voters were replaced, one while down and one with a lost disk. After a full stop they started beside an old
copy of the third, before their successors. They served head 12 instead of 42, and sold a seat twice or stopped as divergent. `sequencer/roster` was absent for one of three reasons:

1. The stop was that of the upgrade from format 4, which has no such file.
2. The file was damaged on both nodes.
3. Both had been drained while down, and were added again at that start.

**Cause.** Nothing else made a voter ask the nodes outside its log's roster.

**Fix.** Before it joins Raft, a voter asks the nodes that may be its successors for their roster (`sequencer/unlogged_nodes.go`).

| It awaits | When | Case |
|---|---|---|
| The voters of a newer `identity.json` | Always | 2 |
| The peers of a format-4 identity, which does not mark the voters, unless the log lists them as dead or without the sequencer role | Always | 1 |
| The seeds, and the members with the sequencer role, dead or not | Its quorum needs an empty or damaged log | 1 to 3 |

Each report carries the reporter's lists, since two voters that know no successor would otherwise elect a leader without the one that does.
The wait ends if a majority reports a leader. One such report used to suffice, but a paused former voter sends it too.
A damaged roster file is rewritten after the next start. The scrub still skips it.

The first version awaited only the nodes that the identity named and the log lacked. That left case 3, and case 1 with successors that were already members.

**Attempt.** Awaiting every member, whatever its roles, let one absent gateway stop a restart with an empty voter, and also the other voters after `recover-sequencer` on one.
Six fault tests of the sequencer then timed out. Such a member was therefore awaited only as a seed.

**Members without the sequencer role.** A reviewer (a model) then sold the seat twice beside a running gateway that knew the successors. Waiting 600 ms for it would miss
a slow gateway, and one that starts between the voters. Instead, once nothing else is awaited, a voter awaits each such member until it answers or a dial to it fails (`sequencer/other_members.go`).
The member omits the voters of an identity that is no newer than the voter's roster, since those may have been drained.

**Outside the fault model,** by a [proof](impossibility-proofs.md#2-a-former-voter-has-lost-its-data-while-another-voters-disk-is-old). Two disks have lost data, and no node that answers names a successor: each member that knows one is absent from the old logs and the seeds, or lacks the sequencer role there and is down, cut off, or paused beyond the handshake timeout of 3 s.
On real processes, a gateway that was paused for 5 s still let the seat be sold twice.
Compare a cluster that stopped when the old copy was taken, never changed its voters, has lost the same disk, and cannot reach the same members.
Its three voters have the same logs, identities and settings. They get the same messages too, since every node that differs is silent. That cluster must resume with all its
voters present, so every protocol elects a leader in both. If those nodes joined later, no voter even has an address to wait for. If they were members without the sequencer role, waiting is the attempt above.
At the upgrade, the same holds for successors that the log lists as dead, if the second former voter has an old copy instead of an empty disk: the other cluster has a lost node that nobody drained.

**Test.** In `internal/cluster/sequencer`: `TestFormerVotersWithoutARosterFileAskTheNodesOfTheirIdentity`, `TestFormerVotersThatNeverLearnedOfTheirRemovalElectNoLeader`,
`TestUpgradedFormerVotersAwaitSuccessorsThatTheirLogLists` and `TestLeaderOfAPausedFormerVoterEndsNoSurvey`. The other tests of `unlogged_nodes_test.go` cover who is not awaited, and the operator's steps.
`other_members_test.go` covers the members without the sequencer role.
`TestFormerVotersThatKnowNoSuccessorTolerateOneOldDisk` covers the boundary. On real processes, the tester's case 3 sold the seat twice before the last change, and passes with it, as does case 1.

**Cost.** An absent node that is no voter [can block a restart](bug-absent-node-blocks-restart.md), which breaks four promises of availability.
A member without the sequencer role whose machine drops packets delays such a restart by 8 s. One that accepts connections and never answers blocks it until it is stopped.
A report grows by the IDs of the members, in wire version 10.
