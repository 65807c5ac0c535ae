# Python's fold cache had no bound in bytes

**Found by** an independent tester, a model.

**Symptom.** 10,000 cached folds kept all their events, whatever their size.

**Cause.** The cache counted only entries.

**Fix.** It also counts the cached events and primitive states, and evicts beyond 256 MiB.

**Open.** Other states are not measured. An estimate by events would evict small states with long histories, and a traversal would count shared objects once per state.

**Test.** `test_cached_events_are_bounded`; open: `test_known_bug_cloned_states_are_bounded`.
