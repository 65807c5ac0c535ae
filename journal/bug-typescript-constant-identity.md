# A module-level object lost its identity beside a large array

**Found by:** an independent tester (a model), TypeScript client.

**Symptom.** With `initialState: { prices: PRESALE_PRICES, buyers: Array(100) }`, `state.prices === PRESALE_PRICES` became false after the first sale,
and 10 forbidden sales committed.

**Cause.** Once `evolve` changed one object of an initial state, all objects of that shape and depth were copied for every item, changed or not.

**Fix.** The grouping is deleted. An item gets a copy of exactly the shared objects that its own `evolve` has changed, and of their parents
(`evolve.ts`). A large initial state is still copied at once, apart from what `evolve` can name, but `decide` gets the original of each unchanged copy
wherever it could tell: through its variables, its command or another state (`initial.ts`).
An object that `evolve` has changed cannot also keep its identity: `Reset` must return the unchanged `INITIAL`, and other items hold it too. The
manual now states that rule.

**Test.** `clients/typescript/test/states.test.ts`: "an unchanged part of an initial state with ... seats keeps its identity".

**Cost.** With `trustsPeers`, a state with copies of an initial state above 64 values is not passed to peers, which fold it from the log. Restoring
the originals costs the size of the state per decision, also with `trustsDecide`. If `evolve` names a large initial state and changes it in place,
each event costs that size. These were not measured. Folding 80,000 events into 80,000 initial seats took 640 to 940 ms of CPU time, and about 500
before.
