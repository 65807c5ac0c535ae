# Changes by a registered decide reached module-level objects

**Found by:** an independent tester (a model), TypeScript client.

**Symptom.** `decide` marked seats of a module-level layout of 2,000. The marks stayed, also in other shows. The developers found the same for
`evolve`, and for any object that entered a state that was already large.

**Cause.** Only 1,024 shared objects were watched, only those of small states, and only once per task.

**Fix.** All objects of a decision's states are compared after each call of `decide`, and restored (`isolation.ts`). After each call of `evolve`,
either the shared objects of its state are compared, or all that it can name; the state keeps a copy of a changed one (`evolve.ts`). Three cases are
refused: a shared object that is changed and frozen, one that `decide` names and changes through two states, and one that enters a large state unseen,
from a place that the search could not read.

A fourth came up afterwards: `(state.seats ??= LAYOUT)[index].isSold = true` changes the layout in the call that takes it. An object that enters a
state is therefore compared with its earlier snapshot ("evolve cannot change a module-level object unnoticed in the call that takes it").

That made every fold search what its `evolve` can name. The search then entered a handle, and with it the results of earlier searches, and a test used 5 GB.
It now stops at clients and handles ("what evolve can name does not include the states of a handle that it reaches").

**Test.** `clients/typescript/test/states.test.ts`: "decide does not change a module-level layout ...", "evolve changes its own copy of a module-level
layout ...", "a change to a constant that two states share is refused if decide can name it".

**Cost.** See bug-typescript-state-views.md.
