# Python's fold cache had no bound in bytes

**Found by** an independent tester, a model.

**Symptom.** 10,000 cached folds kept all their events and states, whatever their size.

**Cause.** The cache counted only entries.

**Fix.** It also counts the cached events and states, and evicts beyond 256 MiB. A state is traversed when a rule first gets it, and whenever the events since the last traversal
amount to half its size. In between, it is charged for those events. Objects that two initial states share, such as a catalog, do not count.

An estimate by events alone would evict small states with long histories. Counting only objects without references from outside would miss cycles, and all that a rule's shallow copy holds.

At first an object that `evolve` adds counted once per state. A tester's 40 states with one seat plan were then never cached, and 40 times slower.
An object of 512 bytes or more now counts, with all that it reaches, only for the first state that is measured with it.

**Limits.** A shared structure of only smaller objects counts once per state. A small event that enlarges a large state greatly counts only from the next traversal on.

**Tests.** `clients/python/tests/test_fold_cache.py`.

**Cost.** An event of a state other than a primitive took 4.6 to 4.9 µs instead of 1.8 to 2.1, and 6.0 to 7.2 instead of 2.2 to 2.9 for a growing dict. Each fold creates two further initial states, once.
