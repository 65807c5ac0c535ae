# A voter trusted the roster on its own old disk

**Found by** an independent tester (a model), membership.

## How it showed

A cluster grew from one node to three. The first node restarted on a copy of its directory from before the growth, and elected itself under the
same cluster ID. A read returned 10 of 30 events, a seat was sold twice, and an acknowledged append was lost. Once, the two current nodes stopped as divergent.

## Cause

Recovery collects reports from enough voters to intersect every majority of the roster, and took that roster from the disk that it distrusts.

- With several voters that nearly works: a majority has logged the next change of the voters, so a reporter knows of it. But reports named only the
  applied roster. A reporter that had logged a change without learning of its commit hid the later voters.
- With one voter it needs no report, since that voter commits the next change alone.

## Fix

| Case | Now |
|---|---|
| A reporter has logged a change of the voters | The member needs a quorum of that [pending roster](bug-removed-voter-vouches.md) too |
| The roster has one voter | It first asks its seeds, the nodes of its map and the peers in `identity.json` for their roster. The last covers an old `sequencer/` alone. A newer roster starts an ordinary recovery, and one beyond its log keeps it from leading |
| It knows nobody to ask | It listens for 600 ms, in which a running leader reaches it |
| It has led all the same | It stops as divergent at another leader's message, at a later map, or at a feed request of an unknown node with other commits. It used to join the others with conflicting entries, or to make their replicas stop |

The first version never awaited a seed without the sequencer role. A reviewer (a model) changed the roles after the copy, and the old disk led alone again.
Such a seed is now awaited, and `identity.json` lists the voters, which count as seeds (`TestOnlyVoterAwaitsASeedThatHadNoSequencerRole`).
An agent without a map answers with the voters of its `identity.json`, which are then awaited too (`TestRestartedStorageNodeConfirmsOrRefutesTheOnlyVoter`).

## Growth needs a seed

A node with a copy from its time alone, no later voter in `join`, and no message from the others has the same disk, settings and messages as a
one-node cluster that restarts. For one release the docs only told operators to set `join`. Refusing to grow without it had been rejected, because it needs a restart of the only node and
helps no cluster that has grown. That was wrong: one old disk is inside the fault model, and a note is no fix. `sequencer/growth.go` now refuses both states.

| State | Now |
|---|---|
| The only voter's `join` names no running member with the sequencer role | It adds no voter, and status names the nodes to add |
| It names one | That node becomes the second voter. If the spread over machines excludes it, it votes until its successors have joined |
| An earlier release has added the voters, or `join` was emptied since | A node that may have been the only voter does not start until `join` has another entry. If each entry resolves to the node itself, status reports a problem; stopping would turn a late DNS record into an outage |
| `join` names only nodes that were removed later | Nothing new is needed. An absent seed is awaited, and a running one has stored the growth. An emptied one is a second lost disk. Status used to advise such an empty node without a condition, and now only for a cluster without other voters |

| Option | Outcome |
|---|---|
| Any entry in `join` allows the growth | Rejected. An address without a member, or a member that is cut off, would confirm the old disk while two other voters commit |
| The named node only has to be among the chosen voters | Rejected for the same reason: another one can be promoted first |
| Every voter of every cluster needs another seed | Rejected. Three initial voters with one seed are safe, and common |
| Record the first node in the map | Not needed, and unknown for existing clusters. Member IDs tell: a group with a second initial voter never had only one. Once all initial voters are replaced, the check applies to every node with the sequencer role |

An old `join` beside the old disk [cannot be detected](impossibility-proofs.md#1-the-first-node-returns-with-its-old-disk-and-its-old-settings). The tests are in `growth_test.go`; four of them fail without the restriction.
`localcluster.TestOneNodeGrowsToThreeVoters` runs real processes. The simulator's operator restarts the only voter when its status asks for that. The cost is one restart when a one-node cluster grows.

## Narrower cases

Two narrower cases are fixed. A developer (a model) reproduced both in the sequencer's test cluster, not on real processes. Their tests are in
`internal/cluster/sequencer/roster_limits_test.go`, each with a control that passes.

- **A seed that is not awaited.** A seed that the old map has declared dead, or lists without the sequencer role, was not awaited once another member had answered, because an abandoned growth
  or a retired gateway would otherwise block every restart. If that member missed the growth too, the old disk serves head 2 instead of 5, although `join` names every later voter.
  The test is `TestOnlyVoterAwaitsEverySeedAfterAStaleConfirmation`. In its control, the member has the current map.
  **Fixed:** every seed is awaited. Two tests required a leader beside such an absent seed, which the voter cannot tell from this case: `TestRestartedStorageNodeConfirmsOrRefutesTheOnlyVoter`
  and the simulation's `TestOnlyVoterRecoversAfterLosingTheCommitOfARemoval`. Both now remove that seed from `join`, as status advises, and keep their assertions.
- **A learner's log.** The log of a learner with a pending promotion sets no floor, because nobody could be elected with it. When two voters become three, the leader and the learner alone can commit an
  entry that the learner stored before the promotion committed. After a power loss at that moment, with an empty or old disk on the leader, the cluster serves head 1 instead of 2, although all three nodes run.
  The test is `TestCommitOnALearnerWithAPendingPromotionSurvivesALostDisk`. In its control, the learner has stored the promotion's commit.
  **Fixed:** a learner stores no entry after its promotion until a message commits that, at the cost of one retransmission per promotion. That does not apply to a later leader's messages.
  The first version missed a promotion that had arrived since the last flush, so the loss remained if both messages arrived together. An independent tester (a model) found that, and the test now covers it.

## Tests

`internal/cluster/sequencer/old_roster_test.go` restarts the first voter on its disk after every map version of the growth. Each test but
`TestOnlyVoterLeadsOnceItsSeedsKnowOfNoOtherVoter` failed with the checks removed. The simulator now gives its sequencers the seeds.
`TestFeedRefusesLostHistoryAfterTheHeadHasPassedIt` now registers its client, since the same request from an unknown node stops the voter.

## Cost

- A cluster with one voter serves 600 ms later after a restart. The first start is unchanged.
- That voter waits while a seed, or a member with the sequencer role, is absent. Status names it, and its removal from `join` ends the wait for a seed.
  That includes a storage node, a dead seed, and one that has been drained, as an
  independent tester (a model), operator, noted. It cannot be skipped: the address may have rejoined and become a voter after the copy.
- `RecoveryReply` has a new field: peer wire version 10. Speed was not measured; no request path changed.
