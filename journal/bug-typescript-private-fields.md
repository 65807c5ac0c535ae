# Client.decide kept changes to private fields after a conflict

**Found by:** an independent tester (a model), TypeScript client.

**Symptom.** An aggregate with a `#count` issued invoice numbers with gaps and repetitions.

**Cause.** The undo after a conflict saw only properties. Closures, weak maps and subclasses of `Map` and `Set` hid changes too.

**Fix.** `undo.ts` reads those through the inspector before and after `decide`. It restores the objects that they hold. If a field or variable itself
has changed, or cannot be read, the call throws the `conflict` with that reason. Folding again is no way out, since `evolve` may have changed the only
`initialState`. The undo is also limited to what changed during `decide`.

**Test.** `clients/typescript/test/states.test.ts`: "Client.decide does not decide again after a change to ...", "Client.decide decides again if it
can restore what a private field holds".

**Cost.** Availability: such a state gets `conflict` in place of a second execution, as does any class instance without `node:inspector`. Speed was
not measured.
