# Old copies of the voters reused positions under the same cluster ID

**Found by** the developers; see [disk-faults.md](disk-faults.md). It is outside the fault model, and no fix restores the commits.

**How it showed.** The only voter of a cluster with other storage nodes restarted on an old copy. It led at once, and answered with its old head
until a replica's next poll stopped it.

**Cause.** Polls that arrived before it led were refused, and their positions forgotten.

**Fix.** The voter [listens for 600 ms and asks the nodes that may vote](bug-old-roster-leads-alone.md) before it leads. It remembers the highest polled position,
and stops before its first answer if that is beyond its head. It does not lead at all if another node has a later map.

**Test.** `TestOnlyVoterAnswersNothingOnceAReplicaHasPolledBeyondItsLog` and `TestOnlyVoterDoesNotLeadIfAnotherNodeHasSeenALaterEntry`, in `internal/cluster/sequencer`.

**Cost.** That of the wait. Speed was not measured.

## A replica that returns late

A replica that returned after the head had passed its position was recognized by time. That failed if the new leader's clock was earlier than the lost
commits, or after 1,024 further terms. It then served the lost events.

**Fix.** The first command of each leader has a random nonce. Voters keep the first position and nonce of every leader with commits, without a bound. A feed frame names the leader
of its last position, the replica stores that with its progress, and a voter refuses a poll that names another. A restart returns to the highest applied position, which may precede that leader's commits.
The first version then had no nonce to name, as a reviewer (a model) noted. A frame now lists every leader since the replica's point, and the replica stores those back to its lowest applied position.

A poll without a nonce was still checked only by time, because that meant either "before data format 5" or "unknown". The latter arose when a restarted node had only unfinished copies, below
its stored leaders. It now names the first position of its earliest stored leader, and so also stops if just that position is lost. A poll without a nonce is then refused wherever the voters have one.
Data formats 1 and 2 stored no point, so such a node was never checked. It now names its applied position (`TestEntryWithoutAPointHasReachedItsAppliedPosition`).

**Without nonces.** If a leader of an earlier release has already assigned the lost positions again, with an earlier clock, neither side has a nonce.
`TestPositionsThatAnEarlierReleaseReusedAreCheckedByTime` covers the boundary. Once the feed is trimmed, the voters keep nothing of those commits. The disks, settings and messages
of the voters and the node then equal those of an ordinary upgrade, in which the node's events are the committed ones, so no check between them can refuse it.
Only the records of the other replicas differ.

**First attempt, undone.** A restarted replica without a nonce served no lookup, fetch or copy until a peer returned the same digest of the positions and timestamps of its records.
That took about 75 lines and one message. It ran in the replica package's test cluster, not on real processes:

| Case | Without it | With it |
|---|---|---|
| One replica applied a lost commit | It becomes ready | It does not |
| Two replicas applied it | They become ready | The same: they confirm each other |
| No loss, and all three return | They serve | They serve |
| No loss. One is absent, and one lags behind the trimmed feed | The other two serve | The current one is not ready after 60 s |

So it is not exact, and it stops a good node. In the last case the lagging replica cannot confirm records that only the unconfirmed one can supply.
Comparing only their common prefix would end that wait, but would accept a lost commit beyond the prefix. Requiring both peers would detect the second case, but then any absent replica blocks the upgrade.

**Test.** `TestFeedRefusesLostHistoryWhateverItsTimestamps` and `TestLostHistoryIsContradictedWhateverFollowedIt` in the sequencer, with `TestFrameListsEverySpanSinceTheReachedPoint`;
`TestRestartedNodeNamesTheLeaderOfItsAppliedPosition` and `TestNodeForgetsTheLeadersWhoseCommitsItHasApplied` in the block store, which has replaced the replica package. For polls without a nonce, `TestLostHistoryIsContradictedWithoutTheNonceOfItsLeader`.
`TestRestartBelowTheStoredLeaderStillNamesIt` covers a node whose partitions are all behind its stored point. The earlier clock was not staged on real processes.

**Cost.** 32 bytes of memory per election with commits, about 10 bytes per poll, frame and applied batch, and 1 per log entry.
A new storage node receives about 12 bytes per earlier election with commits, and repeats them in each applied batch until its copies have passed them. Data format 5 and wire version 10. Speed was not measured.

## The comparison

The [review of the proofs](impossibility-proofs.md#review) showed what the first attempt had missed. The voters trim a commit once a majority has applied it. A replica that has reported nothing
since the loss is not in that majority, so both of its peers have every trimmed commit. Conversely, a peer that lacks one proves that this replica has reported since, which is the case of the
[proof](impossibility-proofs.md#3-an-earlier-release-has-assigned-positions-twice). So comparing the common prefix is exact, provided that the feed checks the rest. The feed also contradicts two replicas that confirm each other.

**Fix,** [since changed](bug-majority-outvotes-the-only-copy.md) to await every replica. A node whose stored point has no nonce compares each partition, range by range, and reports no progress in it meanwhile. The ranges are ordinary copy requests, to its peers and to itself,
whose replies hold a hash of each record. A marker file repeats the comparison after a restart, since the node may have stored a nonce by then.

| Answers for a range | Result |
|---|---|
| The feed has other commits | The node stops |
| One peer has the same records | Accepted |
| Both peers have other records | The node stops. Its directory stays as it is |
| One peer has other records | Both wait for the third, and status says so |
| Each running peer is damaged or has not applied the range, and has prepared no other record for a commit of the feed | Accepted, since the peer may need this node to catch up |
| No peer runs | The partition waits, unless they are drained |

**Other options.**

| Option | Why not |
|---|---|
| Rebuild each such replica from its peers | In a good upgrade all three are such replicas, and one may hold the only copy |
| Refuse a replica that was down at the upgrade | The mark `Down` is a hint: an upgrade soon after the loss has none, and a good node may have one |
| Compare only the indexes, or only the last record | Their runs have no content hash, and a frozen clock gives both histories equal timestamps |
| Compare the untrimmed part only with the feed | A wrong guess of mine. Lease IDs are log indexes, so the new history reuses attempt IDs too |

The last row first left a remainder: a lost commit with the position, timestamp and attempt ID of its replacement passed if no running peer had applied the replacement yet.
A peer that abstains is now sent a fetch for the feed's commits of the range, and answers with the hashes of those that it stores. A different hash counts as other records. Equal ones remain an abstention,
since they cover only a part of the range. What is left [cannot be detected](impossibility-proofs.md#a-reused-attempt-id).

**Test.** `TestReplicaWithReusedPositionsStopsIfItReturnsAfterTheUpgrade`, `TestMismatchOfTwoReplicasAwaitsTheThirdAcrossRestarts` and `TestFeedContradictsTwoReplicasWithTheSameLostCommit` fail without it.
`TestUpgradeWithoutLostCommitsNeedsNoDrainedReplica` has a peer that is current, lagging, empty, damaged or drained. The loss itself was not staged on real processes.

**Cost.** One read of each partition's records for the node and for each peer. On real processes, builds with the formats 1 to 5 took appends of up to 40 events, with a restart and a pause, and were killed under load.
With 58 to 129 MB per node, three nodes were ready 8.6 to 11.3 s after the upgrade, against 3.2 s from format 5, which compares nothing. Four of five nodes were ready after 7.6 and 9.8 s. These are single runs on a busy machine.
A record is read once per partition that stores it, here up to 45 times. Comparing all partitions of a replica set together would avoid that, but a peer would then abstain for all of them when it lags in one.

## What no node can know

If no running node has applied a lost commit, the cluster is in the state of one that never had it, and continues. Only a restore from a backup or a node's copy brings the events back.
