# A module-level object lost its identity beside a large array

**Found by:** an independent tester (a model), TypeScript client.

**Symptom.** With `initialState: { prices: PRESALE_PRICES, buyers: Array(100) }`, `state.prices === PRESALE_PRICES` became false after the first sale,
and 10 forbidden sales committed.

**Cause.** Once `evolve` changed one object of an initial state, all objects of that shape and depth were copied for every item, changed or not.

**Fix.** The grouping is deleted. An item gets a copy of exactly the shared objects that its own `evolve` has changed, and of their parents
(`guard.ts`). A first version copied a large initial state at once, and gave `decide` the originals back; see bug-typescript-watched-closures.md.
An object that `evolve` has changed cannot also keep its identity: `Reset` must return the unchanged `INITIAL`, and other items hold it too. The
manual now states that rule.

**Test.** `clients/typescript/test/states.test.ts`: "an unchanged part of an initial state with ... seats keeps its identity".

**Cost.** An event that changes a shared object costs the size of its state; see bug-typescript-watched-closures.md.
