# A replaced process returned to a voter that had missed the registration

**Found by** a reviewer (a model) of [the first fix](bug-replaced-process-keeps-voting.md).

**How it showed.** A hung voter was replaced. One voter reported to the replacement, and was cut off before that registered. The old process resumed on its side,
and both sides elected a leader: a seat was sold twice.

**Cause.** The old process was excluded only while a connection of the new one was alive, or once the map had the new registration.

**Fix.** The first frame of a process supersedes the peer's earlier processes for the life of the transport, so a report is always preceded by that exclusion.
It supersedes only processes that were known before the connection was opened. The first version took those known at
the handshake, so the delayed bytes of a dead process could exclude its successor for good; the reviewer suspected that, and
`TestDelayedFrameOfADeadProcessDoesNotSupersedeItsSuccessor` showed it.

The reviewer then restarted that voter, which forgot the exclusion, and read stale data through the old process. A restarted voter's transport now starts with the
registrations of its log (`node.TestRestartedVoterRefusesAProcessThatItsLogHasReplaced`).

That left a voter that restarts before it has logged the replacement's registration. A voter now stores each peer's latest and superseded processes in `sequencer/peers`, and
answers a recovery round only after that write. A registration in a new map used to readmit a process. It no longer does, since a lagging voter may learn of an old registration only then.

The first version replaced that file at each write. A reviewer (a model) showed that a program which keeps the disk full takes the freed space, and that this voter then
blocked the restarts of the healthy ones. The file now has two slots that are overwritten in place (`raftlog.TestPeersAreOverwrittenInPlaceAndSurviveATornWrite`).

That reviewer had two more leads, which unit tests confirmed. After a kill before the sync, the next process overwrote the only durable slot, and a power loss could tear both. The first write of a
process now syncs the file, and chooses the slot by a read from the device (`raftlog.TestDurablePeersSurviveTwoInterruptedWritesAndAPowerLoss`). And a process stayed "unregistered" in the file, so a successor that had
registered did not supersede it. Its registration is now recorded, and stored with one more write (`transport.TestRegisteredSuccessorSupersedesAStoredProcess`, `sequencer.TestRankOfAPeerIsStoredOnceItHasRegistered`).

A transport cannot refuse a process that it has never met, and whose registration it lacks. [Epochs](bug-replaced-process-unknown-to-voter.md) exclude that one.

**Test.** `TestReplacedProcessStaysExcludedWithoutItsReplacement`, `TestHandshakeAloneExcludesNoProcessForLong`, `TestSupersededProcessStaysExcludedAfterARestart`,
`TestStoredProcessIsSupersededAfterARestart` and `TestLateMapReadmitsNoSupersededProcess`, in `internal/runtime/transport`, and `sequencer.TestReportFollowsTheWriteOfTheSupersededProcesses`.

**Cost.** If a second process starts under a node's name and ends before it registers, the first one must be restarted, also if it registers later. A restarted voter waits for one
write on each reporter, and one more request interval of 50 ms. The file takes 32 KiB, and a voter that cannot write it does not report. Speed was not measured.
