# A change to an initial object goes unnoticed if the same task reverses it

**Found by:** an independent tester (a model), reviewing the restored templates of TypeScript states.

**Symptom.** Both are silent wrong answers.

1. `initialState` has 300 prices and an empty basket, which `evolve` fills and empties in place. A fold of Added and Paid gives a revenue of 10 instead of 5.
   It takes no concurrency. 76334a0 is right.
2. One item fills an initial queue, and the same task empties it. Other items see the entry. 76334a0 has this gap too.

**Cause.** All states and their twins share an object of `initialState` until a comparison finds it changed. If the constants exceed 256 objects, keys and values, or the state is
resident, that comparison comes only at the end of the task, when the contents are as before. `fold.ts` applies each event of a small state to the state and then to
its twin, so the shared basket gets the line twice. The release folded the whole batch into the state first.

**Fix.** With large constants a whole batch is folded into the state first, as in the release. All shared constants are then compared, before the twin or another item
is folded (`Constants.checkChanges`). An earlier fix compared only their first 256 keys and values there. A change that the events of one item reverse within that batch has the effect that it has in a plain fold.

Templates are still compared once per task, since states have copies of them unless `evolve` takes one by name (bug-typescript-unseen-layout-change.md). Comparing them
per fold took 1,000 sales in an initial `Map` of 80,000 seats from 0.3 to 3.4 s, and such a map cannot be frozen.

**Test.** In `clients/typescript/test/shared_objects.test.ts`: "a fold that leaves an initial array as it began applies each event once" and
"a change to a ... initial object that the same task reverses shows in no other item". `generated.test.ts` compares generated rules with a plain fold: 35 of its 40 seeds fail
without this fix and those of bug-typescript-deferred-comparison.md and bug-typescript-erased-tables.md.

**Cost.** Of the three fixes together. Wall time of 1,000 concurrent commands on three nodes, one run each at a load average of 50 to 100 on 32 cores:

| Catalog in `initialState` | Before | After |
|---|--:|--:|
| 2,000 objects | 0.1 s | 1.2 s |
| 20,000 objects | 0.2 s | 15.7 s |
| 20,000 objects that `evolve` takes by name instead | 0.2 s | 25.7 s |
| 20,000 deeply frozen objects | 0.2 s | 0.2 s |
