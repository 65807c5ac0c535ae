# A change to an initial object goes unnoticed if the same task reverses it

**Found by:** an independent tester (a model), reviewing the restored templates of TypeScript states.

**Symptom.** Both are silent wrong answers.

1. `initialState` has 300 prices and an empty basket, which `evolve` fills and empties in place. A fold of Added and Paid gives a revenue of 10 instead of 5.
   It takes no concurrency. 76334a0 is right.
2. One item fills an initial queue, and the same task empties it. Other items see the entry. 76334a0 has this gap too.

**Cause.** All states and their twins share an object of `initialState` until a comparison finds it changed. If the constants exceed 256 values, or the state is
resident, that comparison comes only at the end of the task, when the contents are as before. `fold.ts` applies each event of a small state to the state and then to
its twin, so the shared basket gets the line twice. The release folded the whole batch into the state first.

**Fix.** Open. An object with a template of the same shape and depth is compared after each fold (bug-typescript-deleted-templates.md), which covers neither case.
Comparing all constants after each event costs their size per event. The tester has a patch that is not merged, for lack of time: folding whole batches when the constants
are large, for the first case, and comparing only the small objects after each event.

**Test.** Expected failures in `clients/typescript/test/shared_objects.test.ts`: "a fold that leaves an initial array as it began applies each event once" and
"a change to an initial object that the same task reverses shows in no other item". Both get the right answer with a layout of 3 seats instead of 20,000.
