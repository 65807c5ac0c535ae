# A late request took a chain's lock without a notice

**Found by** a tester (a model), in the review of `778d5ac`, which introduced it.

**How it showed.** A chain sent a lock request to a paused gateway, and then got the lock through another one. After the first gateway had resumed and its stream had ended,
a second chain was granted the lock at once. The holder got no yield notice, in 4 of 4 rounds on real processes. Conditions do not depend on locks, so no commit is affected.

**Cause.** The leader takes each request of the holder's chain under another lease for a [move](bug-replaced-stream-keeps-lock.md), also a late one from the previous gateway.
That replaced the claim in use, and the end of the previous stream released it.

**Fix.** The leader cannot tell which request is newer, so it sends a yield notice for the claim that it replaces, unless that has had one. The chain then requests the lock again.

**Test.** `TestHolderIsNotifiedIfALateRequestReplacesItsClaim` in `internal/cluster/contention`.

**Cost.** A moved chain whose previous stream is still open may release and request the lock once more. Until it has done so after a late request, another writer can cut its chain.
