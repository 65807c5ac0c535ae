# States of TypeScript deciders

## The problem

Each function got a private copy of its state, decoded from text. The copy was a tree, so it differed from the application's own value.
A cart with `lines` and `linesById` committed 20 tickets where its rule allowed 6. Holes in arrays became `undefined`, getters became
constants, and `state.status === CANCELED` was never true.

## Shared references and identity

| Option | Result |
|---|---|
| Refuse shared references | Fixes the cart only. A module-level object looks like any other. |
| `structuredClone` or `v8.serialize` | Keeps shared references, but loses identity, and drops prototypes and getters silently. |
| Treat frozen objects as constants | Misses `const CANCELED = {}`. |
| Freeze `initialState` to notice writes | A write in sloppy mode is silently lost, and a `Set` cannot be frozen. |
| Run `evolve` twice, and watch shared objects (chosen) | An object in both results exists outside the state, so it is encoded by reference. |

`initialState: { status: OPEN, lines: [] }` needs `OPEN` shared and `lines` copied, and nothing in the value says so. Its objects are
therefore shared until a function changes one. That change is moved to a copy and undone, and later states get copies.

A first version also shared class instances of `initialState`. A change to a private field is invisible, so they are refused, as before.
`Client.decide` copies nothing, since its caller may hold the state. It refuses an `initialState` that another call has changed.

Commands and results stay JSON values, since they also arrive over HTTP and are stored. A command with repeated references, `undefined` or
`-0` travels with an exact encoding beside its JSON. The identity of a module-level object inside a command is not kept: one call gives
no second run to compare with, and keeping every command with a nested object in its process would end forwarding for all baskets.
