# A module-level object lost its identity beside a large array

**Found by:** an independent tester (a model), TypeScript client.

**Symptom.** With `initialState: { prices: PRESALE_PRICES, buyers: Array(100) }`, `state.prices === PRESALE_PRICES` became false after the first sale,
and 10 forbidden sales committed.

**Cause.** Once `evolve` changed one object of an initial state, all objects of that shape and depth were copied for every item, changed or not.

**Fix.** Objects of one shape and depth are copied together only if there are over 32 of them (`constants.ts`). The rule used to count their contents,
so two arrays were enough. In a smaller family, only the changed objects and their parents become templates. Such an object cannot also keep its
identity: `Reset` must return the unchanged `INITIAL`, and other items hold it too.

**Still open.** In a family of over 32, an unchanged member loses its identity once `evolve` changes another: `SEATS.indexOf(state.seats[2])` is -1.
Each new template costs a refold, so one per seat is quadratic. Two attempts failed. Copying eagerly and giving `decide` the originals back is in
bug-typescript-watched-closures.md. Copying per item and write was exact, but sold 10 seats a second (bug-typescript-deleted-templates.md).
A frozen object belongs to no family.

A third attempt removed the bound. Of 1,000 concurrent sales on 20,000 initial seats, 296 were answered in 15 s; with the bound, all in 0.4 s (one run each on three nodes,
at a load average of about 150 on 32 cores). Once each fold compared the constants, it was tried again: of 1,000 concurrent sales on only 3,000 seats, 120 had no answer after 40 s (one run, load average about 70).
Seats that change cannot be frozen. A refusal is no way out: `===` on a copy leaves no trace, so it would hit every such seat map, including those that compare IDs.

**Test.** `clients/typescript/test/states.test.ts`: "an initial array keeps its identity beside a changed one ...", and "an unchanged part of an initial
state with ... seats keeps its identity", which is an expected failure with 3,000.

**Cost.** Up to 32 refolds per family and handle.
