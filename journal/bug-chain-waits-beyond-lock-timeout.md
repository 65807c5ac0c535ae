# Chain members behind a busy lock waited 250 ms more each, and timed out

**Found by:** independent tester (a model), record of requests.

**How it showed.** Of 12 dependent members behind a queue for a lock, the first committed after 1 s, the eighth after 2.8 s, and the rest got `unavailable`.

**Cause.** An append ignores locks after 1 s, but that was applied only to one that was waiting for a lock at a periodic check. Its dependents each got a `wait` verdict afterwards.

**Fix.** Every append that is submitted after that time ignores locks.

**Test.** `TestMemberIgnoresLocksAfterItsDependencyHasUsedTheTimeout`.

**Cost.** None.
