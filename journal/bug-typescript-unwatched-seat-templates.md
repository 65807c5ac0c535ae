# TypeScript: items shared their seats after a reset in place

- **Found by:** independent tester (a model), review of the TypeScript client.
- **Symptom:** after `Object.assign(state, INITIAL)` with 40 seats, two shows had each other's sales.
- **Cause:** the templates of a family of over 32 initial objects were no longer compared, so nothing revealed that a state had taken the originals.
- **Fix:** they stay watched, like other templates.
- **Test:** "a reset in place gives each item its own copies of 40 seats".
- **Cost:** each batch compares those objects, and each step does after such a reset.
