# Changes by a registered decide reached module-level objects

**Found by:** an independent tester (a model), TypeScript client.

**Symptom.** `decide` marked seats of a module-level layout of 2,000. The marks stayed, also in other shows. The developers found the same for
`evolve`, and for any object that entered a state that was already large.

**Cause.** Only 1,024 shared objects were watched, only those of small states, and only once per task.

**Fix.** All objects of a decision's states are compared after each call of `decide`, and the shared objects of a state after `evolve` (`guard.ts`).
A call that has changed a shared object through its state is undone, and repeated on a copy.

Earlier versions also watched all objects that `evolve` can name. One searched into handles, and with them its own earlier results, until a test used 5 GB.
Their other regressions are in bug-typescript-state-regressions.md and bug-typescript-watched-closures.md, which deleted that search.

Still open for `evolve`: bug-typescript-unseen-layout-change.md.

**Test.** `clients/typescript/test/states.test.ts`: "decide does not change a module-level layout ...", "evolve changes its own copy of a module-level layout ...",
"evolve cannot change an object that a state has had unnoticed in the call that takes it", "a layout that enters, changes and leaves a large state within one step stays intact".

**Cost.** See bug-typescript-state-views.md.
