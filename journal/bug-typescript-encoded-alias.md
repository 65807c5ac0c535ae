# TypeScript: a reset before the first change of an initial array joined two fields

- **Found by:** a developer (a model), with generated programs. 76334a0 has it too.
- **Symptom:** one command returns `{ ...INITIAL, previous: state.cart }` before any item of the process has changed `cart`. A later command pushes to `cart`, which then shows in `previous` too. A fold of the same events in one batch is right.
- **Cause:** `cart` is still a shared constant, so the encoded state names it twice. The push makes it a template. That drops the resident states, but the gateway keeps the encoded one, whose two references then get one copy.
- **Fix:** a state that reaches one writable initial object twice stays resident, so it is folded again (`Constants.mayShareTemplate`). Fields that equal those of `initialState` are exempt. Reporting the encoded state as lost is no option, since gateways refuse that.
- **Side effect:** the stale encoding had hidden the nested case of bug-typescript-alias-after-reset.md. This fix alone made 15 of 15,000 generated programs wrong or refused that were right before and at 76334a0, so both are in one commit.
- **Test:** "an initial array that a reset keeps before its first change is distinct from the new one".
- **Cost:** such a state takes memory in the worker, and is not passed to peers, also if no rule ever changes the object, as in `{ status: OPEN, previous: OPEN }`. Freezing the object avoids that. 10,000 commands on as many such items took 2.4 to 3.5 s instead of 2.3 to 2.8 s (three nodes, three runs on a busy host).
