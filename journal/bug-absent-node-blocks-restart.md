# An absent node without a vote blocks a restart

**Found by** a reviewer (a model), sequencer, on real processes. It is open.

**How it showed.** Every voter ran, and no read was served in 15 s. Before the waits were added, the cluster served within 1.4 s.

| Absent node | Event | Promise that it breaks |
|---|---|---|
| A drained seed that is still in `join` | One voter's disk is replaced, and another voter restarts | Nodes restart without their seeds. Three of three voters resume, and an empty one counts. |
| A member with the `sequencer` role, down or dead and not drained | A full stop, with one empty voter | Three of three voters resume. |
| A seed without the `sequencer` role | The only voter restarts | Nodes restart without their seeds. |
| A member with the `sequencer` role | It does not return from the stop of the upgrade from format 4 or earlier | Existing data opens after the binary is replaced. |

If the node is permanently absent, each case also breaks the promise that every node becomes ready after the faults end. No acknowledged append was lost.

**Cause.** It is the cost of the fix for [former voters that elect a leader](bug-former-voters-without-roster-file.md). The voters cannot tell a lost node from a successor that starts late.

**Decision.** The waits stay, since without them a seat was sold twice. Status names the awaited node. An empty node at its address, its removal from `join` if it is only a seed,
and `recover-sequencer` each ended the wait on real processes. The documented steps for removing or replacing a node now update `join`, which avoids the first case.
Status does not warn of a drained seed before the restart.

**Attempts.** Each wait was removed in turn, in the sequencer's test cluster.

| Removed wait | Fixes | Breaks |
|---|---|---|
| For seeds and members, beside an empty log | The first two rows | The old roster elects a leader in all seven cases of `TestFormerVotersThatNeverLearnedOfTheirRemovalElectNoLeader` |
| Of the only voter, for a seed that its map lists as dead or without the sequencer role | `TestOnlyVoterRecoversWhileALostLearnerIsItsSeed` | The leader serves head 2 of 5 in `TestOnlyVoterAwaitsEverySeedAfterAStaleConfirmation` |

**Proof.** Let the voters restart on their disks while the node X is silent. In a second execution, X returns or rejoins after those disks were written, becomes a voter, and acknowledges an append.
The restarted voters then lose what they had logged of that, and X and any further new voter are silent. They have the same inputs in both, so they wait in both or lose the append in the second. ∎
A record of X's drain or death does not help, since it is equally old in both.

| Row | The second execution needs | The premise that is a choice |
|---|---|---|
| 1, 2 | One old disk and one empty one | Two bad disks are outside the fault model, so this wait could go without breaking a promise. It stays because a seat was sold twice without it, while its outage loses nothing and an operator can end it |
| 3 | One old disk | Any seed may become the second voter. A separate setting for the growth would free the other seeds, but it is a new setting, and the operator can as well remove them from `join` |
| 4 | One old disk, and a former voter that format 4 has let become ready on an old or empty log | None but the fault model: that format stores nothing else, and cannot be changed |

**Simulation.** Seeds 7100230 and 7100413, 2 of 800, timed out in the wait. The simulation therefore has a new operator step, `replaceAwaitedNodes`: if a node has lost data and no leader exists
30 s after the faults, it starts an empty node at each awaited address of a drained or dead one. That weakens its check of liveness, which no longer reports this outage.
The step first ran beside a leader too, where it could have hidden a voter that waits without need.

**Test.** `TestAbsentNodeWithoutAVoteDelaysNoRestart`, in `internal/cluster/sequencer`, is the expected failure, with one subtest for each row.
