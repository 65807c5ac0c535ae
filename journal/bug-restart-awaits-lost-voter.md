# With one of three voters lost, the restart of another leaves no leader

**Found by** an independent tester (a model), on real processes. It is open.

**How it shows.** One zone of three is down, and a voter of another restarts with an intact disk. With three nodes there is no leader until the lost one returns.
With a fourth node that holds only until the lost vote has moved, about 5 s after the loss.

**Cause.** The restarted voter B cannot tell whether its disk is an old copy. Its latest commits may then be on the lost voter A alone, so the report of C does not suffice.

**Before the vote has moved, no fix is possible.** Let A stop, and B restart before C has learned anything new. In a second execution, A and B first commit an append whose messages to C are delayed, and B starts on a copy from before it.
B and C have the same inputs in both, so if they serve in the first, they lose an acknowledged append in the second. ∎
The only premise is that one voter may return with an old disk, which the fault model promises.

**Attempt: two voters.** Without a spare, `ChooseVoters` dropped the voter that was down. B and C then each have every commit, so either confirms the other.

| Check | Result |
|---|---|
| The tester's script, with nine and with three processes | Passes |
| Simulation seeds 1 to 400, with empty and old disks | Pass. The simulation never runs two processes of one node |
| C hangs and is replaced by an empty process, A returns, and two appends commit. B starts on a copy from before that, and the first process of C resumes beside it | **They elect a leader at position 1 of 3.** Without the change they wait |

It was undone, since it trades an outage for lost appends. The [proof](voters-and-zones.md#three-nodes) shows that every design fails in one of the two.
Its premise that is a choice of this design is that a replaced process may resume. That stays, because an orchestrator replaces the process of an unreachable machine without ending it, which has [lost appends on real processes](bug-replaced-process-keeps-voting.md).

**Tests.** `TestVoterRestartsWhileOneOfThreeNodesIsDown` is the expected failure, and `TestReplacedProcessDoesNotConfirmAnOldDiskAfterAnOutage` is the last row.
