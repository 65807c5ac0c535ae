# TypeScript: two fields share an array after a reset (open)

- **Found by:** an independent tester (a model), with generated programs. 76334a0 has it too.
- **Symptom:** `evolve` assigns `state.cart = INITIAL.cart`, and later returns `{ ...INITIAL, old: state.cart }`. A push to `cart` then shows in `old` too.
- **Cause:** the assignment gives the state the template itself. The reset then has it in two fields, and its copy keeps shared references.
- **Fix:** none has been tried. A program avoids it by copying the array when it assigns it.
- **Test:** "an initial array that evolve has assigned in place is distinct from that of the next reset" is an expected failure.
