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

**Outside the fault model,** by a [proof](impossibility-proofs.md#3-an-earlier-release-has-assigned-positions-twice). If a leader of an earlier release has already assigned the lost positions again, with an earlier clock, neither side has a nonce.
`TestPositionsThatAnEarlierReleaseReusedAreCheckedByTime` covers the boundary. Once the feed is trimmed, the voters keep nothing of those commits. The disks, settings and messages
of the voters and the node then equal those of an ordinary upgrade, in which the node's events are the committed ones, so no check between them can refuse it.
Only the records of the other replicas differ.

**Attempt, undone.** A restarted replica without a nonce served no lookup, fetch or copy until a peer returned the same digest of the positions and timestamps of its records.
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
`TestRestartedNodeNamesTheLeaderOfItsLatestCommit` and `TestRestartedNodeNamesTheLeaderOfItsAppliedPosition` in the replica. For polls without a nonce, `TestLostHistoryIsContradictedWithoutTheNonceOfItsLeader`
and `TestRestartBelowTheStoredSpansNamesTheEarliestOne`. The earlier clock was not staged on real processes.

**Cost.** 32 bytes of memory per election with commits, about 10 bytes per poll, frame and applied batch, and 1 per log entry.
A new storage node receives about 12 bytes per earlier election with commits, and repeats them in each applied batch until its copies have passed them. Data format 5 and wire version 10. Speed was not measured.

## What no node can know

If no running node has applied a lost commit, the cluster is in the state of one that never had it, and continues. Only a restore from a backup or a node's copy brings the events back.
