# A replaced process formed a majority with voters that had never met it

**Found by** a reviewer (a model) of [the previous fix](bug-replaced-process-returns-to-lagging-voter.md). A developer (a model) then reproduced it on real processes.

**How it showed.** Five voters ran behind proxies. V was cut off while another voter restarted as process P. P hung, and its replacement recovered from V, A and B while W was cut off.
P resumed on the side of V and W. Both sides acknowledged appends, 18 and 15 in one run and 14 and 13 in another. After the cuts ended, three and two nodes exited.

**Cause.** A voter excluded only the nonces that it had seen, and nonces have no order. Unit tests showed two more cases:

- A leader that has missed the replacement counts both P and a reporter, and the reporter never talks to P. That commits entries and confirms old heads.
- A voter with a lost disk takes P's report for that of the node.

**Options.**

| Option | Result |
|---|---|
| The replacement passes its predecessors' nonces to all reporters | Not built. The lists are unbounded, overlapping starts can exclude the survivor everywhere, and the leader above is no reporter |
| A voter accepts an unknown process only after a new recovery round | Not built. Each voter that missed a start would need four of five present |
| Each start takes a new Raft term | Not built. It costs an election per restart |
| A counter per node, stored by the reporters | Chosen: it has a constant size, and merging it is a maximum |

**Fix.** `sequencer/process_epochs.go`. After its first complete recovery round, a member claims the next epoch of its node. It joins Raft after a second round, whose reporters have
stored the claim. A reporter stores a number for one process only. Raft messages, recovery requests and reports carry all epochs that the sender knows.

| Event | Effect |
|---|---|
| A Raft message or report has a lower epoch of its sender | It is ignored |
| A leader learns of a higher epoch of a peer | It repeats its pending `ReadIndex` rounds. The existing fences cover votes and acknowledgments |
| A recovering member learns of a higher epoch of a reporter | It awaits a new report |
| A member learns of a higher epoch of its own node | It leaves Raft and recovers again. Until then it reports only to members in the same state, since those would otherwise block each other |
| Forced recovery | The member skips 2^32 epochs, so a returning voter of the lost history does not displace it |

Epochs exclude no process permanently, so the claim of one that has ended cannot block a restart. A process that recovers again is safe for the same reason as a start on an old copy of the disk.
So is one that hung before it joined Raft, and it counts as such a copy in the fault model.

**Test.** `sequencer.TestUnknownProcessIsExcludedByItsReplacement` replaces the transport's expected failure, since the transport still accepts the connection. It and the other three tests of
`replaced_process_test.go` fail without the fix. Removing any one of ten guards fails a test there or in `process_epochs_test.go`. The simulation now runs the epochs and writes `sequencer/peers`.

| Check | Result |
|---|---|
| The two runs above, with the fix | P's side acknowledged nothing, the other side 17 appends. All five nodes became ready, and no append was missing |
| Real voters, killed 0.1 to 0.7 s after their start, singly and all at once, with cuts and emptied disks | 1,011 starts of five voters and 702 of three. The cluster became ready after each of 204 rounds, with all 3,264 appends |
| The sequencer's three random schedules, one with two running processes of a node | 600 seeds each passed |

Four existing tests changed. Two build a Raft message, which now needs the sender's epochs. `TestPartitionWithoutQuorumStopsNoOtherAndGrowsNoState` subtracts the fixed 32 KiB of `sequencer/peers`.
`TestFencedLeaderIsReplacedWhenItNeedsTheRestartedVoter` lost its stalled disk, which hid [a stall](bug-stalled-reporter-blocks-restart.md). That is fixed, and the test is restored.

**Cost.** A start needs one more round: a write on each reporter, and a request interval of 50 ms. The time from a start to readiness on three nodes did not show it: medians of 391 ms before
and 384 to 396 ms after, in three alternating runs of nine restarts on a busy host. Each Raft message grows by a name and 10 bytes per member. Throughput was not measured.
Wire version 10 and `sequencer/peers` of format 5 changed.
