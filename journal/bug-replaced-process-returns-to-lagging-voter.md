# A replaced process returned to a voter that had missed the registration

**Found by** a reviewer (a model) of [the first fix](bug-replaced-process-keeps-voting.md).

**How it showed.** A hung voter was replaced. One voter reported to the replacement, and was cut off before that registered. The old process resumed on its side,
and both sides elected a leader: a seat was sold twice.

**Cause.** The old process was excluded only while a connection of the new one was alive, or once the map had the new registration.

**Fix.** The first frame of a process supersedes the peer's earlier processes for the life of the transport, so a report is always preceded by that exclusion.
Only a new registration readmits a process. It supersedes only processes that were known before the connection was opened. The first version took those known at
the handshake, so the delayed bytes of a dead process could exclude its successor for good; the reviewer suspected that, and
`TestDelayedFrameOfADeadProcessDoesNotSupersedeItsSuccessor` showed it.

The reviewer then restarted that voter, which forgot the exclusion, and read stale data through the old process. A restarted voter's transport now starts with the
registrations of its log (`node.TestRestartedVoterRefusesAProcessThatItsLogHasReplaced`).

**Open.** A voter that restarts before it has logged the replacement's registration accepts the old process until it has the map or meets the new one. A fix must store the
superseded nonces before each report. It was not built; `TestSupersededProcessStaysExcludedAfterARestart` is the expected failure.

**Test.** `TestReplacedProcessStaysExcludedWithoutItsReplacement`, `TestHandshakeAloneExcludesNoProcessForLong` and `TestRegistrationReadmitsAnExcludedProcess`, in `internal/runtime/transport`.

**Cost.** If a second process starts under a node's name and ends before it registers, the first one must be restarted. Speed was not measured.
