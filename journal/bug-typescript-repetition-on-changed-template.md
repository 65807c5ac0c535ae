# TypeScript: a change by one item stayed in `initialState` after a reset in place

- **Found by:** independent tester (a model), review of the TypeScript client.
- **Symptom:** after `Object.assign(state, INITIAL)`, a cart had its gift twice, and every other cart had it too.
- **Cause:** the fold changed a template and a shared constant. Its repetition restored only the constant. The template's change prevented the write, so the constant counted as a table that is filled once.
- **Fix:** while a template has an unlisted change, the call is repeated with and without that change. A write that either repetition makes is undone. Any other stays, and the handle fails its commands. A first fix undid all changes, which erased a table that the rules fill once.
- **Test:** "a write through a state is undone although a changed template prevents its repetition", and "commands fail, and no entry is removed, if one batch fills a table and changes a large template".
- **Cost:** that refusal, if the task that fills a table is the first to change a large template.
