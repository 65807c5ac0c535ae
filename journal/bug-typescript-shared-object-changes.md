# Changes by a registered decide reached module-level objects

**Found by:** an independent tester (a model), TypeScript client.

**Symptom.** `decide` marked seats of a module-level layout of 2,000. The marks stayed, also in other shows. The developers found the same for
`evolve`, and for any object that entered a state that was already large.

**Cause.** Only 1,024 shared objects were watched, only those of small states, and only once per task.

**Fix.** All objects of a decision's states are compared after each call of `decide`, and restored (`isolation.ts`). After `evolve`, either the shared
objects of its state are compared, or all that it can name (`evolve.ts`). A call that has changed a shared object is repeated on a copy. A change to one
that was not yet in the state, as in `(state.seats ??= LAYOUT)[index].isSold = true`, is undone and refused.

Two first versions were wrong. One searched into handles, and with them its own earlier results, until a test used 5 GB; the search now stops there.
The other regressions are in bug-typescript-state-regressions.md.

Still open: `evolve` can change an object that the search cannot see, such as one behind the `this` of an arrow function, before a scan has found it
in a state. Scanning after every event made folds quadratic, and refusing late objects stopped valid programs. With over 1,024 watched values, a change
that is undone within one step is also missed; that matters only to a call that reads the constant by name in between.

**Test.** `clients/typescript/test/states.test.ts`: "decide does not change a module-level layout ...", "evolve changes its own copy of a module-level layout ...",
"evolve cannot change a module-level object unnoticed in the call that takes it", "a layout that enters, changes and leaves a large state within one step stays intact",
"what evolve can name does not include the states of a handle that it reaches". The first open case is an expected failure in `known_bugs.test.ts`.

**Cost.** See bug-typescript-state-views.md.
