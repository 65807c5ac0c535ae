# After a replacement, restarted voters waited for the removed one

**Found by** an independent tester (a model), in the review of [the further report](bug-commit-of-previous-voters-is-lost.md) that caused it.

**How it showed.** A dead voter of three was replaced in an idle cluster. Two seconds after its removal, all three voters restarted with intact disks. They waited for the dead one, and elected no leader.

**Cause.** A commit index is stored only with the next write. Each voter started with the roster of four and a pending removal, so it needed the reports of all three others.

**Fix.** A member writes its commit index when a change leaves five voters, or a removal leaves three.

**Test.** `sequencer.TestRestartAfterAReplacementDoesNotAwaitTheRemovedVoter`.

**Cost.** One fsync per member for each such change.
