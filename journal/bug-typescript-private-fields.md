# Client.decide kept changes to private fields after a conflict

**Found by:** an independent tester (a model), TypeScript client.

**Symptom.** An aggregate with a `#count` issued invoice numbers with gaps and repetitions.

**Cause.** The undo after a conflict saw only properties. Closures, weak maps and subclasses of `Map` and `Set` hid changes too.

**Fix.** `undo.ts` reads those through the inspector before and after `decide`, and restores the objects that private fields hold. If a field, a variable
or an object of a closure or bound function has changed, the call throws the `conflict` with that reason. Folding again is no way out, since `evolve` may
have changed the only `initialState`.

Still open: a change that cannot be read, through the `this` of an arrow function, in a weak collection, in the closure of a package's function, or without `node:inspector`. Throwing for the mere
presence of such a value failed 7 of 8 valid contending calls, and was undone. The first form is an expected failure in `known_bugs.test.ts`.
The tester showed that a conditional breakpoint of the inspector can report that `this`. Using it here has not been tried.
In `{ increment: () => ++this.count }`, `this` may be the call's own aggregate, or an ID generator that all calls share and with which 76334a0 is right.
A refusal would fail the generator's contending calls, as it does for a closure or a bound function. An undo repeats IDs only if another caller has taken one meanwhile,
which a comparison detects if `decide` is synchronous (bug-typescript-undo-repeats-ids.md).

Also open: the undo erases what `decide` or, during an `await`, the application has added by name to a module-level table within the state. A registered
decider tells the two apart by a second call on a copy. Here `decide` may be asynchronous or random, and instances cannot be copied. Throwing the conflict
for every change would end the documented undo. It is an expected failure in `known_bugs.test.ts`; keep such a table out of the state.

This fix also refused a getter that caches its value in a private field; see bug-typescript-private-memo.md. A `URL` is compared by its `href`.

**Test.** `clients/typescript/test/states.test.ts`: "Client.decide does not decide again after a change to ...", "Client.decide decides again if it
can restore what a private field holds".

**Cost.** Such a change gets `conflict` in place of a second execution. The reviewing tester measured about 600 µs of CPU time per decision for one instance with a
private field, and 130 before; and 2.7 s for 3 contending calls on 2,000 instances, and 0.06 s before.
