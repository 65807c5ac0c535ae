# TypeScript: a memo in an object that a small state takes later fails its commands (open)

- **Found by:** an independent tester (a model), reviewing the fix of bug-typescript-unseen-layout-change.md.
- **Symptom:** a small resident state takes a module-level object, and `evolve` fills a memo in it by name. 20 of 20 commands got `decider_failed`. All were right at 76334a0.
- **Cause:** that fix watches the object, so the refusal of memos (bug-typescript-erased-tables.md) now applies to it.
- **Fix:** none. An attempt kept a change by name to such an object if a further call changed nothing more. All 20 commands passed on three nodes. It was undone, since `LAYOUT.set(seat, true)` meets that condition too, and its sale showed in another item again.
- **Workaround:** keep the memo out of the state.
- **Test:** "evolve can fill a memo that a state takes later" is an expected failure. "a sale by name in a layout that a state takes later shows in no other item" fails with the attempt.
