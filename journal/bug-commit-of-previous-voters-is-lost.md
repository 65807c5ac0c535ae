# A commit just before a change of the voters was lost with one disk

**Found by** a developer (a model), in 1 of about 40,000 new simulation seeds (5006735 at 04df504).

**How it showed.** The leader and one follower of three committed an append and the promotion of a fourth voter. The leader stopped, and that follower lost its disk.
The two other voters had neither entry, but had learned the new roster from a map. They elected a leader with the emptied follower's vote. A replica that had applied the append then stopped as divergent.

**Cause.** A restarted voter collects reports that intersect every majority of the newest roster: two of the three others. The latest commits can be on a majority of the previous roster only,
here two of three voters. A removal from five voters has the same gap, since the removed one may be part of that majority. With an odd number of voters, the reports already cover both rosters.

**Fix.** With four or six voters, a voter needs one more report.

| Rejected without a prototype | Reason |
|---|---|
| Vote for no log that ends before the roster's version | A deposed leader's uncommitted tail can be longer |
| Omit the further report if a reporter has applied the change | Raft changes its quorum when the leader applies the entry, so later entries can commit with it, on the previous majority |

Two voters exist only between one and three. Neither is a minority, so the fault model allows no lost disk there.

**Test.** `sequencer.TestCommitOnAMajorityOfThePreviousVotersSurvivesALostDisk`, for a promotion and a removal, with an empty and an old disk.
Its removal cases first passed without the fix, because the leader removed a lagging voter instead of the drained one. An independent tester (a model) corrected them,
and showed the removal on real processes with an old disk: an acknowledged append was lost in 3 of 4 runs without the fix, and in 0 of 4 with it.

**Cost.** While there are four voters, a restarted one waits for all three others, as it waits for both others of three. With six, it waits for four.
The replacement of a dead voter has four voters for about 100 ms. The new voter [is exempt](bug-new-voter-awaits-the-dead-one.md) from cluster version 7 on.
