# TypeScript: two fields share an array after a reset (open)

- **Found by:** an independent tester (a model), with generated programs. 76334a0 has it too.
- **Symptom:** `evolve` assigns `state.cart = INITIAL.cart`, and later returns `{ ...INITIAL, old: state.cart }`. A push to `cart` then shows in `old` too.
- **Cause:** the assignment gives the state the template itself. The reset then has it in two fields, and its copy keeps shared references.
- **Fix:** partial: the last attempt below. It costs a scan of the fields after each event, from such a reset on. A program avoids it by copying the array when it assigns it.
- **Test:** "an initial array that evolve has assigned in place is distinct from that of the next reset" passes. "... assigned to a nested field ..." is an expected failure.

Each attempt corrected the tester's 6 minimized programs. None corrected an assignment to a nested field, such as `state.day.cart = INITIAL.cart`.
The times are for 5,000 events that each add a key to the state, which take 0.2 s (three nodes, one run each on a busy host).

| Attempt | Result |
|---|---|
| Copy the templates among the state's fields after every event | Dropped: 12.6 s |
| Do so only once a reset has reached one template through two fields | Dropped: 12.6 s if `initialState` itself has one array in two fields |
| Also require a template in a field of the state before that reset | At most 0.2 s in both programs. An independent tester (a model) measured 17 to 22 s instead of 1.4 s for 5,000 commands, after `Object.assign(state, INITIAL)` and a spread, if `initialState` has a shared reference |
| Also require a template in a field in which `initialState` has another value | Kept. "a reset in place to an initial state with a shared reference adds no scan per event" shows it |
