# The first fix of TypeScript states broke valid programs

**Found by:** an independent tester (a model), reviewing that fix.

**Symptom.** A change to a state showed in its constant during the call, and forbidden events committed. The word `this` in a comment, an unset
variable or a lookup table made a fold of 10,000 events take 42 s instead of 0.2. Immer with a `Set`, or an object that was created late, failed every
later command. Rules could freeze the caller's command. A bound of `2 ** 62` was sent with `.0`.

**Cause.** The fix kept the result of the call that had changed a shared object, scanned after every event whenever its search looked incomplete, and
refused whatever it could not prove safe.

**Fix.** Such a call is repeated on a copy. Large states are no longer scanned per event, and large tables are compared per step. Late objects are
accepted and watched from then on. Freezing a collection is no change. Commands are tried on copies first. Integer fields of requests get no suffix.

bug-typescript-watched-closures.md describes the regressions of this version, and what replaced it.

**Test.** `clients/typescript/test/states.test.ts`: "a change by evolve does not show in the constant during its call ...", "a change through one
state shows neither in another nor in the constant", "an object that the application has changed,
created late or frozen may enter a state", "a fold does not read its state or a large table for each event", "rules neither freeze nor change the
caller's command". `inputs.test.ts`: "a bound beyond 2^53 is sent as an integer". The differential test now runs in all three modes.

**Cost.** The cases that the refusals covered are open; see bug-typescript-shared-object-changes.md and bug-typescript-private-fields.md. A fold of
5,000 events took 120 to 490 ms of CPU time in the tester's four variants.
