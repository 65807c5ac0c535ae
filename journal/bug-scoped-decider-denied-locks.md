# A scoped decider was denied its locks

**Found by** an independent tester, a model.

**Cause.** An item is in a read scope if any of its tags is, but its lock named only the first tag. Without the lock, a hot item collapsed into conflicts.

**Fix.** The first response of a `Pipeline` stream has the tag prefixes of the token's read scope, and the engine locks the first tag within them. Workers run the same engine.
Eight clients with 150 callers each then committed 149,703 commands on one item in 10 s, without an error or a denial.

Granting the first tag's lock would reveal the events of other tenants. Learning the scope from denials would cost a denial and an audit record for each new tag.

**Tests.** `TestScopedDeciderLocksATagInItsScope` and `TestClientLearnsTheTagsThatItsTokenMayLock`.

**Cost.** Contended items that share their only tag in the scope share one lock.
