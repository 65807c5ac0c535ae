# Voters and zones

## Problem

Testers (models) found two outages of a cluster in three zones whose status showed no problem.

- Five nodes in the zones a, b, c, a, a all voted, because five machines always meant five voters. The loss of zone a stopped the cluster, although every partition kept its quorum.
- While a zone was down, the restart of one intact voter stopped the cluster until that zone returned. A restarted voter [cannot trust its disk](sequencer-recovery.md), and needs the reports
  of 2 of 2, or 3 of 4, others. The lost votes moved only after `dead-timeout`, two minutes, and by then no leader was left to move them.

## The choice

`placement.ChooseVoters` selects the best three and the best five by one rule, and takes five unless three are better in one of two ways: they allow a restart, or they survive the loss of each zone.
That replaced a count by machines and two special cases for drains beside a voter that is down.

| When does a voter that is down lose its vote? | Result |
|---|---|
| After `dead-timeout` | The outage above. |
| As soon as it is marked down | Not built. Each restart of over 3 s would move a vote, and from 21 machines on the new voter's machine would give up its replicas. |
| When its whole zone is down | Not built. Two voters on one rack, or one of three, block a restart just as well. |
| When more are down than a restart tolerates: two of five, or one of three | **Chosen.** Of two lost votes only one moves, so the returning zone has one at once. |

Without a spare, five voters with two down become three. That is better in every respect: three of five tolerate no further stop at all.
A successor comes from a machine without replicas if the spread allows it, so that an outage starts no copying.

**Old disks.** Recovery is unchanged, and its [argument](impossibility-proofs.md#2-a-former-voter-has-lost-its-data-while-another-voters-disk-is-old) does not depend on why or when the voters change.
The lost voters and one old copy are a majority of the old roster, but that copy needs one more report, from a voter that has logged the change.

**Costs.**

- With three voters and a spare, a vote follows each restart of over 3 s, and a zone can hold two votes until the node is back.
- A voter that was only paused or cut off has lost its vote when it resumes. If a second zone fails before it has one again, it cannot complete a majority. A restarted one never could.
- A restart before the votes have moved still waits for a lost voter.

**What I had overlooked.** Two things were harmless only while `Down` moved no vote. The leader treated a voter as down from its first relayed heartbeat, and now waits for the down timeout.
And a node concluded from the initial voters in its roster that it had never been the only voter. Two slow restarts now remove them, after which a first node without `join` refused to start. The identity file keeps that fact.

## Status

| Option | Result |
|---|---|
| Each single point of failure is a problem | A cluster on one machine or in two zones would be `degraded` permanently, and its rolling restart, which waits for "No problems", would never proceed. |
| None is a problem | An operator who maintains zone by zone would read "No problems" while the votes are still returning to the previous zone. |
| `redundant` covers zones and machines | Scripts wait for it on one machine, and it is documented for one node. |
| A separate list, which is a problem only while the cluster can end it by itself | **Chosen.** |

## Three nodes

With three nodes and A down, there is no spare. The idea was that B, when it stops gracefully, leaves its final state with C. At B's next start, C confirms once that the disk has that state.
It cannot be exact, and neither can any other design, given two things that the cluster does today:

- (a) A node that hangs can be replaced by a new process with an empty disk, also while the others restart. The hung process may resume later.
- (b) After that repair, one voter may return with an old copy.

| Execution | Steps |
|---|---|
| Right | B stops gracefully with the disk D, after any exchange with A and C. A goes down. C is paused and resumes. B starts on D. |
| Wrong | The same until B's stop, at which D is copied. C hangs. B starts on its disk, and a new process replaces C. With A they become healthy by (a), and acknowledge an append. B stops, and starts on the copy, by (b). The first process of C resumes. A and the second process of C are cut off. |

B and the first process of C have the same inputs in both: C has seen B's final state, and no start of B since. If they serve in the first execution, they serve in the second, without the acknowledged append. ∎

Today B awaits A, which knows the [epoch](bug-replaced-process-unknown-to-voter.md) of C's replacement. `TestPeerThatSawTheFinalStateOfAVoterCannotConfirmItsDisk` runs the wrong execution:
B waits, and with a start that trusts C, the two have a leader at position 1 of 3.

| Escape | Why not |
|---|---|
| Shrink to the two voters B and C, so that each holds every commit | It needs no new protocol, and looked exact to me at first. But B then recovers from C's report alone, so the same two executions apply. |
| C's confirmation expires, and a replacement waits that long | A suspended machine stops its clock too. Durability would depend on a clock. |
| Count a resumed process as the one old disk | It would be sound, and the two voters would then be the simplest design. It drops (b) for as long as a hung process may exist, which status cannot know. |

So this stays a known issue, also after [a run with two voters](bug-restart-awaits-lost-voter.md). A fourth node with only the `sequencer` role ends it for the loss of any one node, and five, with at most two in each zone, for the loss of a zone.

## Evidence

| Check | Result |
|---|---|
| `TestVotersOfRandomClustersSurviveWhatAnyChoiceWould`: random zones, machines, growth and outages, against all subsets of the running nodes | 30,000 seeds pass. The earlier choice fails it. |
| `TestRandomFaultsWhileVotesLeaveDownNodesLoseNoCommit`: faults and one old or empty disk during the moves | 3,000 seeds pass. |
| The whole simulation, seeds 1 to 3,000 | One failed, without a loss: a start of the record log did not find a temporary file that it had listed. |
| 4, 5 and 9 processes on a busy host, under eight writers. Zone a is killed or paused, each other node restarts, the zone returns while a voter starts on an old copy, and then zone b is killed | The last vote moved 3.7 to 4.8 s after the loss. In six runs, none of 35,722 acknowledged appends was missing. |

## Review

By a model that wrote neither the argument nor the code.

**"Three nodes" holds, given (a) and (b).** B and the first process of C have equal inputs, and `TestPeerThatSawTheFinalStateOfAVoterCannotConfirmItsDisk` passes.

- It also covers the case that matters, in which A is down before B stops, so that B can name C as its only witness. A then returns while C hangs.
- That case needs all of (a). Without the replacement, nothing commits behind C's back. Without the resumption, C's confirmation could end with its process, and would be exact.
- The replacement follows from the fault model: B restarts while C loses its disk. The resumption is a choice. An operator could be required to end a process before its address is reused,
  and the [fault model](../docs/concepts.md#fault-model) does not say that two processes of one node are tolerated.

So this is impossible for a system that tolerates a replaced process and an old copy together, not for every system. A known issue is the right place for it.

On real processes under six writers, no acknowledged append was lost and no seat sold twice in these cases: five voters became three, and the two former ones then met an old or an empty disk;
of four nodes, a second voter restarted 3.0 to 4.2 s after the first was killed; twelve nodes lost two zones in turn, and a voter started on an old copy during each return. A restart up to 3.3 s after the loss waited for the lost voter, as documented.
