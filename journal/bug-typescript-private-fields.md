# Client.decide kept changes to private fields after a conflict

**Found by:** an independent tester (a model), TypeScript client.

**Symptom.** An aggregate with a `#count` issued invoice numbers with gaps and repetitions.

**Cause.** The undo after a conflict saw only properties. Closures, weak maps and subclasses of `Map` and `Set` hid changes too.

**Fix.** `undo.ts` reads those through the inspector before and after `decide`, and restores the objects that private fields hold. If a field, a variable
or an object of a closure or bound function has changed, the call throws the `conflict` with that reason. Folding again is no way out, since `evolve` may
have changed the only `initialState`.

A second fix throws the conflict wherever the undo cannot be shown to be exact:

| Case | Before | Now |
|---|---|---|
| A weak collection, or the closure of a package's function | A change stayed | They are compared |
| An arrow function with `this`, which the inspector omits | A change stayed | The conflict is thrown, unless the source of an instance's class defines it as that instance's field |
| A closure over a proxy or a package's instance | A change stayed | The conflict is thrown. Comparing a logger took 16 s (bug-typescript-watched-closures.md) |
| `decide` fills a table of its state by name | The entries were erased | After a conflict with changes, `captures.ts` searches what `decide` can name. If that may include a changed object, the conflict is thrown |

Nothing is restored if the conflict is thrown for such a reason. A conditional breakpoint could report the `this` of an arrow function, but would need the debugger during every decision; it was not tried.
So a field's function that was copied from another instance of the same class counts as bound to the instance that has it.

This fix also refused a getter that caches its value in a private field; see bug-typescript-private-memo.md. A `URL` is compared by its `href`.

**Test.** `clients/typescript/test/states.test.ts`: "Client.decide does not decide again after a change to ...", "Client.decide decides again if it
can restore what a private field holds", "Client.decide keeps a table in its state that decide fills by name".

**Cost.** Such a change gets `conflict` in place of a second execution. So does a state with such an arrow function or closure, even if `decide` changes nothing. The reviewing tester measured about 600 µs of CPU time per decision for one instance with a
private field, and 130 before; and 2.7 s for 3 contending calls on 2,000 instances, and 0.06 s before.
