# TypeScript: a change by one item stayed in `initialState` after a reset in place

- **Found by:** independent tester (a model), review of the TypeScript client.
- **Symptom:** after `Object.assign(state, INITIAL)`, a cart had its gift twice, and every other cart had it too.
- **Cause:** the fold changed a template and a shared constant. Its repetition restored only the constant. The template's change prevented the write, so the constant counted as a table that is filled once.
- **Fix:** a call is not repeated while a template has an unlisted change. All its changes are undone.
- **Test:** "a write through a state is undone although a changed template prevents its repetition".
- **Cost:** a table that the rules fill once is erased if the same task is the first to change a template.
