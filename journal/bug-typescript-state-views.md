# The read-only view of a state made valid rules throw

**Found by:** an independent tester (a model), TypeScript client.

**Symptom.** A rule that turns exceptions into refusals refused 17 of 30 free seats, if its state was frozen or passed to `structuredClone`.

**Cause.** `decide` got a proxy. It violated the invariants of a frozen target, and built-in functions refuse any proxy, without a trap that could
notice it.

**Fix.** Reading a frozen property that holds an object now asks for a copy, which the client sees even if `decide` catches the exception.
A refusal by a built-in function cannot be seen. So a decision on views that has not tried to write runs again on the state's twin, which is a real object.
If the outcomes differ, and a second run on views rules out time and randomness, the task runs again, and the handle uses copies from then on (`guard.ts`).
An application that declares `trustsDecide` gets the real state, once.

**Failed attempt.** Deleting the views, and comparing all objects of a state after each decision, was exact. But it took 0.9 ms per decision for a `Set` of 80,000
numbers, and 197 ms for 80,000 objects, so programs that the release served stalled (bug-typescript-deleted-templates.md).

**Test.** `clients/typescript/test/templates.test.ts`: "a decide that ... of a large state and catches exceptions gets its contents". `states.test.ts`:
"decide gets real objects of a large state, and none of its changes stays".

**Cost.** `decide` runs twice on a large state. Rules that hide the refusal of a proxy, or memoize by a state that `evolve` changes in place, pay for a copy of
the state in each decision.
