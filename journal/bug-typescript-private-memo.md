# Client.decide threw the conflict after reading a memo

**Found by:** an independent tester (a model), reviewing the fix of bug-typescript-private-fields.md.

**Symptom.** `decide` read a getter with `this.#total ??= ...`. After a conflict the call threw, where 76334a0 decided again.

**Cause.** Any change to a private field prevented the repetition, since the client could not write one. Ignoring the change, as 76334a0 did,
is wrong too: the second execution gets the total of the first, unless `evolve` clears it.

**Fix.** The inspector's `Runtime.evaluate` accepts a private name outside its class in `replMode` (tried on Node.js 20.20). `undo.ts` uses it to reset the fields
that were `undefined` or `null`, and resets such entries of a class's weak maps too. It then reads them again, and throws the conflict if one differs.
V8 refuses a name that two classes of the instance declare. As with a public field, a memo of an instance that other calls share is reset too, and computed again.

The developers found that a new public property of an instance prevented the repetition too. The compared list of getters had one element per property;
it now has only the getters.

Other private fields are not restored, although they could be: an ID generator that several states share would silently repeat its numbers.

**Still open.** A memo in a variable of a closure, or behind a private flag, gets the `conflict`. The inspector writes variables only in a paused call frame,
and a flag leaves the same trace as that generator.

**Test.** `clients/typescript/test/states.test.ts`: "Client.decide decides again after reading a memo in ...", of which the closure is an expected failure,
"Client.decide keeps a memo whose flag it cannot reset" and "... a private field whose name a subclass repeats".
The counter of "... after a change to a weak map" now starts with an entry, since a new entry is undone.

**Cost.** After a conflict, one inspector call per filled field, and one more inspection per instance that has any.
