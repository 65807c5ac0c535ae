# A chain member got `dependency_failed` although its dependency had committed

**Found by** an independent tester (a model), once in 320,000 appends, in a run that paused a gateway for 2.6 s.

**Cause.** A lease expires after 2 s. The lane then repeats its unanswered attempts, and a member that had committed finds its own key. With a caller's key it is answered with `duplicate: true`, and a duplicate fails its dependents.
The run's record was not kept, so this is the only path that reading found, and a test of the lane reproduces it.

**The refusal is within the contract.** `dcb.ChainLink` promises that a member commits only if its dependencies have, and says that a duplicate does not count. The refused member stores nothing, and a decider runs its command again.
The lane cannot admit it: the verdict does not say which call has used the key. If another did, at an earlier position, the dependent's counts would admit one event that its writer has never seen.

**Fix.** The error said that the dependency "did not commit", and the manual named only a failed one. Both now name all three causes.

**Test.** `TestDependentOfAMemberThatRepeatsItsOwnCommitFails`.

**Cost.** None.
