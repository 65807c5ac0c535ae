# A chain waited for its own lock after a change of gateway

**Found by** a developer (a model), from traces of failing seeds of `TestNoPlainWriterStarvesBesideASale`. It was shown only in the simulator.

**How it showed.** The hot show stopped for 500 ms, and the sale's goodput in that second fell to between 70% and 83%.

**Cause.** After an unplanned move, a client keeps its previous stream while that has unanswered calls, such as a plain writer's conflict that waits for the lock.
A lock granted on that stream stayed held, since the release went to the new gateway. The leader identified a holder by its lease,
so the chain's own appends waited with all other writers until the revocation.

**Fix.** The leader recognizes the holder by its token and chain ID. Its appends pass, and its next request continues the hold with the same deadline.
A request for a set ends the hold instead, since a set overtakes nobody.

The first version always ended the hold, and let the chain's late appends pass. That leaves the next holder to conflict with them: 6 of 96 runs waited over 1 s, against 5.

**Tests.** `TestReplacedStreamKeepsNoLock` in the simulator, which failed 8 of 8 seeds before, and `moved_chain_test.go` in `internal/cluster/contention`.

**Cost.** A moved chain gets a second turn within one hold.

**Second fix.** A chain that did not request the lock again still kept it until the revocation, if its previous stream stayed open that long: 2 of 24 seeds failed.
A gateway now passes on a release for which it has no claim, with the chain's identity and without the note. The lock drains behind the chain's last append on that gateway.
Sending the release on the previous stream instead would change the client, and that gateway does not know the appends that followed the move.
