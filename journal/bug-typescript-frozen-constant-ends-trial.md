# TypeScript: a frozen constant ends the trial that would find a layout (open)

- **Found by:** an independent tester (a model), as a refusal of a generated program. A developer (a model) derived the wrong answer.
- **Symptom:** `initialState` has over 256 unfrozen objects, keys and values. One batch calls `pop` on its empty array, takes a module-level layout, sells a seat unless it is sold, and freezes the state, as Immer does. Another show then has that sale. If the sale follows the freeze and a second assignment of the layout, it gets `decider_failed`. 76334a0 has both.
- **Cause:** beside large constants, two trial folds find the layout (`discovery.ts`). The first freezes the shared array. `pop` has changed nothing, so the array is no template, and the second fold throws before it takes the layout. The client then finds the layout already changed and frozen.
- **Fix:** not included. An attempt repeated the second fold on writable copies of the frozen constants. It passed both tests below, and was undone: an independent tester (a model) showed that those copies fail `===`, so that fold took another branch and changed a module-level layout that the program never changes. "no fold changes a layout that evolve takes only if a frozen constant fails ===" shows that. A program avoids the bug by copying the layout when it takes it.
- **Test:** "a layout stays intact after a no-op write and a freeze ..." and "a layout stays writable after ..." are expected failures beside 300 values.
