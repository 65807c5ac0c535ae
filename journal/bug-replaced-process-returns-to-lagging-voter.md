# A replaced process returned to a voter that had missed the registration

**Found by** a reviewer (a model) of [the first fix](bug-replaced-process-keeps-voting.md).

**How it showed.** A hung voter was replaced. One voter reported to the replacement, and was cut off before that registered. The old process resumed on its side,
and both sides elected a leader: a seat was sold twice.

**Cause.** The old process was excluded only while a connection of the new one was alive, or once the map had the new registration.

**Fix.** The first frame of a process supersedes the peer's earlier processes for the life of the transport, so a report is always preceded by that exclusion.
Only a new registration readmits a process. A handshake alone supersedes nobody, since it may come from a dead process.

A voter that restarts forgets this until it has the map or meets the new process. One case thus remains on paper: it collects its reports from the old process and
another voter, and is cut off with the old process before either happens.

**Test.** `TestReplacedProcessStaysExcludedWithoutItsReplacement`, `TestHandshakeAloneExcludesNoProcessForLong` and `TestRegistrationReadmitsAnExcludedProcess`, in `internal/runtime/transport`.

**Cost.** If a second process starts under a node's name and ends before it registers, the first one must be restarted. Speed was not measured.
