# TypeScript: a reset to a frozen spread of `initialState` failed

- **Found by:** a developer (a model), with generated programs.
- **Symptom:** `evolve` returned `Object.freeze({ ...INITIAL })`, or Immer froze such a state, after another event had changed an array of it in place. The item's commands got `decider_failed`.
- **Cause:** the client wrote the copies of templates into the state that `evolve` had returned.
- **Fix:** it writes them into a new object if that state is not extensible.
- **Test:** "a reset may return a frozen spread of the initial state".
- **Cost:** one object for each such reset.

The same programs showed a second refusal. `Object.assign(state, INITIAL)` gave a state a template that another item had frozen, and each write to it threw.
Only a successful write made the client copy the templates after such a reset. A refused one now does too, at the same cost: a comparison of the templates after each step.
The test is "a reset in place gives a writable copy of an initial array that another item has frozen".

That new object was not frozen, so Immer froze its children, and a later write in place failed (a developer's lead, reproduced by an independent tester, a model).
It is now frozen too. The test is "a resident state stays frozen after a frozen reset". An encoding does not record freezing, so "an encoded state ..." is an expected failure.
