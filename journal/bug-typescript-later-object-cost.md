# TypeScript: a large object that a small state takes later slows every command (open)

- **Found by:** an independent tester (a model), reviewing the fix of bug-typescript-unseen-layout-change.md.
- **Symptom:** a small resident state takes a read-only `Map` of 100,000 prices, or an unfrozen catalog of 20,000 objects. 2,000 concurrent commands took 11 to 17 s, and 52 to 946 got `overloaded` (four runs). At 76334a0 they took 0.2 s.
- **Cause:** that fix watches the object, so each decision and fold compares it. Nothing else reveals a write, and only a write tells a layout from a catalog.
- **Fix:** none. An attempt did not watch an object of over 64 keys and values in that scan. It was undone, since a sale in such a layout showed in another item again. On three nodes, the `Map` took 0.8 s with it, 13.9 s without it, and 0.6 s at 76334a0 (one run each on a busy host). Fewer comparisons give wrong answers too; see bug-typescript-comparison-cost.md.
- **Workaround:** freeze the object deeply, and keep a large `Map` or `Set` out of the state.
- **Test:** "an unchanged layout that a state takes later is not visited for each command" is an expected failure. "a large layout stays intact if a small resident state takes it later" fails with the attempt.
