# A scoped decider is denied its locks (open)

**Found by** an independent tester, a model.

**Cause.** An item is in a read scope if any of its tags is, but its lock names only the first tag. Without the lock, a hot item collapses into conflicts.

**Why it is open.** Granting that lock would reveal the events of other tenants. Choosing another tag needs all writers of the item to agree on it, and the client does not know its scope.

**Test.** `TestKnownBugScopedDeciderLocksATagInItsScope`.
