# The undo of Client.decide made a shared generator repeat its IDs

**Found by:** an independent tester (a model), reviewing the TypeScript client.

**Symptom.** The states of concurrent calls had one ID generator with `++this.#counter.lastId`. After one conflict, five calls committed the IDs 2, 3, 1, 2 and 3.
76334a0 repeats none.

**Cause.** The undo restored the counter to its contents before `decide`, although other calls had advanced it during the append.
The check for a shared `initialState` does not read private fields.

**Fix.** `undo.ts` records the changed objects again after `decide`. If one differs at the conflict, it restores nothing, and the call throws the `conflict`.

Another caller's change during an `await` within `decide` used to count as that of `decide`. Now only the changes of its synchronous part are undone, and a later one
throws the `conflict`, also if `decide` has made it.

**Test.** `clients/typescript/test/states.test.ts`: "a conflict does not undo another caller's change to an object in a private field" and "Client.decide keeps another caller's change during an await of decide".

**Cost.** One more snapshot of each object that `decide` changes. Calls that fill one shared cache concurrently can get the `conflict` too.
