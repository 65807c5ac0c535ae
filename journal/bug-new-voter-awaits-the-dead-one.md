# A restarted new voter waited for the dead one that it replaced

**Found by** the developers (models), as the cost of [the further report](bug-commit-of-previous-voters-is-lost.md).

**How it showed.** The replacement of a dead voter has four voters for about 100 ms. If the new one restarted then, there was no leader until the dead one returned.

**Cause.** With four or six voters, a restarted one needs one more report, because it may have forgotten an acknowledgment or a vote in a majority of the previous set.
The new voter was a learner in that set, but the roster does not show whether it follows a promotion or a removal.

**Fix.** From cluster version 7, the map marks the voter whose promotion is the latest change of the voters. The next promotion or removal of a voter ends the mark. That voter needs only the reports that intersect every majority of the current set.

**Why it is safe.** The further report covers the majorities of the previous set that include the restarted voter, and there are none. No earlier set can elect or commit any more,
since a majority of the previous one, which excludes this node, has logged the promotion. For a later set nothing has changed: one reporter has logged its change, and names it as a pending roster.
A roster that has lost the mark, as in `sequencer/roster`, only causes the former wait.

| Option | Why not |
|---|---|
| The voter finds its promotion in its own log | An old copy has it too, after another voter has joined and left. An empty disk and a compacted log do not have it |
| The last voter of the list is the promoted one | It also is after a removal from five, in whose majorities it has counted |
| A report of the leader suffices | A voter that has not applied a removal can be elected by the previous set, with the forgotten vote |
| Remove the dead voter before the promotion | The two remaining voters would [tolerate no old disk beside a replaced process](bug-restart-awaits-lost-voter.md) |

**Tests.** `TestRestartOfANewVoterDoesNotAwaitTheDeadOneThatItReplaces`, with a current, an old and an empty disk. `TestLatestPromotedVoterNeedsTheFurtherReportAfterARemoval` fails if the mark outlasts a removal.
The sequencer's test cluster now runs at the latest cluster version.

| Check | Result |
|---|---|
| Four processes. A voter is killed, and its successor 40 ms after the promotion | No commit within 12 s in 3 of 3 runs before, and a commit in 3 of 3 after |
| The sequencer's random schedules, with old and empty disks: 1,200 seeds of each general one, 300 with roster changes, and 3,000 of each during a change | Pass |
| Simulation seeds 1 to 1,200 | Pass |

**Cost.** One bit of an existing byte. At cluster version 6 the wait remains. So does that of the two other voters, which [awaited the dead one before the promotion too](bug-restart-awaits-lost-voter.md).
