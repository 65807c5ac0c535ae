# A constant that holds an initial array loses its identity (open)

**Found by** an independent tester (a model), review of TypeScript states.

**How it showed.** With `const GUEST = { cart: INITIAL.cart }`, `state.user === GUEST` was false. It is so at `76334a0` too, but was true just before [the fix for nested aliases](bug-typescript-alias-after-reset.md), which stays because it corrects far more programs.
With the same uncopied array, that fix also slows a fold that copies a `Uint8Array(50000)` per event: 2,000 events take 13 s instead of 0.2 s.

**Cause.** `replaceNestedNodes` copies a module-level ancestor that was not discovered. `scanSmallState` checks the length only of plain arrays before a snapshot.

**Fix and test.** No fix was attempted, and no test shows it yet.
