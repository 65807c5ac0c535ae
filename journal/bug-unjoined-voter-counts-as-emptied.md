# A voter that had not joined yet counted as emptied

**Found by** the developers, in 6 of 12,000 simulated runs; see [simulation.md](simulation.md).

**How it showed.** Two of three voters elected the first leader while the third had not joined Raft. One of the two then lost its disk, and no leader was elected again.

**Cause.** The third voter had term 0, like one with an empty disk, and two emptied voters must not vouch for each other.

**Fix.** The first election follows a report of every voter, and a voter reports only once it has the first map. So a process that got that map from `init`, or from a voter
without entries, is at its first start, unless its identity names a cluster. It joins once all voters have reported, whatever their logs. The floor of that recovery includes every commit unless a majority has lost it.
A first version also took every cluster without a registration for new; `TestTwoWipedVotersWaitForOperator` refuted it.

If the third voter restarts as well before it joins, its disk equals an old copy. An old and an empty disk of three are outside the fault model, and wait for `recover-sequencer`.

**Test.** `TestClusterFormsIfAVoterLosesItsDiskBeforeAnotherHasJoined` and `TestUnjoinedAndEmptiedVoterWaitForTheOnlyCopy`, in `internal/cluster/sequencer`.

**Cost.** None: no message or format changed.
