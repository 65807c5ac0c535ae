# Freezing an initial object hangs the process, or fails its later events

**Found by:** an independent tester (a model), reviewing the restored templates of TypeScript states.

**Symptom.**

1. `evolve` or `decide` changes an array of `initialState` and freezes it, as in `Object.freeze(state.prices.sort())`. The process loops synchronously without end.
   76334a0 answered `outcome_unknown` after 10 s, and stayed responsive.
2. `decide` uses Immer, which freezes the parts of a state that it leaves unchanged. Each later event that changes such a part in place gives `decider_failed`.
   76334a0 was right for a `Map` beside a large one that `evolve` had changed, and failed too for an object without such a sibling.

**Cause.**

1. `Constants.undoChanges` ignores that `restoreNode` has failed. The object stays watched and changed, and `runTask` repeats the task until no constant has changed.
2. A frozen constant becomes a template only if `evolve` throws a `TypeError` and its family has a template. Immer's collections throw a plain `Error`.

**Fix.** The tester's patch. An object that cannot be restored is no longer watched, and states get copies of its snapshot. A frozen constant became a template whenever `evolve` had thrown,
which gave wrong answers; see bug-typescript-exception-ends-identity.md.

**Test.** In `clients/typescript/test/shared_objects.test.ts`: "a task ends after an initial object is changed and then frozen", which would end the loop by
an exception from a proxy, and "evolve can change an initial ... after decide has frozen it". Both were expected failures before it.

**Cost.** Not measured.
