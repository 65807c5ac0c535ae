# TypeScript: two fields share an array after a reset (open)

- **Found by:** an independent tester (a model), with generated programs. 76334a0 has it too.
- **Symptom:** `evolve` assigns `state.cart = INITIAL.cart`, and later returns `{ ...INITIAL, old: state.cart }`. A push to `cart` then shows in `old` too.
- **Cause:** the assignment gives the state the template itself. The reset then has it in two fields, and its copy keeps shared references.
- **Fix:** partial: the last attempt of the table, and the section on nested fields. The first costs a scan of the fields after each event, from such a reset on. A program avoids it by copying the array when it assigns it.
- **Test:** "an initial array that evolve has assigned in place is distinct from that of the next reset" passes. The others are in `clients/typescript/test/aliases.test.ts`.

Each attempt corrected the tester's 6 minimized programs. None corrected an assignment to a nested field, such as `state.day.cart = INITIAL.cart`.
The times are for 5,000 events that each add a key to the state, which take 0.2 s (three nodes, one run each on a busy host).

| Attempt | Result |
|---|---|
| Copy the templates among the state's fields after every event | Dropped: 12.6 s |
| Do so only once a reset has reached one template through two fields | Dropped: 12.6 s if `initialState` itself has one array in two fields |
| Also require a template in a field of the state before that reset | At most 0.2 s in both programs. An independent tester (a model) measured 17 to 22 s instead of 1.4 s for 5,000 commands, after `Object.assign(state, INITIAL)` and a spread, if `initialState` has a shared reference |
| Also require a template in a field in which `initialState` has another value | Kept. "a reset in place to an initial state with a shared reference adds no scan per event" shows it |

## Nested fields

The scans that find module-level objects now also mark a template within a field. If a marked template is then written, becomes a field, or is reached through two fields, the task runs again.
From then on, a state of up to 64 keys and values gets a copy of that template at any depth, after each event (`nested.ts`). That also ends the `decider_failed` of a write through the nested field.

| Attempt | Result |
|---|---|
| Scan states of every size | Dropped. It passes the test of a large state, but 5,000 events that each add a key had no answer after 25 s. With the bound they take 0.12 to 0.17 s, and 0.06 to 0.11 s without the fix (three nodes, three runs on a busy host) |
| Start only at a write or at two fields | Dropped: after `{ ...state, cart: state.user.cart }`, the two fields had different arrays |
| Copy also if the state had a template before the event | Dropped: an archive from the time when the state was large shared the new array |
| Start also for each template that was changed and frozen | Dropped: 10 of 150,000 generated programs with freezes went from a refusal to a wrong answer |

Generated programs ran without a cluster, against a plain fold that gets a new `INITIAL` in each call. The table is for this fix with those of bug-typescript-encoded-alias.md and bug-typescript-corrupted-layout.md.
Each row has 50,000 programs with resets and assignments.

| Programs | Wrong, before and after | Only refused, before and after | Right before, and not now |
|---|--:|--:|---|
| Plain | 1,339, 22 | 1,232, 106 | 0 |
| Half have a shared reference in `initialState` | 1,597, 315 | 1,235, 104 | 13 wrong, in the second case below |
| With deep freezes and clones | 614, 144 | 959, 629 | 6 refused and 1 wrong. Each did the same before if one batch had all events of its item, as after a restart |

## Still open

Each has an expected failure. A plain fold on the application's own `INITIAL` shares the array in each too.

1. A state of over 64 keys and values assigns the nested field.
2. The two fields share that object in `initialState` too. The last attempt of the first table exempts them: a developer (a model) found 32 of 15,000 generated programs that were right before it, and wrong after it, as at 76334a0. None that was right at 76334a0 changed.
3. Two events assign the template in place to two fields, and `evolve` clones the state before any write through them.
