# A voter with a stalled disk kept a restarted one out of Raft

**Found by** the lead developer (a model), in a review of the changed fault tests.

**How it showed.** Of three voters, one had a stalled disk and another restarted. Nothing committed until the disk resumed. `TestFencedLeaderIsReplacedWhenItNeedsTheRestartedVoter` stages that,
but the [change that added epochs](bug-replaced-process-unknown-to-voter.md) had replaced its stalled disk by dropped messages.

**Cause.** Every reporter had to store the new process and its epoch before it answered.

**Fix.** After a round has timed out, fewer writes suffice (`sequencer/process_epochs.go`):

| Step | Needs | Why it is safe |
|---|---|---|
| Read the earlier epochs | No write | The next round awaits the writes |
| Claim an epoch | Writes on 1 of 2 other voters, or 2 of 4 | Those intersect the reporters of every later recovery |
| Join Raft | A further round, begun after those writes, whose reporters hold the claim at least in memory | A reporter that restarts learns it again before it votes. Two processes cannot both join with one number, since one's last round follows the other's writes |
| Report no problem | Writes on 2 of 2, or 3 of 4, as before | The fault model permits the next lost disk only then. Status names the missing voters |

An independent tester (a model) then restarted both other voters, one after the other. Raft committed, but neither served the feed before it was ready, so no replica caught up and all appends
were refused. A voter that awaits only those writes now serves it (`TestVotersThatAwaitOnlyAnEpochWriteServeTheFeed`).
All three nodes still failed `/readyz` until the disk resumed, so a load balancer had no target. Such a voter is now ready, which the same test asserts.
Its problem stays in status, and the fault model and the rolling restart require both.

**Test.** The original test is restored unchanged. Its variant is `TestFencedLeaderIsReplacedWhileAFollowerAcknowledgesNothing`.
The test that a voter never joins beside one stalled reporter contradicted the original. `TestVoterJoinsOnlyAfterItsEpochIsDurable`, `TestVoterReportsAProblemUntilItsReportersHaveStoredItsEpoch` and
`TestReporterThatLosesAnUnstoredEpochDoesNotFollowTheReplacedProcess` replace it. The tests of `replaced_process_test.go` are unchanged.

**Cost.** One byte in each recovery request and reply, in wire version 10. Beside a stalled disk, a voter joins after two timeouts of 900 ms. Other starts are unchanged.
