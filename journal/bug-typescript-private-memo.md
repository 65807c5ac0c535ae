# Client.decide threw the conflict after reading a memo

**Found by:** an independent tester (a model), reviewing the fix of bug-typescript-private-fields.md.

**Symptom.** `decide` read a getter with `this.#total ??= ...`. After a conflict the call threw, where 76334a0 decided again.

**Cause.** Any change to a private field prevented the repetition, since the client could not write one. Ignoring the change, as 76334a0 did,
is wrong too: the second execution gets the total of the first, unless `evolve` clears it.

**Fix.** Open for private fields, weak maps and closures. A new public property of an instance prevented the repetition too, which is fixed:
the compared list of getters had one element per property, and now has only the getters.

One attempt was undone. The inspector's `Runtime.evaluate` accepts a private name outside its class in `replMode` (tried on Node.js 20.20), so the client reset
the private fields and entries of weak maps that had been `undefined` or `null`. An independent tester (a model) found that this restarts a shared ID generator
with `this.#last = (this.#last ?? 0) + 1` or `this.#counts ??= new Map()`: five calls committed the IDs 2, 3, 1, 2 and 3, where 76334a0 repeats none.
Resetting only fields that have not changed since `decide` would still replace a shared `this.#id ??= randomUUID()` that other calls have read.

**Test.** `clients/typescript/test/states.test.ts`: "Client.decide decides again after reading a memo in ...", which are expected failures except for the public property.
"a conflict does not restart a generator whose private counter was unset" fails with the attempt.
