# A change to an initial object goes unnoticed if the same task reverses it

**Found by:** an independent tester (a model), reviewing the restored templates of TypeScript states.

**Symptom.** Both are silent wrong answers.

1. `initialState` has 300 prices and an empty basket, which `evolve` fills and empties in place. A fold of Added and Paid gives a revenue of 10 instead of 5.
   It takes no concurrency. 76334a0 is right.
2. One item fills an initial queue, and the same task empties it. Other items see the entry. 76334a0 has this gap too.

**Cause.** All states and their twins share an object of `initialState` until a comparison finds it changed. If the constants exceed 256 values, or the state is
resident, that comparison comes only at the end of the task, when the contents are as before. `fold.ts` applies each event of a small state to the state and then to
its twin, so the shared basket gets the line twice. The release folded the whole batch into the state first.

**Fix.** The tester's patch. With large constants a whole batch is folded first, as in the release, which ends the first case. The first 256 values of small objects are compared after each fold,
which ends the second case for them. **It stays open for other objects**: comparing all constants after each event costs their size per event.

An attempt without the bound was undone: 1,000 concurrent commands beside an unchanged catalog of 20,000 objects took 10.8 s, and 0.2 s with it (one run each on three nodes,
at a load average of about 150 on 32 cores). A refusal needs the same comparison, since at the end of the task all objects are as in a program that changes none.

**Test.** In `clients/typescript/test/shared_objects.test.ts`: "a fold that leaves an initial array as it began applies each event once" and
"a change to a small initial object that the same task reverses shows in no other item". The same for a large object is the expected failure.

**Cost.** Up to 256 more values are compared per fold. With large constants, a layout that one first batch takes and changes goes unnoticed, as in the release.
